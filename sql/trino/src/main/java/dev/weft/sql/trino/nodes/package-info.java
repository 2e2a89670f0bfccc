/** Which nodes a gateway gives work to. */
package dev.weft.sql.trino.nodes;

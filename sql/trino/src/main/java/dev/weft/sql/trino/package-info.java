/** Runs Trino inside a node. Only this package and those inside it use Trino's internals. */
package dev.weft.sql.trino;

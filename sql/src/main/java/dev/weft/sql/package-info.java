/** Embedded Trino, the connector, the MATRIX type and the model statements. */
package dev.weft.sql;

/** {@code DataFileWriter} writes a file: vectors by itself, with an index, and other columns with Trino's writer. */
package dev.weft.sql.tables.parquet.write;

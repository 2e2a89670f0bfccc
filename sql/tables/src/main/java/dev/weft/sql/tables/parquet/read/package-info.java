/** {@code DataFileReader} reads a file: vectors by itself, a page at a time, and other columns with Trino's reader. */
package dev.weft.sql.tables.parquet.read;

/** Writes and reads the Parquet files that hold tables' rows, through the store. */
package dev.weft.sql.parquet;

/** The Parquet files that hold tables' rows: what {@code read} and {@code write} agree on. */
package dev.weft.sql.tables.parquet;

/** Parquet files that other programs wrote. */
package dev.weft.sql.io.load.parquet;

/** Folders of Parquet files as tables. */
package dev.weft.sql.lake.parquet;

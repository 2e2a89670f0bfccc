/** Writing Parquet files for other programs to read. */
package dev.weft.sql.io.unload;

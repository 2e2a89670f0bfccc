/** Attached Iceberg tables and folders of Parquet files, through Trino's connectors. A node loads none of this until it is used. */
package dev.weft.sql.lake;

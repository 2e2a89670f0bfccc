/** Iceberg tables that need no catalog service, because their folders say which version is current. */
package dev.weft.sql.lake.iceberg;

/** What Trino asks of the catalog while it plans a statement, and the commit with which a write ends. */
package dev.weft.sql.tables.connector.metadata;

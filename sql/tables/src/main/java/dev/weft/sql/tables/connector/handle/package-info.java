/** What a plan carries to the nodes: a scan, a write, a column. */
package dev.weft.sql.tables.connector.handle;

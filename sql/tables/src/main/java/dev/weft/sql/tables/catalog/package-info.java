/** Schemas, tables and views as the catalog records them, and the rules by which they change. */
package dev.weft.sql.tables.catalog;

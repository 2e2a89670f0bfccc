/** Catalogs that an administrator attaches: their statements, credentials and access rules, and how each node finds them. */
package dev.weft.sql.trino.attach;

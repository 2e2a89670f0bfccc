/** The records of the catalogs that an administrator has attached. */
package dev.weft.sql.tables.attached;

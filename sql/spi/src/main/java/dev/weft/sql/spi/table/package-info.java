/** Read-only tables that an extension makes up. */
package dev.weft.sql.spi.table;

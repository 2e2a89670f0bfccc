/** Read-only tables whose rows an extension supplies. */
package dev.weft.sql.spi.table;

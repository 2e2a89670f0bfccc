/** Keeps a value from being cut short on its way into a column of a table or a view. */
package dev.weft.sql.trino.assignment;

/** Reads and prints the statements about models. The queries and programs inside them pass through as text. */
package dev.weft.sql.models.syntax;

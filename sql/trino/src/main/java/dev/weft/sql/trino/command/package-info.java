/** Gets the extensions' own statements through Trino, disguised as calls of a routine. */
package dev.weft.sql.trino.command;

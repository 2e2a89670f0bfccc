/** A statement as both shortcuts see it: its shape, its draft plan, what its rows rest on, and its answer. */
package dev.weft.sql.trino.shortcut.statement;

/** Computes equal statements once. The first runs as an ordinary query, and the others get a copy of its replies. */
package dev.weft.sql.trino.shortcut.share;

/** The short path: plans of lookups and small scorings that are kept with slots for their literals, and run without tasks. */
package dev.weft.sql.trino.shortcut.direct;

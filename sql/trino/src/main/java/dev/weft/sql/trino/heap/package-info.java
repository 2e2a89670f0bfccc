/** Keeps queries from filling the heap with what Trino does not count. */
package dev.weft.sql.trino.heap;

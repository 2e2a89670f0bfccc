/** Keeps queries from filling the heap with what Trino does not count, and clears the memory that Trino's aggregates reuse. */
package dev.weft.sql.trino.heap;

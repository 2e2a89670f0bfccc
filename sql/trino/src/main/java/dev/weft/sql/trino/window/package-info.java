/** Window functions whose cost for a row does not grow with its frame, or with a run of NULLs. See journal/moving-frames.md. */
package dev.weft.sql.trino.window;

/** A node as a place where tasks run, and the calls by which other nodes reach it. */
package dev.weft.sql.trino.task.host;

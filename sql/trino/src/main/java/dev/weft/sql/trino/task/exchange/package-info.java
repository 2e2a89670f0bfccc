/** Reads tasks' output, for other tasks and for clients. */
package dev.weft.sql.trino.task.exchange;

/** Reads tasks' output, for other tasks and for clients. */
package dev.weft.sql.engine.task.exchange;

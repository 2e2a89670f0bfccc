/** The gateway's hold on the tasks that it has placed: what it tells them, and what it has seen of them. */
package dev.weft.sql.trino.task.placed;

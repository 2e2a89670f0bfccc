/** Tells the checkpoints of {@code sql.preempt} which threads work for a query, and when such a thread must stop. */
package dev.weft.sql.trino.preempt;

/** Takes the processor back from a query that runs on and on, and stops it when it is cancelled. */
package dev.weft.sql.preempt;

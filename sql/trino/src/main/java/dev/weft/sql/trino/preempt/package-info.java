/** Takes the processor back from a client's expression that runs on and on, and stops it when its query is cancelled. */
package dev.weft.sql.trino.preempt;

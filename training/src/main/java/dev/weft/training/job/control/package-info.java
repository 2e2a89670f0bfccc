/**
 * Every decision that a job's driver takes. There is no I/O here, no thread and no clock: events and the time go in, and
 * commands come out.
 */
package dev.weft.training.job.control;

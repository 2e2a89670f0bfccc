/**
 * Runs ordinary blocking Java in simulated time. The classes under test are loaded with their threads, locks, waits and
 * clocks redirected to a {@link dev.weft.simulation.time.Scheduler}, so they need no seams of their own.
 */
package dev.weft.simulation.time;

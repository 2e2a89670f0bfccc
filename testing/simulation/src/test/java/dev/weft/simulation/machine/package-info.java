/**
 * The parts that every simulated cluster is built from: processes, disks, calls, and one source of chance. The packages
 * {@code store} and {@code training} each add a workload, the faults that matter to it, and its checks.
 */
package dev.weft.simulation.machine;

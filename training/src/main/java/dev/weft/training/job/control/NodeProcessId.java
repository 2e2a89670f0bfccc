package dev.weft.training.job.control;

/**
 * A live process that can compute.
 *
 * @param boot differs for each start of the process
 * @param name for messages
 */
public record NodeProcessId(String id, String boot, String name) {}

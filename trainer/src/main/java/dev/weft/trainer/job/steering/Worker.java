package dev.weft.trainer.job.steering;

/**
 * A live process that can compute.
 *
 * @param boot differs for each start of the process
 * @param name for messages
 */
public record Worker(String id, String boot, String name) {}

package dev.weft.store;

/**
 * Identifies a file from the moment that its writing begins, before its size and its copy group are known.
 *
 * @param lease the {@linkplain Lease#number() number of the lease} under which it was written
 * @param serial drawn at random by the writer
 */
public record FileId(long lease, long serial) {}

package dev.weft.store;

/**
 * What a file is called from its first byte on.
 *
 * @param lease the {@linkplain Lease#number() number of the lease} under which it was written
 * @param serial drawn at random by the writer
 */
public record FileId(long lease, long serial) {}

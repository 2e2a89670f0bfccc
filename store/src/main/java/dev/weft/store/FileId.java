package dev.weft.store;

import java.util.random.RandomGenerator;

/**
 * Identifies a file from the moment that its writing begins, before its size and its copy group are known.
 *
 * @param lease the {@linkplain Lease#number() number of the lease} under which it was written
 * @param serial drawn at random by the writer
 */
public record FileId(long lease, long serial) {
    /** A serial of no more bits than this marks a file that is not kept. One drawn from all 64 bits hardly ever does. */
    private static final int SHORT_SERIAL_BITS = 44;

    /** @param kept see {@link CopyPlacement#kept} */
    public static FileId draw(Lease lease, boolean kept, RandomGenerator random) {
        var id = new FileId(lease.number(), random.nextLong());
        if (!kept) {
            return new FileId(id.lease, id.serial >>> (Long.SIZE - SHORT_SERIAL_BITS));
        }
        return id.isKept() ? id : draw(lease, true, random);
    }

    /** Whether the file is {@linkplain CopyPlacement#kept kept}. The id says so, since a holder knows nothing else of an unneeded copy. */
    public boolean isKept() {
        return serial >>> SHORT_SERIAL_BITS != 0;
    }
}

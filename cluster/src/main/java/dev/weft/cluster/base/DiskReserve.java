package dev.weft.cluster.base;

import java.io.IOException;
import java.nio.file.Path;

/**
 * The room that must stay free on a node's disk. Stored files stop at the reserve itself. Scratch files stop well before
 * it, so that the statement or job that does not fit fails alone, while the node goes on taking everybody else's files.
 */
public final class DiskReserve {
    /** This much stays free for the catalog's log, so that a table can be dropped when the disk is full. */
    public static final long BYTES = 256 << 20;

    /** Scratch files leave this much above the reserve, and a quarter of their own size. */
    public static final long HEADROOM_BYTES = 64 << 20;

    /** So much may be written between two looks at the disk. */
    private static final long BYTES_PER_LOOK = 2 << 20;

    /** Finds the disk. That is put off until the first write, before which its directory need not exist. */
    private interface Lookup {
        DiskRoom room() throws IOException;
    }

    private final Lookup disk;
    private long allowedBytes;

    public DiskReserve(DiskRoom.Gauge disk) {
        this(new DiskRoom(disk));
    }

    DiskReserve(DiskRoom room) {
        this.disk = () -> room;
    }

    private DiskReserve(Path directory) {
        this.disk = () -> DiskRoom.under(directory);
    }

    public static DiskReserve under(Path directory) {
        return new DiskReserve(directory);
    }

    /**
     * Allows a scratch file to grow.
     *
     * @param heldBytes how much of the disk the caller has taken so far
     * @throws DiskFullException if too little would be left
     */
    public synchronized void admitScratch(long bytes, long heldBytes) throws IOException {
        if (bytes > allowedBytes) {
            DiskRoom room = disk.room();
            long needed = BYTES + HEADROOM_BYTES + bytes + BYTES_PER_LOOK;
            if (room.freeBytes() < needed + (heldBytes + bytes) / 4 || room.make(needed) < needed) {
                throw new DiskFullException();
            }
            allowedBytes = bytes + BYTES_PER_LOOK;
        }
        allowedBytes -= bytes;
    }
}

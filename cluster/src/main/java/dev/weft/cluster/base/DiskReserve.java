package dev.weft.cluster.base;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The room that must stay free on a node's disk. Stored files stop at the reserve itself. Scratch files stop well before
 * it, so that the statement or job that does not fit fails alone, while the node goes on taking everybody else's files.
 */
public final class DiskReserve {
    /** This much stays free for the catalog's log, so that a table can be dropped when the disk is full. */
    public static final long BYTES = 256 << 20;

    /** Scratch files leave this much above the reserve, and a quarter of their own size. */
    static final long HEADROOM_BYTES = 64 << 20;

    /** So much may be written between two looks at the disk. */
    private static final long BYTES_PER_LOOK = 2 << 20;

    /** Tells how many bytes of a disk are free. */
    public interface Gauge {
        long freeBytes() throws IOException;
    }

    private final Gauge disk;
    private long allowedBytes;

    public DiskReserve(Gauge disk) {
        this.disk = disk;
    }

    public static DiskReserve under(Path directory) {
        return new DiskReserve(() -> Files.getFileStore(directory).getUsableSpace());
    }

    /**
     * Allows a scratch file to grow.
     *
     * @param heldBytes how much of the disk the caller has taken so far
     * @throws DiskFullException if too little would be left
     */
    public synchronized void admitScratch(long bytes, long heldBytes) throws IOException {
        if (bytes > allowedBytes) {
            long left = disk.freeBytes() - bytes - BYTES_PER_LOOK;
            if (left < BYTES + HEADROOM_BYTES + (heldBytes + bytes) / 4) {
                throw new DiskFullException();
            }
            allowedBytes = bytes + BYTES_PER_LOOK;
        }
        allowedBytes -= bytes;
    }
}

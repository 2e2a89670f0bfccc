package dev.weft.sql.tables.connector.write;

/**
 * The heap that the writers of a node may take. Their number has no bound, since each branch of a {@code UNION ALL} gets its own.
 * So rows wait for their neighbours only within their writer's share of one allowance.
 */
public final class WriterMemory {
    private final long bytesEach;
    private final long bytesOfAll;
    private long used;
    private int writers;

    WriterMemory(long bytesEach, long bytesOfAll) {
        this.bytesEach = bytesEach;
        this.bytesOfAll = bytesOfAll;
    }

    public static WriterMemory ofNode(long heapBytes, int cores) {
        return new WriterMemory(Math.max(heapBytes / 6 / cores, 48 << 20), heapBytes / 6);
    }

    /** A writer that has more ends files early. */
    long bytesEach() {
        return bytesEach;
    }

    /** Notes what one writer held, and what it holds now. */
    synchronized void change(long bytesBefore, long bytes) {
        used += bytes - bytesBefore;
        writers += Long.signum(bytes) - Long.signum(bytesBefore);
    }

    /** Whether a writer of so many bytes should give some up. Its share alone is no bound, since one that gets no rows keeps what it has. */
    synchronized boolean isCrowdedBy(long bytes) {
        return bytes * writers > bytesOfAll || used > bytesOfAll;
    }
}

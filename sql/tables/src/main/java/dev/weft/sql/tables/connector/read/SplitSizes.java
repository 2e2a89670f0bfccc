package dev.weft.sql.tables.connector.read;

/**
 * Sizes the splits of one scan. Each costs the gateway about 0.3 ms, so those of a large scan must be large. But none may be much of a core's
 * share, or the other cores would wait for it. So a split may be a small part of what each core has been given so far.
 */
final class SplitSizes {
    private static final int PARTS_OF_A_SHARE = 16;

    private final int cores;
    private long workSoFar;

    /** @param cores of the whole cluster */
    SplitSizes(int cores) {
        this.cores = Math.max(1, cores);
    }

    /** Into how many splits to cut the scan's next file, which holds so much work. */
    long piecesOf(long work) {
        long workMax = Math.max(FileSplit.WORK_MAX, workSoFar / cores / PARTS_OF_A_SHARE);
        workSoFar += work;
        return Math.max(1, Math.ceilDiv(work, workMax));
    }
}

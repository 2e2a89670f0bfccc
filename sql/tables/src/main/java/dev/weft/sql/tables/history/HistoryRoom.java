package dev.weft.sql.tables.history;

import dev.weft.cluster.base.Heap;
import dev.weft.store.StoreStatus;
import java.time.Duration;
import java.util.List;

/** History is kept by age only while there is room for it, on the disks and in the leading gateway's memory. */
final class HistoryRoom {
    /** The most versions in all tables' pages. The collector remembers each one's few files, in about 1.5 kB. */
    static final long VERSIONS_MAX = Heap.BYTES / 16 / 1536;

    /** Retention begins to shorten when a disk has twice this share free, and is zero at this share. */
    private static final double FREE_SHARE_MIN = 0.1;

    /** Space takes seconds to come back, in which a write can fill this much. */
    private static final long FREE_BYTES_MIN = 1L << 30;

    private HistoryRoom() {}

    /** The part of the retention that the fullest disk allows. */
    static Duration affordable(Duration retention, List<StoreStatus.Node> nodes) {
        double part = nodes.stream()
                .mapToDouble(node ->
                        node.freeBytes() / Math.max(FREE_BYTES_MIN, FREE_SHARE_MIN * (node.freeBytes() + node.bytes()))
                                - 1)
                .min()
                .orElse(1);
        return Duration.ofMillis((long) (retention.toMillis() * Math.clamp(part, 0, 1)));
    }
}

package dev.weft.sql.tables.history;

import dev.weft.cluster.base.Heap;
import dev.weft.store.FreeRoomRule;
import dev.weft.store.StoreStatus;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/** History is kept by age only while there is room for it, on the disks and in the leading gateway's memory. */
final class HistoryRoom {
    /** The most versions in all tables' pages. The collector remembers each one's few files, in about 1.5 kB. */
    static final long VERSIONS_MAX = Heap.BYTES / 16 / 1536;

    private static final Logger LOG = Logger.get(HistoryRoom.class);

    /** Retention begins to shorten when twice this is free, and is zero when only this is. */
    private static final FreeRoomRule RESERVE = new FreeRoomRule(0.1);

    /** What is given up is gone for good, so a shortage counts only once so many readings in a row have shown it. */
    private static final int READINGS = 5;

    private final Duration retention;
    private final Deque<Double> parts = new ArrayDeque<>(Collections.nCopies(READINGS, 1.0));

    HistoryRoom(Duration retention) {
        this.retention = retention;
    }

    /**
     * Takes a reading, and returns the part of the retention that the median disk allows.
     *
     * @param disks the ids of all nodes that store files. One that has not reported is no sign that room is short
     */
    Duration affordable(List<StoreStatus.Node> reports, Set<String> disks) {
        List<StoreStatus.Node> nodes = disks.stream()
                .map(id -> reports.stream()
                        .filter(report -> report.id().equals(id))
                        .findAny()
                        .orElseGet(() -> roomy(id)))
                .toList();
        boolean wasShort = Collections.max(parts) < 1;
        parts.removeFirst();
        parts.addLast(RESERVE.timesFree(nodes).orElse(2) - 1);
        double part = Math.clamp(Collections.max(parts), 0, 1);
        if (part < 1 && !wasShort) {
            LOG.warn(
                    "Half of the disks are short of room, so earlier versions and dropped tables go before their time");
        }
        return Duration.ofMillis((long) (retention.toMillis() * part));
    }

    private static StoreStatus.Node roomy(String id) {
        return new StoreStatus.Node(id, 0, 0, Long.MAX_VALUE, 0, 0);
    }
}

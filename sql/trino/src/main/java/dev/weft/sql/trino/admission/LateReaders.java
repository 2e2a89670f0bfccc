package dev.weft.sql.trino.admission;

import io.trino.spi.QueryId;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The statements that have ended, but whose clients do not know that yet. A query ends with the reply that has its last rows, and
 * a client works those off before it asks whether they were all. Time passes only as this is told, so a pause of the node counts for nothing.
 */
final class LateReaders {
    /** The limit on any client's silence. */
    static final Duration READER_PATIENCE = Duration.ofMinutes(2);

    /** Trino's Python client never fetches the last reply of its probe, nor of a write. So few rows are given little time. */
    private static final Duration PATIENCE_PER_ROW = Duration.ofSeconds(5);

    /** A client that waits for nothing but a reply asks again at once. */
    static final Duration DELIVERY = Duration.ofSeconds(2);

    private record Reader(long rows, long heardAt) {
        long dueAt() {
            long patience =
                    Math.clamp(rows, 1, READER_PATIENCE.dividedBy(PATIENCE_PER_ROW)) * PATIENCE_PER_ROW.toNanos();
            return heardAt + patience;
        }
    }

    private final AtomicLong nanos = new AtomicLong();
    private final Map<QueryId, Reader> readers = new ConcurrentHashMap<>();
    private volatile long deliveredAt;

    void awaitDelivery() {
        deliveredAt = nanos.get() + DELIVERY.toNanos();
    }

    /** @param rows how many it has been sent so far */
    void awaitReader(QueryId id, long rows) {
        readers.put(id, new Reader(rows, nanos.get()));
    }

    void replied(QueryId id, long rows) {
        readers.computeIfPresent(id, (_, reader) -> new Reader(reader.rows + rows, nanos.get()));
    }

    void sent(QueryId id) {
        if (readers.containsKey(id)) {
            awaitDelivery();
            readers.remove(id);
        }
    }

    void pass(Duration time) {
        long now = nanos.addAndGet(time.toNanos());
        readers.values().removeIf(reader -> reader.dueAt() <= now);
    }

    boolean areDue() {
        return !readers.isEmpty() || nanos.get() < deliveredAt;
    }
}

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
final class LastReplies {
    /** The limit on any client's silence. */
    static final Duration READER_PATIENCE = Duration.ofMinutes(2);

    /** A client that waits for nothing but a reply asks again at once. */
    static final Duration DELIVERY = Duration.ofSeconds(2);

    private final AtomicLong nanos = new AtomicLong();
    private final Map<QueryId, Long> readersDueAt = new ConcurrentHashMap<>();
    private volatile long deliveredAt;

    void awaitDelivery() {
        deliveredAt = nanos.get() + DELIVERY.toNanos();
    }

    void awaitReader(QueryId id) {
        readersDueAt.put(id, nanos.get() + READER_PATIENCE.toNanos());
    }

    void heardFrom(QueryId id) {
        readersDueAt.replace(id, nanos.get() + READER_PATIENCE.toNanos());
    }

    void sent(QueryId id) {
        if (readersDueAt.containsKey(id)) {
            awaitDelivery();
            readersDueAt.remove(id);
        }
    }

    void pass(Duration time) {
        long now = nanos.addAndGet(time.toNanos());
        readersDueAt.values().removeIf(due -> due <= now);
    }

    boolean areDue() {
        return !readersDueAt.isEmpty() || nanos.get() < deliveredAt;
    }
}

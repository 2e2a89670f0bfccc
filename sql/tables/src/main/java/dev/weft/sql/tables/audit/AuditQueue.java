package dev.weft.sql.tables.audit;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.RateBudget;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** One stream's lines on their way to the disk. Events that are over the rate are counted, and the count gets a line. */
final class AuditQueue {
    private static final int BURST_SECONDS = 32;

    /** One sender may use this fraction of the stream's rate, so that the others' events still get in. */
    private static final int SENDER_SHARE = 4;

    private static final int SENDERS_MAX = 2000;
    private static final int COUNTED_SENDERS_MAX = 50;
    private static final Duration COUNTING_PERIOD = Duration.ofSeconds(10);

    private final AuditStream stream;
    private final Clock clock;
    private final RateBudget everyone;
    private final Cache<String, RateBudget> bySender =
            CacheBuilder.newBuilder().maximumSize(SENDERS_MAX).build();
    private final Map<String, AuditEvent> skipped = new LinkedHashMap<>();
    private ByteArrayOutputStream lines = new ByteArrayOutputStream();
    private Deadline countsDue;

    AuditQueue(AuditStream stream, Clock clock) {
        this.stream = stream;
        this.clock = clock;
        everyone = budgetOf(stream.bytesPerSecond);
        countsDue = Deadline.after(Duration.ZERO, clock);
    }

    void add(AuditEvent event) {
        byte[] line = Json.toBytes(event);

        // Strangers are told apart by their addresses, since they can give any name.
        String sender = Objects.toString(stream == AuditStream.STRANGERS ? event.address() : event.user());
        synchronized (this) {
            RateBudget own =
                    bySender.asMap().computeIfAbsent(sender, _ -> budgetOf(stream.bytesPerSecond / SENDER_SHARE));
            boolean hasRoom = lines.size() < BURST_SECONDS * stream.bytesPerSecond;
            if (hasRoom && own.trySpend(line.length) && everyone.trySpend(line.length)) {
                append(line);
            } else if (skipped.containsKey(sender) || skipped.size() < COUNTED_SENDERS_MAX) {
                count(sender, event);
            } else {
                count("", AuditEvent.of(stream, null, null));
            }
        }
    }

    /** The lines that are waiting. They stay here until they are {@linkplain #remove removed}, so no failure can lose them. */
    synchronized byte[] waiting() {
        if (!skipped.isEmpty() && countsDue.passed()) {
            countsDue = Deadline.after(COUNTING_PERIOD, clock);
            skipped.values().forEach(count -> append(Json.toBytes(count)));
            skipped.clear();
        }
        return lines.toByteArray();
    }

    /** Removes so many bytes of the oldest lines, which have been written. */
    synchronized void remove(int bytes) {
        byte[] all = lines.toByteArray();
        var later = new ByteArrayOutputStream();
        later.write(all, bytes, all.length - bytes);
        lines = later;
    }

    private void count(String sender, AuditEvent event) {
        skipped.merge(sender, event.standingFor(1), (earlier, _) -> earlier.standingFor(earlier.skipped() + 1));
    }

    private void append(byte[] line) {
        lines.writeBytes(line);
        lines.write('\n');
    }

    private RateBudget budgetOf(long bytesPerSecond) {
        return new RateBudget(BURST_SECONDS * bytesPerSecond, bytesPerSecond, clock);
    }
}

package dev.weft.cluster.catalog;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.Comparators;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The past moments that have been read. The catalog holds them, so that any later leader knows when it dates a change before
 * one, and records a {@link SetBack}.
 */
public final class ReadMoments {
    private static final String PREFIX = "cluster/read-moments/";

    /** Beyond so many spans the nearest are joined, and the moments between them count as read. */
    private static final int SPANS_MAX = 32;

    /** In milliseconds, with both ends. */
    public record Span(long first, long last) {
        boolean holds(long moment) {
            return first <= moment && moment <= last;
        }

        private String key() {
            return PREFIX + first + "-" + last;
        }
    }

    private ReadMoments() {}

    /** Does {@link Catalog#settleUpTo}, and notes the moment if it has passed. */
    public static Instant settle(Catalog catalog, Instant moment) {
        long millis = moment.toEpochMilli();
        boolean noted = in(catalog.latest()).stream().anyMatch(span -> span.holds(millis));
        Instant now = catalog.settleUpTo(moment);
        if (noted || millis >= now.toEpochMilli()) {
            return now;
        }
        catalog.commit(note(catalog.snapshot(PREFIX), millis, now.toEpochMilli()));
        // A change may have been dated while the note was on its way.
        return Comparators.max(now, catalog.settleUpTo(moment));
    }

    static List<Span> in(Snapshot snapshot) {
        return snapshot.scan(PREFIX).stream().map(entry -> entry.as(Span.class)).toList();
    }

    /** A span is deleted only for a wider one, so readers need no conditions and never conflict. */
    private static Transaction note(Snapshot snapshot, long moment, long now) {
        var added = new Span(moment, moment);
        Transaction.Builder change = Transaction.on(snapshot).put(added.key(), added);
        List<Span> spans = new ArrayList<>(in(snapshot));
        spans.add(added);
        spans.sort(comparingLong(Span::first));
        while (spans.size() > SPANS_MAX) {
            // A span across the present would put the coming changes in doubt.
            int nearest = IntStream.range(1, spans.size())
                    .filter(at -> spans.get(at).first < now || spans.get(at - 1).last >= now)
                    .boxed()
                    .min(comparingLong(at -> spans.get(at).first - spans.get(at - 1).last))
                    .orElseThrow();
            Span later = spans.remove(nearest);
            Span earlier = spans.get(nearest - 1);
            var joined = new Span(earlier.first, Math.max(earlier.last, later.last));
            spans.set(nearest - 1, joined);
            change.delete(earlier.key()).delete(later.key()).put(joined.key(), joined);
        }
        return change.build();
    }
}

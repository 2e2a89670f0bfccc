package dev.weft.training.version;

import dev.weft.tensor.Matrix;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Merges several cursors into one, in which the latest row of each key counts. */
final class MergedCursor implements RowCursor {
    private record Source(RowCursor cursor, int age) {}

    private final PriorityQueue<Source> waiting = new PriorityQueue<>(
            Comparator.<Source>comparingLong(source -> source.cursor.key()).thenComparingInt(Source::age));

    /** The cursors that are at the present key, the latest first. */
    private final List<Source> current = new ArrayList<>();

    MergedCursor(List<RowCursor> latestFirst) {
        latestFirst.forEach(cursor -> current.add(new Source(cursor, current.size())));
    }

    @Override
    public boolean next() {
        for (Source source : current) {
            if (source.cursor.next()) {
                waiting.add(source);
            }
        }
        current.clear();
        while (!waiting.isEmpty() && (current.isEmpty() || waiting.peek().cursor.key() == key())) {
            current.add(waiting.remove());
        }
        return !current.isEmpty();
    }

    @Override
    public long key() {
        return current.getFirst().cursor.key();
    }

    @Override
    public Matrix row() {
        return current.getFirst().cursor.row();
    }
}

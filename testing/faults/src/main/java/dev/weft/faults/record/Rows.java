package dev.weft.faults.record;

import java.util.List;
import java.util.stream.LongStream;

/** What the writers write: the workload and the checker agree on it, and the database has no say. */
public final class Rows {
    private static final int FIRST_BATCH_ROWS = 2000;
    private static final int LATER_BATCH_ROWS = 3;
    private static final int CLASSES = 7;
    private static final int MARKS_PER_KEY = 25;

    /** {@link #label} in SQL. */
    public static final String LABEL = "id * id % 1009 % " + CLASSES;

    /** {@link #signal} in SQL. */
    public static final String SIGNAL = "transform(sequence(1, 32), j -> CAST((id * j * 7919 + j * j) % 1009 AS real))";

    private Rows() {}

    public static int inBatch(long batch) {
        return batch == 0 ? FIRST_BATCH_ROWS : LATER_BATCH_ROWS;
    }

    public static long firstId(long batch) {
        return batch == 0 ? 0 : FIRST_BATCH_ROWS + batch * LATER_BATCH_ROWS;
    }

    /** The row that a mark is added to. */
    public static long keyOf(long mark) {
        return mark / MARKS_PER_KEY;
    }

    public static List<Long> signal(long id) {
        return LongStream.rangeClosed(1, 32)
                .map(j -> (id * j * 7919 + j * j) % 1009)
                .boxed()
                .toList();
    }

    public static long label(long id) {
        return id * id % 1009 % CLASSES;
    }
}

package dev.weft.sql.trino.admission;

import com.google.common.math.LongMath;
import io.trino.Session;
import io.trino.sql.tree.Statement;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Estimates the heap that a statement's analysis takes, as it grows. The text does not tell: nine subqueries that each select
 * {@code *} ten times have a billion columns, and a view is parsed and analyzed anew for each use.
 */
public final class AnalysisSize {
    private static final int BYTES_PER_COLUMN = 400;

    /**
     * Each byte counts so many times. An analysis is all small objects, and a full collection of a third of a heap of those
     * paused a gateway for longer than its followers wait for a leader.
     */
    private static final int WEIGHT = 4;

    /** The size is reported each time it has grown by so much. */
    private static final long STEP_BYTES = Runtime.getRuntime().maxMemory() / 64;

    private static final ScopedValue<AnalysisSize> CURRENT = ScopedValue.newInstance();

    private final Session session;
    private final LongConsumer listener;
    private long bytes;
    private long reportedBytes;
    private RuntimeException refusal;

    private AnalysisSize(Session session, LongConsumer listener) {
        this.session = session;
        this.listener = listener;
    }

    /** Runs an analysis, and tells the listener of its size once that is considerable. One within another counts towards that. */
    static <T> T during(Session session, LongConsumer listener, Supplier<T> analysis) {
        if (CURRENT.isBound()) {
            return analysis.get();
        }
        AnalysisSize size = new AnalysisSize(session, listener);
        try {
            return ScopedValue.where(CURRENT, size).call(analysis::get);
        } catch (RuntimeException e) {
            // Within a view, Trino would report the refusal as the view's fault.
            throw size.refusal == null ? e : size.refusal;
        }
    }

    /** Runs a part of an analysis whose trees and columns are garbage afterwards, and then count no more. */
    public static <T> T briefly(Supplier<T> part) {
        if (!CURRENT.isBound()) {
            return part.get();
        }
        long before = CURRENT.get().bytes;
        T result = part.get();
        CURRENT.get().bytes = before;
        return result;
    }

    public static void addColumn() {
        if (CURRENT.isBound()) {
            CURRENT.get().add(WEIGHT * BYTES_PER_COLUMN);
        }
    }

    public static void addText(String sql) {
        if (CURRENT.isBound()) {
            CURRENT.get().add(WEIGHT * StatementSize.ofText(sql));
        }
    }

    /** Counts what the planner will make of a text that has been parsed for the analysis, such as a view's. */
    public static void addTree(Statement parsed) {
        if (CURRENT.isBound()) {
            CURRENT.get().add(StatementSize.ofTree(parsed, CURRENT.get().session));
        }
    }

    private void add(long more) {
        bytes = LongMath.saturatedAdd(bytes, more);
        if (bytes - reportedBytes > STEP_BYTES) {
            try {
                listener.accept(bytes);
            } catch (RuntimeException e) {
                refusal = e;
                throw e;
            }
            reportedBytes = bytes;
        }
    }
}

package dev.weft.executor;

import dev.weft.planner.task.Granularity;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.Work;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/**
 * What filled the time up to some moment of a run, along the chain of operations and messages of which each waited last for the one
 * before it. Only the sums are kept, and they travel with each message, so no trace has to be gathered. No two nodes' clocks are
 * ever compared: the time on the wire is whatever the sums leave of the whole.
 */
@SuppressWarnings("EnumOrdinal") // Each operation copies the sums, which must be a plain array for that.
public final class CriticalPath {
    public enum Part {
        /** The arithmetic of micro-batches. */
        ROWS,
        /** Encoding and decoding messages. */
        CODING,
        /** Gradients, the optimizer and packing the new weights. */
        UPDATE,
        /** An operation had its inputs, and waited behind the node's other work. */
        QUEUE,
        /** A message waited for its link's thread, or behind other messages. */
        OUTBOX,
        /** Reading the batch, and waiting for a grant, a schedule or a save. */
        HELD;

        public static Part of(Task task) {
            return switch (task.work()) {
                case Work.Send _, Work.Receive _ -> CODING;
                case Work.Fetch _, Work.RequestVectors _ -> HELD;
                default -> task.granularity() == Granularity.MICRO_BATCH ? ROWS : UPDATE;
            };
        }
    }

    public static final int BYTES = Part.values().length * Long.BYTES;

    private final long[] nanos;
    private final long endNanos;

    private CriticalPath(long[] nanos, long endNanos) {
        this.nanos = nanos;
        this.endNanos = endNanos;
    }

    public static CriticalPath startingAt(long nowNanos) {
        return new CriticalPath(new long[BYTES / Long.BYTES], nowNanos);
    }

    /** A path that has come over a link, and goes on from this moment of the receiver's clock. */
    public static CriticalPath read(ByteBuffer bytes, long nowNanos) {
        long[] nanos = new long[BYTES / Long.BYTES];
        Arrays.setAll(nanos, _ -> bytes.getLong());
        return new CriticalPath(nanos, nowNanos);
    }

    public void write(ByteBuffer bytes) {
        for (long part : nanos) {
            bytes.putLong(part);
        }
    }

    /** The same sums, after a time on the wire. */
    public CriticalPath arrivedAt(long nowNanos) {
        return new CriticalPath(nanos, nowNanos);
    }

    public CriticalPath then(Part part, long untilNanos) {
        return thenRun(part, endNanos, untilNanos);
    }

    /** Adds an operation, and its wait for a thread. */
    public CriticalPath thenRun(Part part, long fromNanos, long untilNanos) {
        long[] longer = nanos.clone();
        longer[Part.QUEUE.ordinal()] += fromNanos - endNanos;
        longer[part.ordinal()] += untilNanos - fromNanos;
        return new CriticalPath(longer, untilNanos);
    }

    public Map<Part, Double> seconds() {
        Map<Part, Double> seconds = new EnumMap<>(Part.class);
        for (Part part : Part.values()) {
            seconds.put(part, nanos[part.ordinal()] / 1e9);
        }
        return seconds;
    }
}

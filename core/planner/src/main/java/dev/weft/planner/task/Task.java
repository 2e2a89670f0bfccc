package dev.weft.planner.task;

import dev.weft.language.Cancellation;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Turns;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A block operation on one node, repeated for each slice of the batch that is among its turns. It waits only for the earlier tasks of its node
 * that touch the same memory, and for its message or import.
 */
public record Task(
        Work work,
        int node,
        TaskPosition origin,
        Granularity granularity,
        Turns turns,
        List<View> reads,
        Optional<View> write) {
    /**
     * The least work in a strip of a product. A smaller one would be over before a sleeping thread has woken to take
     * the next.
     */
    private static final double STRIP_FLOPS_MIN = 2e7;

    /** The narrowest strip. Each strip reads the whole left operand, which a narrower one would not repay. */
    private static final int STRIP_COLS_MIN = 256;

    /** The task's iteration, counted from the frame's first. */
    public int iteration() {
        return origin.iteration();
    }

    /** The task's floating-point operations, if those of an element-wise formula count as one. */
    public double flops() {
        double written = write.isPresent() ? write.get().elements() : 0;
        return switch (work) {
            case Work.Multiply multiply -> 2 * written * multiply.terms().length();
            case Work.MultiplyUnpacked multiply ->
                2 * written * multiply.terms().length();
            case Work.Compute _, Work.Aggregate _ -> written;
            default -> 0;
        };
    }

    /**
     * Whether the task may wait until the node has nothing more urgent to do, as sums over the batch may. Plain sums of rows do not,
     * since they take no time and their rows would have to be held for them, unless they continue another node's sums.
     */
    public boolean canWait() {
        return granularity == Granularity.GROUP && !(work instanceof Work.Aggregate && !work.continues());
    }

    /** Whether it writes partial sums that add in any order. */
    public boolean writesWide() {
        return write.isPresent() && write.get().wide();
    }

    public List<View> views() {
        List<View> views = new ArrayList<>(reads);
        write.ifPresent(views::add);
        return views;
    }

    /** The rows of the batch that this task covers. */
    public Span rows() {
        if (granularity != Granularity.ONCE) {
            for (int index = 0; index < reads.size(); index++) {
                if (reads.get(index).sliced()) {
                    return reads.get(index).rect().rows();
                }
            }
            if (write.isPresent() && write.get().sliced()) {
                return write.get().rect().rows();
            }
        }
        return Span.of(1);
    }

    public int sliceCount(Layout layout) {
        if (granularity == Granularity.ONCE) {
            return 1;
        }
        Span rows = rows();
        int size = granularity.rows(layout);
        return turns.countBefore((rows.to() - 1) / size + 1) - turns.countBefore(rows.from() / size);
    }

    /** The routes of the copies in which one slice of a send goes out. */
    public List<List<Integer>> routes(Span slice) {
        Work.Send send = (Work.Send) work;
        int turn = send.transfer() + turns.countBefore(slice.from() / slice.length());
        return BroadcastTree.split(
                BroadcastTree.turned(send.route(), turn),
                BroadcastTree.firstCopies(send.route().size(), turns));
    }

    /** The share of its rows that are in its turns. */
    public double share(Layout layout) {
        return turns.isAll() ? 1 : Math.min(1, (double) sliceCount(layout) * layout.microBatch() / rows().length());
    }

    /**
     * Returns into how many strips of columns each slice is cut, so that all of a node's threads work on its most urgent
     * micro-batch. The next node then gets that sooner, in as few messages as before.
     */
    public int stripCount(Layout layout, int threads) {
        if (threads == 1 || granularity != Granularity.MICRO_BATCH || !(work instanceof Work.Multiply)) {
            return 1;
        }
        long byWidth = Math.round((double) write.orElseThrow().elements() / rows().length() / STRIP_COLS_MIN);
        long byWork = (long) (flops() / sliceCount(layout) / STRIP_FLOPS_MIN);
        return Math.clamp(Math.min(byWidth, byWork), 1, threads);
    }

    public List<Span> slices(Layout layout) {
        Span rows = rows();
        long size = granularity.rows(layout);
        List<Span> slices = new ArrayList<>();
        for (long slice = rows.from() / size; slice * size < rows.to(); slice++) {
            Cancellation.pass();
            if (turns.include((int) slice)) {
                slices.add(new Span(
                        (int) Math.max(rows.from(), slice * size), (int) Math.min(rows.to(), (slice + 1) * size)));
            }
        }
        return slices;
    }
}

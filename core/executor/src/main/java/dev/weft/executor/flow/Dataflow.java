package dev.weft.executor.flow;

import com.google.common.base.Suppliers;
import dev.weft.language.Cancellation;
import dev.weft.planner.cost.Estimator;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Rects;
import dev.weft.planner.schedule.Schedule;
import dev.weft.planner.task.Granularity;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.View;
import dev.weft.planner.task.ViewBuffers;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Quantization;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * One node's schedule for a frame, expanded to an operation for each slice of each task, with what each must wait for.
 * It is built once for all frames of its shape.
 *
 * <p>An operation follows every earlier one that touches the same elements, unless both only read. So the results are
 * those of running the schedule in order, whatever the threads and the network do.
 */
public final class Dataflow {
    private static final double SHARE_IN_FLIGHT = 0.5;
    /** Such grids have dear links, so the way through idle nodes and back alone takes as long as half of the batch needs to pass. */
    private static final double SHARE_IN_FLIGHT_IF_LINED_UP = 1;

    /** A rectangle that an operation reads or writes, in its value's coordinates, and the chunk of memory that holds it. */
    public record Access(int chunk, Rect rect, Quantization rounding) {
        public boolean isRounded() {
            return rounding != Quantization.NONE;
        }
    }

    /**
     * One run of a task, on some rows of the batch. A large product's operation computes only a strip of its columns.
     *
     * @param entersBatch whether it is a product of the first layer, by which new rows enter the pipeline
     * @param brief whether it is so short that handing it to another thread would cost more than running it
     * @param accesses the reads, and then the write if there is one
     * @param precedence an operation with a lower one runs first, even if its iteration is later
     * @param rank among the operations of an iteration that are ready, the one with the lowest rank runs first
     * @param followers the operations that must wait for this one
     */
    public record Operation(
            int index,
            Task task,
            Span rows,
            boolean firstSlice,
            boolean entersBatch,
            boolean brief,
            List<Access> accesses,
            int precedence,
            long rank,
            List<Operation> followers) {
        public double shareOfRows() {
            return (double) rows.length() / task.rows().length();
        }

        /** The columns of the result that it makes, counted from the first that its task makes. */
        public Span strip() {
            View whole = task.write().orElseThrow();
            Span cols =
                    accesses.getLast().rect().cols().shift(-whole.rect().cols().from());
            return whole.wide() ? new Span(cols.from() / 2, cols.to() / 2) : cols;
        }

        public double shareOfCols() {
            return task.write().isEmpty()
                    ? 1
                    : (double) accesses.getLast().rect().cols().length()
                            / task.write().get().rect().cols().length();
        }

        public double flops() {
            return task.flops() * shareOfRows() * shareOfCols();
        }

        @Override
        public String toString() {
            return task + " rows " + rows;
        }
    }

    private record ChunkKey(ViewBuffers.Buffer buffer, int number) {}

    private record Touch(Operation operation, Rect rect) {}

    private record MessageKey(int transfer, int row) {}

    private static final class Chunk {
        final Rect rect;
        final List<Touch> reads = new ArrayList<>();
        final List<Touch> writes = new ArrayList<>();

        Chunk(Rect rect) {
            this.rect = rect;
        }
    }

    private final Schedule schedule;
    private final Layout layout;
    private final int depth;
    private final double shareInFlight;
    private final ViewBuffers buffers;
    private final List<Operation> operations = new ArrayList<>();
    private final List<Chunk> chunks = new ArrayList<>();
    private final Map<ChunkKey, Integer> chunkIds = new HashMap<>();
    private final Map<MessageKey, Operation> receivers = new HashMap<>();
    private final Set<Integer> batchValues = new HashSet<>();
    private final Supplier<NextUses> nextUses = Suppliers.memoize(() -> new NextUses(operations, uses()));
    private final int[] waits;
    private final int[] uses;

    public Dataflow(Schedule schedule, Layout layout, int threads) {
        this.schedule = schedule;
        this.layout = layout;
        this.depth = Math.max(1, schedule.depth());
        this.shareInFlight = layout.linedUp() ? SHARE_IN_FLIGHT_IF_LINED_UP : SHARE_IN_FLIGHT;
        this.buffers = new ViewBuffers(schedule.tasks());
        for (Task task : schedule.tasks()) {
            if (task.work() instanceof Work.Fetch
                    || (task.work() instanceof Work.Pack || task.work() instanceof Work.Compute)
                            && readsOnlyBatch(task)) {
                batchValues.add(task.write().orElseThrow().value());
            }
            List<Span> slices = task.slices(layout);
            boolean brief = Estimator.isBrief(task, slices.size());
            List<List<View>> strips = strips(task, threads);
            for (Span rows : slices) {
                strips.forEach(views -> add(task, views, rows, rows == slices.getFirst(), brief));
            }
        }
        waits = new int[operations.size()];
        operations.forEach(operation -> operation.followers().forEach(follower -> waits[follower.index()]++));
        receivers.values().forEach(receiver -> waits[receiver.index()]++);
        uses = chunks.stream()
                .mapToInt(chunk -> chunk.reads.size() + chunk.writes.size())
                .toArray();
    }

    public Schedule schedule() {
        return schedule;
    }

    Frame frame() {
        return schedule.frame();
    }

    public List<Operation> operations() {
        return operations;
    }

    /** For each operation, how many operations and messages it waits for. */
    public int[] waits() {
        return waits.clone();
    }

    /** For each chunk of memory, how many times it is touched. */
    int[] uses() {
        return uses.clone();
    }

    RowWindow window() {
        return new RowWindow(layout, operations);
    }

    /** Returns when each chunk is next needed. It is computed on demand, since only a node that spills to disk asks for it. */
    NextUses nextUses() {
        return nextUses.get();
    }

    Rect chunkRect(int chunk) {
        return chunks.get(chunk).rect;
    }

    Operation receiver(int transfer, int row) {
        Operation receiver = receivers.get(new MessageKey(transfer, row));
        if (receiver == null) {
            throw new IllegalStateException("A message that no task expects: transfer " + transfer + ", row " + row);
        }
        return receiver;
    }

    /** Returns the views of each of a task's strips. A packed operand has no parts, so they differ only in what they write, and in a formula's inputs. */
    private List<List<View>> strips(Task task, int threads) {
        int count = task.stripCount(layout, threads);
        if (count == 1) {
            return List.of(task.views());
        }
        View whole = task.write().orElseThrow();
        List<List<View>> strips = new ArrayList<>();
        var multiply = (Work.Multiply) task.work();
        int multiple = multiply.finish().isPresent()
                ? Quantization.SEGMENT
                : multiply.summation().columnAlignment() * (whole.wide() ? 2 : 1);
        for (Span cols : Rects.pieces(
                whole.rect().cols(), Math.ceilDiv(whole.rect().cols().length(), count), multiple)) {
            List<View> views = task.views();
            views.subList(2, views.size())
                    .replaceAll(view -> view.rect().cols().equals(whole.rect().cols())
                            ? view.at(new Rect(view.rect().rows(), cols))
                            : view);
            strips.add(views);
        }
        return strips;
    }

    private void add(Task task, List<View> views, Span rows, boolean firstSlice, boolean brief) {
        Cancellation.pass();
        List<Access> accesses = new ArrayList<>();
        for (View view : views) {
            Rect rect = view.sliced() ? new Rect(rows, view.rect().cols()) : view.rect();
            accesses.add(new Access(chunkOf(buffers.of(view), rect), rect, view.rounding()));
        }
        Operation operation = new Operation(
                operations.size(),
                task,
                rows,
                firstSlice,
                entersBatch(task),
                brief,
                accesses,
                precedence(task),
                rank(task, rows, operations.size()),
                new ArrayList<>());
        operations.add(operation);
        for (int index = 0; index < accesses.size(); index++) {
            Chunk chunk = chunks.get(accesses.get(index).chunk());
            Touch touch = new Touch(operation, accesses.get(index).rect());
            follow(chunk.writes, touch);
            if (index < task.reads().size()) {
                chunk.reads.add(touch);
            } else {
                follow(chunk.reads, touch);
                chunk.writes.add(touch);
            }
        }
        if (task.work() instanceof Work.Receive receive) {
            receivers.put(new MessageKey(receive.transfer(), rows.from()), operation);
        }
    }

    private boolean readsOnlyBatch(Task task) {
        return !task.reads().isEmpty() && task.reads().stream().allMatch(view -> batchValues.contains(view.value()));
    }

    private boolean entersBatch(Task task) {
        return task.granularity() == Granularity.MICRO_BATCH
                && !task.origin().repeated()
                && (task.work() instanceof Work.Multiply
                        || task.work() instanceof Work.MultiplyUnpacked
                        || task.work() instanceof Work.MultiplySparse)
                && batchValues.contains(task.reads().getFirst().value());
    }

    private static void follow(List<Touch> earlier, Touch later) {
        for (Touch touch : earlier) {
            List<Operation> followers = touch.operation().followers();
            if (touch.operation() != later.operation()
                    && touch.rect().overlaps(later.rect())
                    && (followers.isEmpty() || followers.getLast() != later.operation())) {
                followers.add(later.operation());
            }
        }
    }

    private int chunkOf(ViewBuffers.Buffer buffer, Rect rect) {
        long size = buffer.granularity().rows(layout);
        int number = (int) (rect.rows().from() / size);
        return chunkIds.computeIfAbsent(new ChunkKey(buffer, number), _ -> {
            Span rows = new Span((int) (number * size), (int) Math.min(Integer.MAX_VALUE, (number + 1) * size));
            chunks.add(new Chunk(
                    new Rect(buffer.rect().rows().intersect(rows), buffer.rect().cols())));
            return chunks.size() - 1;
        });
    }

    /**
     * Returns an operation's place in the order of work, which has three classes.
     *
     * <p>Messages go first, as they are short and another node may be idle until they arrive.
     *
     * <p>Then come the steps of micro-batches, each at the time when it would be due in a pipeline that holds a share of the batch. Always
     * preferring the oldest micro-batch would keep the later nodes short of work, and any delay of one node would then stop the rest.
     *
     * <p>Sums over the batch, such as gradients, take the time that is left. Their oldest rows go first, to free memory. With replicas, their
     * first piece goes first instead, so that the next replica can start on it.
     */
    private long rank(Task task, Span rows, int index) {
        long urgency = urgency(task);
        long row = urgency == 2 && layout.replicas() > 1 ? 0 : rows.from();
        if (urgency == 1
                && task.granularity() == Granularity.MICRO_BATCH
                && layout.thrift().window() == 0) {
            row += (long) (shareInFlight * task.rows().length() * task.origin().depth() / depth);
        }
        return urgency << 61 | row << 29 | index;
    }

    /**
     * An operation's class across iterations. As a rule the oldest iteration goes first, since the next one needs its
     * results. With slack it does not, so the classes of {@link #rank} hold across iterations, and the older one's
     * gradients wait while the next one's micro-batches pass.
     */
    private int precedence(Task task) {
        return layout.slack() > 0 && layout.thrift().window() == 0 ? urgency(task) : 0;
    }

    private static int urgency(Task task) {
        return switch (task.work()) {
            case Work.Send _, Work.Receive _, Work.Import _, Work.Export _, Work.Keep _, Work.ReportLoss _ -> 0;
            case Work.RequestVectors _, Work.LookUp _, Work.Scatter _ -> 0;
            default -> task.canWait() ? 2 : 1;
        };
    }
}

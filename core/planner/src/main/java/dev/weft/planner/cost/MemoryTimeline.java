package dev.weft.planner.cost;

import dev.weft.language.Cancellation;
import dev.weft.language.Slot;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.schedule.Recomputation;
import dev.weft.planner.schedule.Recomputation.Recipe;
import dev.weft.planner.task.Granularity;
import dev.weft.planner.task.LocalValue;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.ViewBuffers;
import dev.weft.planner.task.Work;
import dev.weft.tensor.product.Packed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Works out how much memory one node holds at each moment of an iteration. A task that runs once is a moment. So are all
 * of a phase's tasks that run for each slice of the batch, since their order is not known beforehand.
 *
 * <p>For example, a node has one layer: it receives {@code a}, sends {@code z = a * w} on, later receives the errors
 * {@code e}, sums the gradient {@code g = a' * e}, and makes the next {@code w}. Leaving packed copies aside, it holds:
 *
 * <pre>
 *                 before the batch   the batch flows   the update   how it is held
 *   w, old              all                all            all       WHOLE
 *   a                               rows in flight                  IN_FLIGHT: each row waits for its error
 *   e                               rows in flight                  IN_FLIGHT: it waits for a group's gradient
 *   z                                                               passing: sent as soon as it is made
 *   g, then new w                          all            all       WHOLE: the update writes over it
 * </pre>
 *
 * <p>On top of that, every moment has a few slices of passing values for each core and, unless training waits for saves,
 * one more version of the state. A narrower row window shrinks only the rows in flight; {@link SpillPlanner} deals with
 * what is still too much.
 */
final class MemoryTimeline {
    /** The most moments that are told apart. In a larger program, neighbouring ones count as one. */
    private static final int MOMENTS_MAX = 512;
    /** Rows that have been received and wait for a core, as a share of those in flight. */
    private static final double BACKLOG_SHARE = 0.25;
    /** How many slices of passing values each core holds: two operands, a result and a message. */
    private static final int SLICES_PER_CORE = 4;
    /** The factor for padded rows, and for holes between blocks. */
    private static final double WASTE = 1.1;

    enum Residence {
        /** All of the value is held, from its first moment to its last. */
        WHOLE,
        /** State that is no longer read, but that a save may still hold. */
        UNSAVED,
        /** Only the rows that are in flight are held. */
        IN_FLIGHT,
        /**
         * The packed copy of a gradient's operand, of which half counts. An idle core packs it early, but one with no
         * idle time holds the errors instead.
         */
        SECOND_COPY,
        BACKLOG,
        /** Partial sums, which wait in the node's own turns for those of slower nodes. */
        OWNED_SUMS
    }

    /**
     * A value that the node holds from one moment to another.
     *
     * @param slot that it is imported from or exported to, or null
     */
    record Holding(LocalValue value, Residence residence, int first, int last, Slot slot) {
        long bytes(Layout layout) {
            long rows = Math.min(value.rows(), (long) layout.groupsInFlight() * layout.groupRows());
            long held = switch (residence) {
                case WHOLE, UNSAVED -> value.rows();
                case IN_FLIGHT -> rows;
                case OWNED_SUMS -> (long) (Math.min(value.lastWriter().turns().share(), BACKLOG_SHARE) * rows);
                case SECOND_COPY -> Math.max(rows / 2, layout.groupRows());
                case BACKLOG -> Math.max((long) (BACKLOG_SHARE * rows), Math.min(rows, 2L * layout.groupRows()));
            };
            // Each iteration that is under way has its own copy of all that is not handed from one to the next.
            int copies = slot != null || residence == Residence.UNSAVED ? 1 : 1 + layout.slack();
            return copies * bytesOf(value, held, layout);
        }
    }

    final List<Holding> holdings = new ArrayList<>();
    private final List<Task> tasks;
    private final Map<Integer, LocalValue> values;
    private final Map<Integer, BitSet> uses = new HashMap<>();
    /**
     * Whether some value must be held for the whole batch. Rows then flow one way, and no window holds back a sender
     * that is faster than this node.
     */
    private final boolean waitsForWholeBatch;

    /** Values whose rows are used as soon as they are made. */
    private final List<LocalValue> passing = new ArrayList<>();

    private final int[] moments;
    private final int end;
    private Map<Integer, Optional<Recipe>> recipes;
    private long stateBytes;
    private long bytesOfLargestTask = -1;

    MemoryTimeline(List<Task> tasksOfOneNode) {
        tasks = tasksOfOneNode;
        values = LocalValue.allOf(tasks);
        moments = moments(tasks);
        end = Arrays.stream(moments).max().orElse(0);
        Set<Slot> imported = new HashSet<>();
        for (Task task : tasks) {
            Cancellation.pass();
            if (task.work() instanceof Work.Import(Slot slot)) {
                imported.add(slot);
            }
        }
        waitsForWholeBatch = values.values().stream()
                .anyMatch(value -> crossesPhases(value) && !(value.firstWriter().work() instanceof Work.Fetch));
        values.values().forEach(value -> survey(value, imported));
    }

    static long bytesOf(LocalValue value, long rows, Layout layout) {
        long held = Math.min(rows, value.rows());
        Task writer = value.firstWriter();
        if (!(writer.work() instanceof Work.Pack pack)) {
            return value.bytes() / value.rows() * held;
        }
        // Each slice is padded to the kernel's panels, which can make a thin one many times as large.
        int slice = Math.min(value.rows(), writer.granularity().rows(layout));
        int cols = writer.write().orElseThrow().rect().cols().length();
        int height = pack.transpose() ? cols : slice;
        int width = pack.transpose() ? slice : cols;
        return Math.ceilDiv(held, slice)
                * (pack.left()
                        ? Packed.bytesAtMost(Packed.Side.LEFT, height, width, pack.quantization())
                        : Packed.bytesAtMost(Packed.Side.RIGHT, width, height, pack.quantization()));
    }

    long bytesOfLargestTask() {
        if (bytesOfLargestTask < 0) {
            bytesOfLargestTask = ViewBuffers.bytesOfLargestTask(tasks);
        }
        return bytesOfLargestTask;
    }

    static long withWaste(long bytes) {
        return (long) (WASTE * bytes);
    }

    /** The bytes that the node holds at each moment. */
    long[] bytes(Layout layout, Machine machine) {
        long[] bytes = new long[end + 2];
        long passingBytes = 0;
        for (LocalValue value : passing) {
            boolean wide = value.firstWriter().writesWide();
            passingBytes =
                    Math.max(passingBytes, bytesOf(value, wide ? layout.microBatch() : layout.groupRows(), layout));
        }
        bytes[0] =
                (layout.thrift().waitsForSaves() ? 0 : stateBytes) + passingBytes * SLICES_PER_CORE * machine.cores();
        for (Holding holding : holdings) {
            Cancellation.pass();
            long held = holding.bytes(layout);
            bytes[holding.first()] += held;
            bytes[holding.last() + 1] -= held;
        }
        for (int moment = 1; moment <= end; moment++) {
            bytes[moment] += bytes[moment - 1];
        }
        return Arrays.copyOf(bytes, end + 1);
    }

    /** The moments at which a task needs the value's elements. Handing a tile on needs none. */
    BitSet uses(LocalValue value) {
        return uses.computeIfAbsent(value.id(), _ -> findUses(value));
    }

    Optional<Recipe> recipe(LocalValue value) {
        if (recipes == null) {
            Recomputation recomputation = new Recomputation(tasks, values);
            recipes = new HashMap<>();
            holdings.forEach(holding ->
                    recipes.computeIfAbsent(holding.value().id(), _ -> recomputation.recipe(holding.value())));
        }
        return recipes.get(value.id());
    }

    private BitSet findUses(LocalValue value) {
        BitSet found = new BitSet();
        for (List<Integer> positions : List.of(value.writers(), value.readers())) {
            for (int position : positions) {
                if (!handsOn(tasks.get(position).work())) {
                    found.set(moments[position]);
                }
            }
        }
        return found;
    }

    private void survey(LocalValue value, Set<Slot> imported) {
        BitSet used = findUses(value);
        int first = Math.max(0, used.nextSetBit(0));
        int last = Math.max(0, used.length() - 1);
        if (value.sliced()) {
            surveyRows(value, first, last);
            return;
        }
        Slot slot = null;
        boolean leaves = false;
        for (int position : value.readers()) {
            Work work = tasks.get(position).work();
            leaves |= work instanceof Work.Keep || work instanceof Work.Export;
            slot = work instanceof Work.Export export ? export.slot() : slot;
        }
        if (value.firstWriter().work() instanceof Work.Import(Slot read)) {
            holdings.add(new Holding(value, Residence.WHOLE, 0, leaves ? end : last, read));
            if (!leaves && last < end) {
                holdings.add(new Holding(value, Residence.UNSAVED, last + 1, end, null));
            }
            stateBytes += leaves ? 0 : value.bytes();
        } else {
            // What is exported but was not imported is an invariant, which later iterations hold throughout.
            boolean hoisted = slot != null && !imported.contains(slot);
            holdings.add(new Holding(value, Residence.WHOLE, hoisted ? 0 : first, leaves ? end : last, slot));
        }
    }

    private void surveyRows(LocalValue value, int first, int last) {
        Task writer = value.firstWriter();
        if (crossesPhases(value) || (waitsForWholeBatch && writer.work() instanceof Work.Receive)) {
            holdings.add(new Holding(value, Residence.WHOLE, first, last, null));
        } else if (waits(value)) {
            Residence residence = writer.work() instanceof Work.Pack ? Residence.SECOND_COPY : Residence.IN_FLIGHT;
            holdings.add(new Holding(value, residence, first, last, null));
        } else if (value.lastWriter().work() instanceof Work.Receive receive && receive.continues()) {
            holdings.add(new Holding(value, Residence.OWNED_SUMS, first, last, null));
            passing.add(value);
        } else if (writer.work() instanceof Work.Receive) {
            holdings.add(new Holding(value, Residence.BACKLOG, first, last, null));
        } else {
            passing.add(value);
        }
        if (writer.work() instanceof Work.Fetch) {
            // The next iteration's rows are read meanwhile.
            holdings.add(new Holding(value, Residence.IN_FLIGHT, 0, end, null));
        }
    }

    private static boolean crossesPhases(LocalValue value) {
        return value.sliced()
                && value.keptUntil() > value.firstWriter().origin().phase();
    }

    private boolean waits(LocalValue value) {
        Task writer = value.firstWriter();
        if (writer.granularity() != Granularity.GROUP || writer.work() instanceof Work.Fetch) {
            return value.keptUntil() >= 0;
        }
        // A gradient's packed operand takes the place of its source, unless both must wait.
        if (writer.work() instanceof Work.Pack && !writer.origin().repeated()) {
            LocalValue source = values.get(writer.reads().getFirst().value());
            return source.readers().stream()
                    .map(tasks::get)
                    .anyMatch(reader -> reader.granularity() != Granularity.GROUP && source.waitsFor(reader));
        }
        return false;
    }

    private static boolean handsOn(Work work) {
        return work instanceof Work.Import || work instanceof Work.Export || work instanceof Work.Keep;
    }

    private static int[] moments(List<Task> tasks) {
        long[] keys = new long[tasks.size()];
        for (int position = 0; position < keys.length; position++) {
            Task task = tasks.get(position);
            int within = task.granularity() == Granularity.ONCE ? task.origin().operator() : Integer.MAX_VALUE;
            keys[position] = (long) task.origin().phase() << Integer.SIZE | within;
        }
        long[] distinct = keys.clone();
        Arrays.sort(distinct);
        int count = 0;
        for (long key : distinct) {
            if (count == 0 || distinct[count - 1] != key) {
                distinct[count++] = key;
            }
        }
        int[] moments = new int[keys.length];
        for (int position = 0; position < keys.length; position++) {
            moments[position] =
                    Arrays.binarySearch(distinct, 0, count, keys[position]) / Math.ceilDiv(count, MOMENTS_MAX);
        }
        return moments;
    }
}

package dev.weft.planner.cost;

import dev.weft.language.Cancellation;
import dev.weft.language.Slot;
import dev.weft.planner.cost.MemoryTimeline.Holding;
import dev.weft.planner.cost.MemoryTimeline.Residence;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.schedule.Recomputation;
import dev.weft.planner.task.LocalValue;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.Work;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Brings one node under its budget. Every value that waits is priced both ways, computed again and spilled, and at each
 * moment when the node holds too much it gives up those that cost the least for each byte.
 */
final class SpillPlanner {
    /** The speed of a modest local disk, each way. The thread that wants the memory waits for it. */
    private static final double DISK_BYTES_PER_SECOND = 500e6;

    /** @param sources the values that recomputing it reads */
    private record Option(
            Holding holding, MemorySaving saving, Set<Integer> sources, double secondsPerByte, boolean hot) {}

    private final MemoryTimeline memoryTimeline;
    private final Layout layout;
    private final Machine machine;
    private final int node;
    private final long[] bytes;
    private final List<MemorySaving> savings = new ArrayList<>();
    private final Set<Holding> shed = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<Integer> recomputed = new HashSet<>();
    private final Set<Integer> sources = new HashSet<>();
    private final Map<Slot, List<Holding>> bySlot = new HashMap<>();

    SpillPlanner(
            MemoryTimeline memoryTimeline, Layout layout, Machine machine, int node, Set<MemorySaving.Kind> allowed) {
        this.memoryTimeline = memoryTimeline;
        this.layout = layout;
        this.machine = machine;
        this.node = node;
        this.bytes = memoryTimeline.bytes(layout, machine);
        if (!allowed.isEmpty() && peakBytes() > machine.memoryBytes()) {
            shed(options(allowed));
        }
    }

    /** The most that the node holds at once. That is over the budget if not enough could be given up. */
    long peakBytes() {
        long floor = shed.isEmpty() ? 0 : memoryTimeline.bytesOfLargestTask();
        return MemoryTimeline.withWaste(
                Math.max(floor, Arrays.stream(bytes).max().orElseThrow()));
    }

    List<MemorySaving> savings() {
        return savings;
    }

    private void shed(List<Option> cheapestFirst) {
        List<Integer> fullestFirst = IntStream.range(0, bytes.length)
                .boxed()
                .sorted(Comparator.comparingLong(moment -> -bytes[moment]))
                .toList();
        for (int moment : fullestFirst) {
            Cancellation.pass();
            for (Option option : cheapestFirst) {
                if (MemoryTimeline.withWaste(bytes[moment]) <= machine.memoryBytes()) {
                    break;
                }
                if (isOpen(option) && helps(option.holding(), moment)) {
                    take(option);
                }
            }
        }
    }

    private boolean isOpen(Option option) {
        if (shed.contains(option.holding())) {
            return false;
        }
        return option.saving().kind() != MemorySaving.Kind.RECOMPUTE
                || (!sources.contains(option.holding().value().id())
                        && option.sources().stream().noneMatch(recomputed::contains));
    }

    private boolean helps(Holding holding, int moment) {
        return holding.first() <= moment
                && moment <= holding.last()
                && (holding.value().sliced()
                        || !memoryTimeline.uses(holding.value()).get(moment));
    }

    private void take(Option option) {
        Holding holding = option.holding();
        savings.add(option.saving());
        if (option.saving().kind() == MemorySaving.Kind.RECOMPUTE) {
            recomputed.add(holding.value().id());
            sources.addAll(option.sources());
        }
        // One iteration's export is the next one's import, and is written and read only once.
        for (Holding same : holding.slot() == null ? List.of(holding) : bySlot.get(holding.slot())) {
            shed.add(same);
            BitSet uses = memoryTimeline.uses(same.value());
            for (int moment = same.first(); moment <= same.last(); moment++) {
                bytes[moment] -= same.bytes(layout)
                        - (uses.get(moment) ? bytesInUse(same, option.saving().kind()) : 0);
            }
        }
    }

    /** What is still held of a value that has been given up, at a moment when it is used. */
    private long bytesInUse(Holding holding, MemorySaving.Kind kind) {
        if (!holding.value().sliced()) {
            return holding.bytes(layout);
        }
        // A copy for a later phase waits there for the gradients, as any value does.
        long groups = kind == MemorySaving.Kind.RECOMPUTE && holding.residence() == Residence.WHOLE
                ? layout.groupsInFlight()
                : 1;
        return Math.min(
                holding.bytes(layout), MemoryTimeline.bytesOf(holding.value(), groups * layout.groupRows(), layout));
    }

    private List<Option> options(Set<MemorySaving.Kind> allowed) {
        List<Option> options = new ArrayList<>();
        for (Holding holding : memoryTimeline.holdings) {
            if (holding.slot() != null) {
                bySlot.computeIfAbsent(holding.slot(), _ -> new ArrayList<>()).add(holding);
            }
            if (allowed.contains(MemorySaving.Kind.SPILL) && holding.residence() != Residence.BACKLOG) {
                options.add(spill(holding));
            }
            if (allowed.contains(MemorySaving.Kind.RECOMPUTE)) {
                memoryTimeline.recipe(holding.value()).ifPresent(recipe -> options.add(recompute(holding, recipe)));
            }
        }
        options.removeIf(option -> !Double.isFinite(option.secondsPerByte()));
        // A byte of any matrix costs the same to spill. One that the batch does not use is away for the longest.
        options.sort(Comparator.<Option>comparingDouble(option -> (float) option.secondsPerByte())
                .thenComparing(Option::hot));
        return options;
    }

    private Option spill(Holding holding) {
        if (holding.residence() == Residence.UNSAVED) {
            return option(holding, MemorySaving.Kind.SPILL_IF_UNSAVED, 0, 0, Set.of());
        }
        return option(
                holding, MemorySaving.Kind.SPILL, 0, 2 * wholeBytes(holding.value()) / DISK_BYTES_PER_SECOND, Set.of());
    }

    private Option recompute(Holding holding, Recomputation.Recipe recipe) {
        double flops = 0;
        double seconds = 0;
        for (Task task : recipe.tasks()) {
            flops += task.flops();
            seconds += Estimator.seconds(task, layout, machine) / machine.cores();
        }
        return option(holding, MemorySaving.Kind.RECOMPUTE, flops, seconds, recipe.sources());
    }

    private long wholeBytes(LocalValue value) {
        return MemoryTimeline.bytesOf(value, value.rows(), layout);
    }

    private Option option(Holding holding, MemorySaving.Kind kind, double flops, double seconds, Set<Integer> reads) {
        LocalValue value = holding.value();
        Task writer = value.firstWriter();
        boolean packed = writer.work() instanceof Work.Pack;
        MemorySaving saving = new MemorySaving(
                kind,
                node,
                writer.origin(),
                packed,
                Optional.ofNullable(holding.slot()),
                wholeBytes(value),
                flops,
                seconds);
        long saved = holding.bytes(layout) - (value.sliced() ? bytesInUse(holding, kind) : 0);
        return new Option(holding, saving, reads, seconds / saved, value.isUsedByTheBatch());
    }
}

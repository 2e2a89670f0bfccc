package dev.weft.executor.run;

import static com.google.common.base.Preconditions.checkState;

import dev.weft.executor.Deal;
import dev.weft.executor.Retiling;
import dev.weft.executor.RunSpec;
import dev.weft.language.Slot;
import dev.weft.planner.Planner;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.frame.Frames;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.schedule.FrameScheduler;
import dev.weft.planner.schedule.Schedule;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;

/**
 * A node's schedules, one after another. Every node of a run derives the same series from the same retilings and deals.
 *
 * <p>Tiles can change hands only between frames. So where an iteration is long, frames hold just one for as long as
 * the shares keep changing, and grow to their full length once the nodes' speeds have settled. The same goes for turns.
 */
final class ScheduleStream {
    /**
     * An iteration counts as long if it has this much arithmetic for each node, which keeps one core busy for a few
     * seconds.
     */
    private static final double LONG_ITERATION_FLOPS_PER_NODE = 3e11;

    private static final int ITERATIONS_TO_SETTLE = 8;

    /** A newcomer cannot know how many frames went before, so the count then leaps to this many for each node. */
    private static final long FRAMES_PER_NODE = 1L << 40;

    /** @param number by which the nodes tell whose message is for this frame */
    record Numbered(long number, Schedule schedule) {}

    private final RunSpec spec;
    private final Frame steady;
    private final NavigableMap<Long, Retiling> retilings;
    private final NavigableMap<Long, Deal> deals;
    private final Queue<Numbered> planned = new ArrayDeque<>();
    private final Set<Slot> slots = new LinkedHashSet<>();
    private final double flops;
    private Frames frames;
    private long number;
    private Layout layout;
    private FrameScheduler scheduler;
    private long iteration;
    private long retiledAt;
    /** The first iteration of the deal that holds, if there has been one since the tiles last moved. */
    private OptionalLong dealtAt = OptionalLong.empty();

    /** @param retilings by their first iterations. Others add to them, and this takes them out when they are due, as it does with the deals */
    ScheduleStream(RunSpec spec, NavigableMap<Long, Retiling> retilings, NavigableMap<Long, Deal> deals) {
        this.deals = deals;
        this.retilings = retilings;
        this.spec = spec;
        this.steady = Planner.steadyIteration(spec.program());
        this.iteration = spec.fromVersion() + 1;
        this.retiledAt = iteration;
        this.frames = Planner.frames(spec.program(), iteration, spec.layout());
        this.layout = spec.layout();
        this.scheduler = schedulerOf(layout);
        this.flops = ArithmeticProfile.of(spec.program()).flops();
    }

    /** The first iteration of the next frame. */
    long iteration() {
        return iteration;
    }

    Layout layout() {
        return layout;
    }

    FrameScheduler scheduler() {
        return scheduler;
    }

    Numbered next() {
        Optional.ofNullable(retilings.floorEntry(iteration))
                .map(Map.Entry::getValue)
                .ifPresent(this::adopt);
        retilings.headMap(iteration, true).clear();
        Optional.ofNullable(deals.floorEntry(iteration))
                .map(Map.Entry::getValue)
                .ifPresent(this::adopt);
        deals.headMap(iteration, true).clear();
        if (planned.isEmpty()) {
            Schedule schedule = scheduler.next(frames.next(iterationsMax()));
            iteration += schedule.frame().completes();
            add(schedule);
        }
        return planned.remove();
    }

    /** It must rest only on what a newcomer knows too, which is nothing from before it joined. */
    private int iterationsMax() {
        boolean longIterations = flops / layout.nodeCount() > LONG_ITERATION_FLOPS_PER_NODE;
        boolean unsettled = (longIterations && iteration - retiledAt < ITERATIONS_TO_SETTLE)
                || (dealtAt.isPresent() && iteration - dealtAt.getAsLong() < ITERATIONS_TO_SETTLE);
        long untilJoining = retilings.values().stream()
                .filter(retiling -> retiling.joining().isPresent() && retiling.from() > iteration)
                .mapToLong(retiling -> retiling.from() - iteration)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        return unsettled ? 1 : (int) Math.min(untilJoining, Integer.MAX_VALUE);
    }

    /** Plans the moves that lead to the retiling's layout, unless that holds already. */
    private void adopt(Retiling retiling) {
        if (retiling.layout().nodeCount() > layout.nodeCount()) {
            checkState(
                    retiling.from() == iteration,
                    "Nodes were to join at iteration %s, within a frame",
                    retiling.from());
            beginAgain(retiling.joining().orElseThrow().before(), retiling.layout());
        } else if (retiling.from() > retiledAt) {
            moveTo(schedulerOf(retiling.layout()));
        } else {
            return;
        }
        retiledAt = retiling.from();
        dealtAt = OptionalLong.empty();
        layout = retiling.layout();
    }

    /** A call that is repeated may bring an old deal again. */
    private void adopt(Deal deal) {
        if (deal.from() >= retiledAt && deal.from() > dealtAt.orElse(-1)) {
            scheduler.deal(deal.weights());
            dealtAt = OptionalLong.of(deal.from());
        }
    }

    /**
     * Goes on as a run from the last version would, but with its tiles from the nodes' memory. What earlier frames have left is
     * unknown to a newcomer. So the others first put the version where they would load it, and drop all else.
     */
    private void beginAgain(Layout before, Layout after) {
        if (spec.self() < before.nodeCount()) {
            moveTo(resuming(before));
            Set<Slot> state = spec.program().step(iteration - 1).state().keySet();
            List<Slot> others =
                    slots.stream().filter(slot -> !state.contains(slot)).toList();
            add(new Schedule(new Frame(List.of(), List.of(), List.of(), new LinkedHashMap<>(), others, 0), List.of()));
        }
        number = after.nodeCount() * FRAMES_PER_NODE;
        scheduler = resuming(before);
        moveTo(resuming(after));
        frames = Planner.frames(spec.program(), iteration, after);
    }

    private void moveTo(FrameScheduler next) {
        add(next.takeOver(scheduler));
        scheduler = next;
    }

    private void add(Schedule schedule) {
        schedule.frame().drops().forEach(slots::remove);
        slots.addAll(schedule.frame().exports().keySet());
        planned.add(new Numbered(number++, schedule));
    }

    private FrameScheduler resuming(Layout tiling) {
        FrameScheduler fresh = schedulerOf(tiling);
        fresh.resume(spec.program(), iteration - 1);
        return fresh;
    }

    private FrameScheduler schedulerOf(Layout tiling) {
        return new FrameScheduler(tiling, steady, node -> node == spec.self());
    }
}

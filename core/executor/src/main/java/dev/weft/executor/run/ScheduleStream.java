package dev.weft.executor.run;

import dev.weft.executor.Retiling;
import dev.weft.executor.RunSpec;
import dev.weft.planner.Planner;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.frame.Frames;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.schedule.FrameScheduler;
import dev.weft.planner.schedule.Schedule;
import java.util.Optional;

/**
 * A node's schedules, one after another. Every node of a run derives the same series from the same retilings.
 *
 * <p>Tiles can change hands only between frames. So where an iteration is long, frames hold just one for as long as
 * the shares keep changing, and grow to their full length once the nodes' speeds have settled.
 */
final class ScheduleStream {
    /**
     * An iteration counts as long if it has this much arithmetic for each node, which keeps one core busy for a few
     * seconds.
     */
    private static final double LONG_ITERATION_FLOPS_PER_NODE = 3e11;

    private static final int ITERATIONS_TO_SETTLE = 8;

    private final RunSpec spec;
    private final Frame steady;
    private final Frames frames;
    private final boolean longIterations;
    private Layout layout;
    private FrameScheduler scheduler;
    private long iteration;
    private long retiledAt;

    ScheduleStream(RunSpec spec) {
        this.spec = spec;
        this.steady = Planner.steadyIteration(spec.program());
        this.iteration = spec.fromVersion() + 1;
        this.retiledAt = iteration;
        this.frames = Planner.frames(spec.program(), iteration, spec.layout());
        this.layout = spec.layout();
        this.scheduler = newScheduler();
        double flops = ArithmeticProfile.of(spec.program()).flops();
        this.longIterations = flops / layout.nodeCount() > LONG_ITERATION_FLOPS_PER_NODE;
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

    /** Returns the moves that lead to the retiling's layout, unless that holds already. */
    Optional<Schedule> adopt(Retiling retiling) {
        if (retiling.from() <= retiledAt) {
            return Optional.empty();
        }
        FrameScheduler before = scheduler;
        retiledAt = retiling.from();
        layout = retiling.layout();
        scheduler = newScheduler();
        return Optional.of(scheduler.takeOver(before));
    }

    Schedule next() {
        boolean unsettled = longIterations && iteration - retiledAt < ITERATIONS_TO_SETTLE;
        Schedule schedule = scheduler.next(unsettled ? frames.next(1) : frames.next());
        iteration += schedule.frame().completes();
        return schedule;
    }

    private FrameScheduler newScheduler() {
        return new FrameScheduler(layout, steady, node -> node == spec.self());
    }
}

package dev.weft.planner.frame;

import dev.weft.language.Cancellation;
import dev.weft.language.Program;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import dev.weft.planner.frame.cut.ByteCutter;
import dev.weft.planner.frame.cut.Cutter;
import dev.weft.planner.frame.cut.DependencyGraph;
import dev.weft.planner.frame.cut.IterationCutter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The endless series of a program's frames. It is a pure function of its arguments, so every node derives the same.
 *
 * <p>Whole iterations are spliced into a window, for as long as the cutter admits more, and the window is then cut.
 * Iteration 0 is a window of its own. A window like the one before it gives the same {@link Frame} objects again, at a
 * cost that does not depend on their size.
 *
 * <p>An operator fills at most one slot, and only operators that compute are exported. A slot of the state that does not
 * change is named as a result by its {@code Read}, and is not exported. Slots whose family starts with {@code $} belong
 * to no version.
 */
public final class Frames implements Iterator<Frame> {
    /**
     * A run of iterations that have the same step. Runs are compared by identity, since comparing steps would take time
     * in proportion to their size.
     */
    private static final class Run {
        final Step step;
        final IterationFrames iteration;
        final int firstSize;
        final int laterSize;

        Run(Step step, IterationFrames iteration) {
            this.step = step;
            this.iteration = iteration;
            this.firstSize = size(iteration.first());
            this.laterSize = size(iteration.later());
        }

        private static int size(Frame frame) {
            return (int)
                    frame.operators().stream().filter(DependencyGraph::computes).count();
        }
    }

    /** One iteration, and whether it starts or ends its run. */
    private record Turn(Run run, boolean starts, boolean ends) {
        Frame frame() {
            return starts ? run.iteration.first() : run.iteration.later();
        }

        int size() {
            return starts ? run.firstSize : run.laterSize;
        }

        /** @param hoisted whether to include what only this run's iterations read */
        Set<Slot> slots(boolean hoisted) {
            Set<Slot> slots = new LinkedHashSet<>(run.step.state().keySet());
            if (hoisted) {
                run.iteration.first().exports().keySet().stream()
                        .filter(run.iteration.hoisted()::contains)
                        .forEach(slots::add);
            }
            return slots;
        }
    }

    private final Program program;
    private final long firstIteration;
    private final Cutter cutter;
    private final Map<Step, Run> runs = new IdentityHashMap<>();
    private long nextIteration;
    private List<Turn> window = List.of();
    private Step beforeWindow;
    private List<Frame> frames = List.of();
    private Iterator<Frame> pending = Collections.emptyIterator();

    private Frames(Program program, long firstIteration, Cutter cutter) {
        this.program = program;
        this.firstIteration = firstIteration;
        this.cutter = cutter;
        this.nextIteration = firstIteration;
    }

    public static Frames from(Program program, long firstIteration) {
        return from(program, firstIteration, ByteCutter.DEFAULT);
    }

    /** Makes frames with every rewrite applied, of which none spans iterations or is a part of one. */
    public static Frames oneIterationEach(Program program, long firstIteration) {
        return from(program, firstIteration, new IterationCutter());
    }

    /** The first frame sees the state of version {@code firstIteration - 1} in its slots, and nothing else. */
    public static Frames from(Program program, long firstIteration, Cutter cutter) {
        return new Frames(program, firstIteration, cutter);
    }

    /** A scoring step as one frame. Its only result is the predictions. */
    public static Frame ofScoring(Step step) {
        return IterationFrames.of(step, false, 0).first();
    }

    @Override
    public boolean hasNext() {
        return true;
    }

    @Override
    public Frame next() {
        return next(Integer.MAX_VALUE);
    }

    /** @param iterationsMax for a frame that is to be shorter than the cutter would have it */
    public Frame next(int iterationsMax) {
        Cancellation.pass();
        if (!pending.hasNext()) {
            List<Turn> turns = nextWindow(iterationsMax);
            Step before = nextIteration == 0 ? null : program.step(nextIteration - 1);
            if (!turns.equals(window) || before != beforeWindow) {
                List<Frame> planned =
                        plan(turns, before == null ? Set.of() : before.state().keySet());
                // The start of a run is often no different from the rest of it.
                frames = planned.equals(frames) ? frames : planned;
                window = turns;
                beforeWindow = before;
            }
            nextIteration += turns.size();
            pending = frames.iterator();
        }
        return pending.next();
    }

    private List<Turn> nextWindow(int iterationsMax) {
        List<Turn> turns = new ArrayList<>(List.of(turn(nextIteration)));
        int operators = turns.getFirst().size();
        while (nextIteration > 0 && turns.size() < iterationsMax && cutter.admits(turns.size() + 1, operators)) {
            Turn next = turn(nextIteration + turns.size());
            operators += next.size();
            if (!cutter.admits(turns.size() + 1, operators)) {
                break;
            }
            turns.add(next);
        }
        return turns;
    }

    private Turn turn(long iteration) {
        Step step = program.step(iteration);
        // Iteration 0 may be the same step as iteration 1, but it runs under rules of its own.
        boolean starts = iteration <= Math.max(1, firstIteration) || program.step(iteration - 1) != step;
        boolean ends = iteration == 0 || program.step(iteration + 1) != step;
        int number = runs.size();
        return new Turn(
                runs.computeIfAbsent(step, _ -> new Run(step, IterationFrames.of(step, !ends, number))), starts, ends);
    }

    private List<Frame> plan(List<Turn> turns, Set<Slot> stateBefore) {
        Set<Slot> kept = turns.getLast().slots(!turns.getLast().ends());
        Set<Slot> drops = new LinkedHashSet<>(
                turns.getFirst().starts() ? stateBefore : turns.getFirst().slots(true));
        drops.removeAll(kept);
        return FrameSplitter.of(
                FrameSplicer.of(turns.stream().map(Turn::frame).toList(), kept, List.copyOf(drops)), cutter);
    }
}

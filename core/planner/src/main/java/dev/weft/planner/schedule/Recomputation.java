package dev.weft.planner.schedule;

import dev.weft.planner.layout.MemoryPolicy;
import dev.weft.planner.task.Granularity;
import dev.weft.planner.task.LocalValue;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.TaskPosition;
import dev.weft.planner.task.View;
import dev.weft.planner.task.Work;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Rewrites a node's tasks so that a value's late readers get a copy that is computed just for them, and the value itself
 * can be dropped early. The copy comes from the same operations on the same inputs, so it has the same bits. It is made
 * from what the node keeps anyway, and so changes no message.
 *
 * <p>For example, the backward pass of a GELU layer reads {@code z}, so each row of {@code z} waits for its error. The
 * node keeps {@code x} in any case, for the gradient of {@code w}. So if {@code z} is chosen:
 *
 * <pre>
 *   before                      after
 *   z = x * w                   z = x * w
 *   a = gelu(z)                 a = gelu(z)            z is freed here
 *   b = receive                 b = receive
 *                               await b                or the copy would be made at once, and be held instead
 *                               z2 = x * w
 *   e = b * gelu_slope(z)       e = b * gelu_slope(z2)
 * </pre>
 *
 * <p>A value that was received from another node, or whose inputs have since been overwritten, cannot be recomputed.
 */
public final class Recomputation {
    /** How many values, themselves long gone, may lie between a value and those that it is made from. */
    private static final int STEPS_MAX = 8;

    /**
     * @param tasks the additional ones
     * @param sources the values that must be kept for it
     */
    public record Recipe(List<Task> tasks, Set<Integer> sources) {}

    /** Late readers that share a copy. */
    private record Timing(int phase, Granularity granularity) {}

    private final List<Task> tasks;
    private final Map<Integer, LocalValue> values;
    private int nextValue;

    public Recomputation(List<Task> tasksOfOneNode, Map<Integer, LocalValue> values) {
        this.tasks = tasksOfOneNode;
        this.values = values;
        this.nextValue = values.keySet().stream().max(Integer::compare).orElse(0) + 1;
    }

    /**
     * Recomputes the chosen values. One that cannot be recomputed on its node is left alone, so any choice is safe in
     * any frame.
     */
    public static Schedule apply(Schedule schedule, List<MemoryPolicy.Recomputed> chosen) {
        if (chosen.isEmpty()) {
            return schedule;
        }
        Set<MemoryPolicy.Recomputed> wanted = Set.copyOf(chosen);
        Map<Task, List<Task>> replacements = new IdentityHashMap<>();
        schedule.tasks().stream().collect(Collectors.groupingBy(Task::node)).forEach((node, own) -> {
            Recomputation recomputation = new Recomputation(own, LocalValue.allOf(own));
            for (LocalValue value : recomputation.values.values()) {
                int place = value.firstWriter().origin().place();
                if (wanted.contains(new MemoryPolicy.Recomputed(node, place))) {
                    recomputation.copiesOf(value).forEach(copy -> copy.insertInto(replacements));
                }
            }
        });
        List<Task> rewritten = new ArrayList<>();
        schedule.tasks().forEach(task -> rewritten.addAll(replacements.getOrDefault(task, List.of(task))));
        return new Schedule(schedule.frame(), rewritten);
    }

    /** What it takes to recompute a value, or nothing if the node cannot make it again. */
    public Optional<Recipe> recipe(LocalValue value) {
        List<Copy> copies = copiesOf(value);
        if (copies.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(new Recipe(
                copies.stream().flatMap(copy -> copy.added.stream()).toList(),
                copies.stream().flatMap(copy -> copy.sources.stream()).collect(Collectors.toSet())));
    }

    private List<Copy> copiesOf(LocalValue value) {
        if (!value.sliced() || value.firstWriter().work() instanceof Work.Pack) {
            return List.of();
        }
        int phase = value.lastWriter().origin().phase();
        boolean crossesPhases = value.keptUntil() > phase;
        Map<Timing, List<Integer>> late = new LinkedHashMap<>();
        for (int position : value.readers()) {
            Task reader = tasks.get(position);
            if (crossesPhases ? reader.origin().phase() > phase : value.waitsFor(reader)) {
                // Gradients are put off, and a copy that they shared with the backward pass would wait with them.
                Granularity granularity = crossesPhases ? Granularity.MICRO_BATCH : reader.granularity();
                late.computeIfAbsent(new Timing(reader.origin().phase(), granularity), _ -> new ArrayList<>())
                        .add(position);
            }
        }
        List<Copy> copies = new ArrayList<>();
        late.forEach((timing, readers) -> copies.add(new Copy(value, timing.granularity(), readers)));
        return copies.stream().allMatch(Copy::make) ? copies : List.of();
    }

    private final class Copy {
        final List<Task> added = new ArrayList<>();
        final Set<Integer> sources = new HashSet<>();
        private final Map<Integer, Integer> renamed = new HashMap<>();
        private final LocalValue original;
        private final Granularity granularity;
        private final List<Integer> readers;
        private final TaskPosition taskPosition;
        private final Optional<View> cue;

        Copy(LocalValue original, Granularity granularity, List<Integer> readers) {
            this.original = original;
            this.granularity = granularity;
            this.readers = readers;
            this.taskPosition = tasks.get(readers.getFirst()).origin().repeating();
            this.cue = cue(readers.getFirst());
        }

        boolean make() {
            return make(original, readers.getFirst(), 0);
        }

        void insertInto(Map<Task, List<Task>> replacements) {
            Map<Integer, Integer> copy = Map.of(original.id(), renamed.get(original.id()));
            for (int position : readers) {
                List<Task> instead =
                        replacements.computeIfAbsent(tasks.get(position), task -> new ArrayList<>(List.of(task)));
                Task reader = instead.removeLast();
                instead.addAll(position == readers.getFirst() ? added : List.of());
                instead.add(rename(reader, reader.origin(), reader.granularity(), copy));
            }
        }

        /** @param before the position of a task that read the value as it is wanted */
        private boolean make(LocalValue value, int before, int steps) {
            if (steps > STEPS_MAX || value.writers().getLast() >= before) {
                return false;
            }
            renamed.put(value.id(), nextValue++);
            for (int position : value.writers()) {
                Task writer = tasks.get(position);
                if (!isRepeatable(writer)
                        || !writer.reads().stream().allMatch(read -> provide(read, value, position, steps))) {
                    return false;
                }
                Task again = rename(writer, taskPosition, granularity, renamed);
                if (cue.isPresent()
                        && cue.get().rect().rows().equals(writer.rows())
                        && again.reads().equals(writer.reads())) {
                    added.add(new Task(
                            new Work.Await(),
                            again.node(),
                            taskPosition,
                            granularity,
                            again.turns(),
                            List.of(cue.get()),
                            again.write()));
                }
                added.add(again);
            }
            return true;
        }

        private boolean provide(View read, LocalValue written, int position, int steps) {
            LocalValue input = values.get(read.value());
            if (input == written) {
                return true;
            }
            if (input.writers().getLast() >= position) {
                // The input has since been overwritten in place.
                return false;
            }
            // A packed slice can only be read as the whole that it was packed as.
            boolean readable = !(input.firstWriter().work() instanceof Work.Pack)
                    || input.firstWriter().granularity() == granularity;
            if (!input.sliced() || (readable && input.keptUntil() >= taskPosition.phase())) {
                sources.add(input.id());
                return true;
            }
            return renamed.containsKey(input.id()) || make(input, position, steps + 1);
        }

        private boolean isRepeatable(Task task) {
            return task.granularity() == Granularity.MICRO_BATCH
                    && task.turns().isAll()
                    && task.iteration() == taskPosition.iteration()
                    && !(task.work() instanceof Work.Receive);
        }

        /**
         * The reader's operand that comes last, for which the copy waits. Otherwise it would be made at once, and be
         * held.
         */
        private Optional<View> cue(int first) {
            List<View> operands = new ArrayList<>();
            for (int position = first; position < tasks.size(); position++) {
                if (tasks.get(position).origin().operator() != taskPosition.operator()) {
                    break;
                }
                operands.addAll(tasks.get(position).reads());
            }
            return operands.stream()
                    .filter(view -> view.sliced() && writtenAt(view) < first)
                    .max(Comparator.comparingInt(this::writtenAt))
                    .filter(view -> writtenAt(view) > original.writers().getLast());
        }

        /**
         * The position of the task that last writes a view, not counting what the reader itself does to it in place.
         */
        private int writtenAt(View view) {
            List<Integer> writers = values.get(view.value()).writers();
            return writers.stream()
                    .filter(position -> position < readers.getFirst())
                    .reduce((_, later) -> later)
                    .orElse(Integer.MAX_VALUE);
        }
    }

    private static Task rename(
            Task task, TaskPosition taskPosition, Granularity granularity, Map<Integer, Integer> names) {
        List<View> reads =
                task.reads().stream().map(view -> rename(view, names)).toList();
        return new Task(
                task.work(),
                task.node(),
                taskPosition,
                granularity,
                task.turns(),
                reads,
                task.write().map(view -> rename(view, names)));
    }

    private static View rename(View view, Map<Integer, Integer> names) {
        return view.in(names.getOrDefault(view.value(), view.value()));
    }
}

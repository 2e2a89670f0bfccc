package dev.weft.planner.frame;

import dev.weft.language.Operator;
import dev.weft.language.OperatorGraph;
import dev.weft.language.Slot;
import dev.weft.planner.frame.cut.Cutter;
import dev.weft.planner.frame.cut.DependencyGraph;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Cuts a frame into parts where a cutter says. Slots and batches are read again by each part that wants them. */
final class FrameSplitter {
    private static final String FAMILY = "$cut";

    private final Frame whole;
    /** For each operator that computes, its part. */
    private final int[] partOf;
    /** For each iteration, the part in which it ends. */
    private final int[] ends;

    private final List<Part> parts = new ArrayList<>();
    /** For each operator, the last part that needs it. */
    private final int[] lastUses;
    /** Where later parts find an operator's value. */
    private final Map<Integer, Slot> carriers = new HashMap<>();

    static List<Frame> of(Frame whole, Cutter cutter) {
        DependencyGraph work = new DependencyGraph(whole.operators(), whole.exports());
        int[] assigned = cutter.assign(work);
        int count = Arrays.stream(assigned).max().orElse(0) + 1;
        if (count == 1) {
            return List.of(whole);
        }
        int[] partOf = new int[whole.operators().size()];
        IntStream.range(0, work.size()).forEach(node -> partOf[work.position(node)] = assigned[node]);
        return new FrameSplitter(whole, partOf, count).frames();
    }

    private FrameSplitter(Frame whole, int[] partOf, int count) {
        this.whole = whole;
        this.partOf = partOf;
        this.ends = new int[whole.completes()];
        this.lastUses = new int[partOf.length];
        for (int id = 0; id < partOf.length; id++) {
            int iteration = whole.iterations().get(id);
            ends[iteration] = Math.max(ends[iteration], partOf[id]);
            for (int input : whole.operators().get(id).inputs()) {
                lastUses[input] = Math.max(lastUses[input], partOf[id]);
            }
        }
        Arrays.parallelPrefix(ends, Math::max);
        for (Frame.Result result : whole.results()) {
            lastUses[result.operator()] = Math.max(lastUses[result.operator()], partOf(result));
        }
        IntStream.range(0, count).forEach(index -> parts.add(new Part(index)));
    }

    private List<Frame> frames() {
        Map<Slot, Integer> exportParts = placeExports();
        for (int id = 0; id < partOf.length; id++) {
            if (computes(id) && lastUses[id] > partOf[id] && !carriers.containsKey(id)) {
                carriers.put(id, new Slot(FAMILY, List.of(id)));
                parts.get(lastUses[id]).drops.add(carriers.get(id));
            }
        }
        // Exports that a later part passes on go first, because they have no iteration of their own, and a frame's
        // iterations must not decrease.
        whole.exports().forEach((slot, id) -> {
            if (exportParts.get(slot) > partOf[id]) {
                parts.get(exportParts.get(slot)).exportLate(slot, id);
            }
        });
        whole.results().stream()
                .filter(result -> !computes(result.operator()))
                .forEach(result -> parts.get(partOf(result)).find(result.operator(), 0));
        IntStream.range(0, partOf.length)
                .filter(this::computes)
                .forEach(id -> parts.get(partOf[id]).compute(id));
        whole.results().forEach(result -> parts.get(partOf(result)).result(result));
        parts.getLast().drops.addAll(whole.drops());
        return parts.stream().map(Part::build).toList();
    }

    /**
     * Chooses the part in which each slot is exported. A slot gets its new value only once no later part wants the old
     * one.
     */
    private Map<Slot, Integer> placeExports() {
        Map<Slot, Integer> lastReads = new HashMap<>();
        for (int id = 0; id < partOf.length; id++) {
            if (whole.operators().get(id) instanceof Operator.Read(var _, var slot)) {
                lastReads.merge(slot, lastUses[id], Math::max);
            }
        }
        Map<Slot, Integer> exportParts = new HashMap<>();
        whole.exports().forEach((slot, id) -> {
            int part = Math.max(partOf[id], lastReads.getOrDefault(slot, 0));
            exportParts.put(slot, part);
            lastUses[id] = Math.max(lastUses[id], part);
            if (part == partOf[id]) {
                carriers.put(id, slot);
            }
        });
        return exportParts;
    }

    private int partOf(Frame.Result result) {
        return computes(result.operator()) ? partOf[result.operator()] : ends[result.iteration()];
    }

    private boolean computes(int id) {
        return DependencyGraph.computes(whole.operators().get(id));
    }

    private final class Part {
        final List<Slot> drops = new ArrayList<>();
        private final FrameBuilder builder = new FrameBuilder();
        private final Map<Integer, Integer> ids = new HashMap<>();
        private final int firstIteration;
        private final int completes;

        Part(int index) {
            firstIteration =
                    (int) Arrays.stream(ends).filter(end -> end < index).count();
            completes = (int) Arrays.stream(ends).filter(end -> end == index).count();
        }

        int find(int id, int iteration) {
            Operator operator = whole.operators().get(id);
            return ids.computeIfAbsent(
                    id,
                    _ -> builder.add(
                            computes(id) ? new Operator.Read(operator.shape(), carriers.get(id)) : operator,
                            iteration));
        }

        void compute(int id) {
            int iteration = whole.iterations().get(id) - firstIteration;
            int added = builder.add(
                    OperatorGraph.rewired(whole.operators().get(id), input -> find(input, iteration)), iteration);
            ids.put(id, added);
            if (carriers.containsKey(id)) {
                builder.export(carriers.get(id), added);
            }
        }

        void exportLate(Slot slot, int id) {
            builder.export(
                    slot,
                    builder.add(
                            FormulaBuilder.copyOf(
                                    find(id, 0), whole.operators().get(id).shape()),
                            0));
        }

        void result(Frame.Result result) {
            builder.result(result, -firstIteration, ids::get);
        }

        Frame build() {
            return builder.build(drops, completes);
        }
    }
}

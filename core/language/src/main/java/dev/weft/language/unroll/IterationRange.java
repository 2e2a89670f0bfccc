package dev.weft.language.unroll;

import dev.weft.language.Slot;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.FromItem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** A run of iterations to which the same definitions apply. It is unrolled once, with the iteration left open. */
final class IterationRange {
    /**
     * The furthest that a definition may read back. Each iteration of lag keeps one more copy of a table in every
     * version.
     */
    static final int LAG_MAX = 64;

    private static final int CYCLE_SHOWN_MAX = 6;

    private final long first;
    private final long last;
    private final TemplateIndex templateIndex;
    private final UnrollBudget budget;
    /** The tables of one iteration, each after those that it reads. */
    private final SequencedMap<Slot, TemplateInstance> instances = new LinkedHashMap<>();
    /** What an iteration reads from earlier ones, and where in the text it first does so. */
    private final SequencedMap<ReferenceTarget, TextPosition> past = new LinkedHashMap<>();

    IterationRange(long first, long last, TemplateIndex templateIndex, UnrollBudget budget) {
        this.first = first;
        this.last = last;
        this.templateIndex = templateIndex;
        this.budget = budget;
    }

    long first() {
        return first;
    }

    long last() {
        return last;
    }

    Iterable<TemplateInstance> instances() {
        return instances.values();
    }

    Map<ReferenceTarget, TextPosition> past() {
        return past;
    }

    ReferenceTarget resolve(FromItem.Reference reference, int[] variables) {
        Slot member = new Slot(
                reference.family(),
                reference.indices().stream()
                        .map(index -> index.integer(variables))
                        .toList());
        long lag = switch (reference.when()) {
            case FromItem.Relative(var offset) -> -(long) offset.integer(variables);
            case FromItem.Fixed(long iteration) -> first - iteration;
        };
        if (lag < 0) {
            throw reference
                    .position()
                    .error("iteration " + first + " cannot read " + TemplateInstance.name(member, first - lag)
                            + ", which comes later");
        }
        // An iteration that a constant names is a range of its own, so it is either this range or before it.
        if (reference.when() instanceof FromItem.Fixed(long iteration) && lag > (first == last ? 1 : 0)) {
            return new ReferenceTarget.Pinned(member, iteration);
        }
        if (lag > LAG_MAX) {
            throw reference.position().error("a reference may look back at most " + LAG_MAX + " iterations");
        }
        return lag == 0 ? new ReferenceTarget.Current(member) : new ReferenceTarget.Lagged(member, (int) lag);
    }

    private record Need(Slot member, TextPosition position) {}

    private record Visit(TemplateInstance instance, Iterator<Need> needs) {}

    /**
     * Adds a member and all that it reads in its iteration. The stack is explicit because chains can be very long.
     *
     * @param iteration one of this range, for messages
     * @param pastReads hears of each new read from an earlier iteration
     */
    void demand(
            Slot member, long iteration, TextPosition position, BiConsumer<ReferenceTarget, TextPosition> pastReads) {
        Deque<Visit> path = new ArrayDeque<>();
        Set<Slot> onPath = new HashSet<>();
        Iterator<Need> root = List.of(new Need(member, position)).iterator();
        while (root.hasNext() || !path.isEmpty()) {
            Iterator<Need> needs = path.isEmpty() ? root : path.peekLast().needs();
            if (!needs.hasNext()) {
                TemplateInstance done = path.removeLast().instance();
                onPath.remove(done.member());
                instances.put(done.member(), done);
                continue;
            }
            Need need = needs.next();
            if (instances.containsKey(need.member())) {
                continue;
            }
            if (!onPath.add(need.member())) {
                throw need.position().error(cycle(path, need.member(), iteration));
            }
            budget.spend(need.position(), 1);
            TemplateInstance instance = templateIndex
                    .find(need.member(), iteration)
                    .orElseThrow(() -> need.position().error(undefined(need.member(), iteration)));
            budget.spend(need.position(), instance.template());
            path.addLast(new Visit(instance, needs(instance, pastReads).iterator()));
        }
    }

    private List<Need> needs(TemplateInstance instance, BiConsumer<ReferenceTarget, TextPosition> pastReads) {
        return TemplateInstance.located(instance.template(), () -> {
            List<Need> needs = new ArrayList<>();
            UnionExpansion.forEachReference(instance.template().query(), instance.variables(), budget, reference -> {
                ReferenceTarget target = resolve(reference, instance.variables());
                if (target instanceof ReferenceTarget.Current) {
                    needs.add(new Need(target.member(), reference.position()));
                } else if (past.putIfAbsent(target, reference.position()) == null) {
                    pastReads.accept(target, reference.position());
                }
            });
            return needs;
        });
    }

    String undefined(Slot member, long iteration) {
        return switch (member.family()) {
            case String family
            when !templateIndex.has(family) ->
                "this model has no " + (family.equals("features") ? "features" : "label, so it cannot read " + family);
            case "features", "labels", "class_weights", "relative_weights", "log_chances" ->
                "there is no " + TemplateInstance.name(member, iteration) + ": batches count from 1";
            default -> "no definition covers " + TemplateInstance.name(member, iteration) + "; is a base case missing?";
        };
    }

    private static String cycle(Deque<Visit> path, Slot again, long iteration) {
        List<Slot> members = path.stream()
                .map(visit -> visit.instance().member())
                .dropWhile(member -> !member.equals(again))
                .toList();
        String shown = members.stream()
                .limit(CYCLE_SHOWN_MAX)
                .map(member -> TemplateInstance.name(member, iteration) + " -> ")
                .collect(Collectors.joining());
        return "definitions form a cycle: " + shown + (members.size() > CYCLE_SHOWN_MAX ? "... -> " : "")
                + TemplateInstance.name(again, iteration);
    }
}

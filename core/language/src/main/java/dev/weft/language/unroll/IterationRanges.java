package dev.weft.language.unroll;

import dev.weft.language.Cancellation;
import dev.weft.language.Slot;
import dev.weft.language.syntax.TextPosition;
import dev.weft.language.template.BlockQuery;
import dev.weft.language.template.FromItem;
import dev.weft.language.template.Template;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Divides all iterations from 0 on into a few ranges, and works out what must be carried from each iteration to the
 * next.
 */
final class IterationRanges {
    private static final int RANGES_MAX = 256;

    /**
     * A member of some iteration, kept in a version.
     *
     * @param before its slot in the version before, if it is older than this one
     */
    record Kept(Slot member, long iteration, Slot before) {}

    private record Demand(IterationRange range, Slot member, long iteration, TextPosition position) {}

    private final TemplateIndex templateIndex;
    private final NavigableMap<Long, IterationRange> ranges = new TreeMap<>();
    private final int lagMax;

    IterationRanges(TemplateIndex templateIndex, UnrollBudget budget) {
        this.templateIndex = templateIndex;
        NavigableSet<Long> starts = starts(templateIndex.templates());
        for (long start : starts) {
            Long next = starts.higher(start);
            ranges.put(
                    start,
                    new IterationRange(start, next == null ? Template.ENDLESS : next - 1, templateIndex, budget));
        }
        unroll(budget);
        lagMax = ranges.values().stream()
                .flatMap(range -> range.past().keySet().stream())
                .mapToInt(target -> target instanceof ReferenceTarget.Lagged(var _, int lag) ? lag : 1)
                .max()
                .orElse(1);
    }

    private static NavigableSet<Long> starts(List<Template> templates) {
        NavigableSet<Long> starts = new TreeSet<>(List.of(0L, 1L));
        for (Template template : templates) {
            starts.add(template.first());
            if (template.last() != Template.ENDLESS) {
                starts.add(template.last() + 1);
            }
            isolateFixedIterations(template.query(), starts);
            if (starts.size() > RANGES_MAX) {
                throw template.position()
                        .error("the definitions may change at most " + RANGES_MAX + " times over the iterations");
            }
        }
        return starts;
    }

    private static void isolateFixedIterations(BlockQuery query, NavigableSet<Long> starts) {
        for (FromItem source : query.sources()) {
            switch (source) {
                case FromItem.Reference(var _, var _, FromItem.Fixed(long iteration), var _) ->
                    starts.addAll(List.of(iteration, iteration + 1));
                case FromItem.Subquery(var inner) -> isolateFixedIterations(inner, starts);
                case FromItem.TableExpression(var inner) -> isolateFixedIterations(inner, starts);
                case FromItem.Branches(var _, var queries) ->
                    queries.forEach(inner -> isolateFixedIterations(inner, starts));
                case FromItem.Reference _, FromItem.Batch _, FromItem.Generated _ -> {}
            }
        }
    }

    /**
     * Unrolls every range. A read from the past asks earlier ranges for a member, which may read from the past in turn.
     */
    private void unroll(UnrollBudget budget) {
        Deque<Demand> demands = new ArrayDeque<>();
        for (IterationRange range : ranges.values()) {
            for (Template template : templateIndex.templates()) {
                if (!template.onDemand() && template.covers(range.first())) {
                    TemplateIndex.members(template, budget)
                            .forEach(member ->
                                    demands.add(new Demand(range, member, range.first(), template.position())));
                }
            }
        }
        while (!demands.isEmpty()) {
            Demand demand = demands.remove();
            IterationRange reader = demand.range();
            reader.demand(demand.member(), demand.iteration(), demand.position(), (target, position) -> {
                long earliest = earliest(reader, target);
                if (earliest < 0) {
                    throw position.error(reader.undefined(target.member(), earliest));
                }
                if (target instanceof ReferenceTarget.Lagged(var _, int lag)) {
                    // Each further iteration of lag is one more table in every version.
                    budget.spend(position, lag - 1);
                }
                for (IterationRange writer : writers(reader, target)) {
                    budget.spend(position, 1);
                    demands.add(new Demand(writer, target.member(), Math.max(earliest, writer.first()), position));
                }
            });
        }
    }

    Collection<IterationRange> ranges() {
        return ranges.values();
    }

    IterationRange rangeOf(long iteration) {
        return ranges.floorEntry(iteration).getValue();
    }

    long steadyFrom() {
        return ranges.lastKey();
    }

    /** The earliest iteration that is sure to have the same step: only near its range's end does the future differ. */
    long representative(long iteration) {
        IterationRange range = rangeOf(iteration);
        return range.last() == Template.ENDLESS || iteration <= range.last() - lagMax ? range.first() : iteration;
    }

    /** The first iteration from which a range reads the target. */
    static long earliest(IterationRange reader, ReferenceTarget target) {
        return switch (target) {
            case ReferenceTarget.Current _ -> reader.first();
            case ReferenceTarget.Lagged(var _, int lag) -> reader.first() - lag;
            case ReferenceTarget.Pinned(var _, long iteration) -> iteration;
        };
    }

    /** The ranges that make what another one reads. */
    Collection<IterationRange> writers(IterationRange reader, ReferenceTarget target) {
        long earliest = earliest(reader, target);
        long latest = target instanceof ReferenceTarget.Lagged(var _, int lag) ? reader.last() - lag : earliest;
        return ranges.subMap(rangeOf(earliest).first(), true, latest, true).values();
    }

    /** The slot of the previous version in which an iteration finds its target. */
    Slot slotOf(ReferenceTarget target) {
        return switch (target) {
            case ReferenceTarget.Current _ -> throw new IllegalArgumentException("not from the past: " + target);
            case ReferenceTarget.Lagged(var member, int lag) -> aged(member, lag - 1);
            case ReferenceTarget.Pinned(var member, long iteration) ->
                templateIndex.definedOnlyAt(member.family(), iteration) ? member : suffixed(member, "$at" + iteration);
        };
    }

    /** The state of a version: whatever a later iteration reads of it or of what came before. */
    Map<Slot, Kept> state(long version) {
        Map<Slot, Kept> state = new HashMap<>();
        for (IterationRange reader :
                ranges.tailMap(rangeOf(version + 1).first()).values()) {
            for (ReferenceTarget target : reader.past().keySet()) {
                Cancellation.pass();
                if (target instanceof ReferenceTarget.Pinned(var member, long iteration) && iteration <= version) {
                    state.put(slotOf(target), new Kept(member, iteration, slotOf(target)));
                } else if (target instanceof ReferenceTarget.Lagged(var member, int lag)) {
                    for (int age = 0; age < lag; age++) {
                        long readAt = version - age + lag;
                        if (reader.first() <= readAt && readAt <= reader.last()) {
                            state.put(aged(member, age), new Kept(member, version - age, aged(member, age - 1)));
                        }
                    }
                }
            }
        }
        return state;
    }

    private static Slot aged(Slot member, int age) {
        return age <= 0 ? member : suffixed(member, "$lag" + age);
    }

    private static Slot suffixed(Slot member, String suffix) {
        return new Slot(member.family() + suffix, member.indices());
    }
}

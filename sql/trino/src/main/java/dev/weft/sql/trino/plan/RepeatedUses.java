package dev.weft.sql.trino.plan;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import dev.weft.sql.trino.mend.UseMark;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.plan.ApplyNode;
import io.trino.sql.planner.plan.CorrelatedJoinNode;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.PlanNodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the {@link UseMark}s of a plan that stand on the same query. Two uses do if they have the same definition and read the same
 * queries in turn. So the copies that unroll a recursion are told apart by the steps beneath them.
 */
final class RepeatedUses {
    /**
     * @param number is the same for all uses of one query
     * @param isCorrelated whether the query refers to the rows of one around it
     */
    record Repeat(int number, boolean isCorrelated) {}

    /**
     * @param view the one whose text has the definition, if the statement itself does not
     * @param inputs the numbers of the marked queries that it reads
     */
    private record Query(UseMark mark, Optional<UseMark> view, List<Integer> inputs) {}

    private record Use(PlanNodeId mark, int query, boolean isCorrelated, List<Use> inputs) {}

    /** @param outerRows for a correlated query, the nearest around it that is not. It has other rows in each of those */
    private record Result(int query, Optional<Integer> outerRows) {}

    private record Place(Use use, Optional<Result> within) {}

    private final Map<Query, Integer> queries = new HashMap<>();
    private final ListMultimap<Result, Place> places = LinkedListMultimap.create();

    private RepeatedUses() {}

    /** The repeated uses, by their marks. */
    static Map<PlanNodeId, Repeat> in(PlanNode plan) {
        var found = new RepeatedUses();
        found.usesIn(plan, Optional.empty(), Set.of()).forEach(use -> found.place(use, Optional.empty()));
        Map<PlanNodeId, Repeat> repeats = new HashMap<>();
        for (Collection<Place> same : found.places.asMap().values()) {
            if (same.size() > 1 && !found.areOneEachOfAnother(same)) {
                int number = repeats.size();
                same.forEach(place -> repeats.put(
                        place.use().mark(), new Repeat(number, place.use().isCorrelated())));
            }
        }
        return repeats;
    }

    /** @param outer the columns of the queries around the node, to which it may refer if it is in a subquery */
    private List<Use> usesIn(PlanNode node, Optional<UseMark> view, Set<Symbol> outer) {
        UseMark mark = UseMark.at(node).orElse(null);
        if (mark == null) {
            List<Use> uses = new ArrayList<>();
            Set<Symbol> visible = outer;
            for (PlanNode source : node.getSources()) {
                uses.addAll(usesIn(source, view, visible));
                visible = withCorrelationOf(node, outer);
            }
            return uses;
        }
        boolean isView = mark.kind() == UseMark.Kind.VIEW;
        List<Use> inputs = usesIn(UseMark.below(node), isView ? Optional.of(mark) : view, outer);
        var query = new Query(
                mark,
                isView ? Optional.empty() : view,
                inputs.stream().map(Use::query).toList());
        boolean isCorrelated = !outer.isEmpty() && !Collections.disjoint(SymbolsExtractor.extractUnique(node), outer);
        return List.of(
                new Use(node.getId(), queries.computeIfAbsent(query, _ -> queries.size()), isCorrelated, inputs));
    }

    private static Set<Symbol> withCorrelationOf(PlanNode node, Set<Symbol> outer) {
        return switch (node) {
            case ApplyNode apply -> Sets.union(outer, Set.copyOf(apply.getCorrelation()));
            case CorrelatedJoinNode join -> Sets.union(outer, Set.copyOf(join.getCorrelation()));
            default -> outer;
        };
    }

    private void place(Use use, Optional<Result> within) {
        var result = new Result(
                use.query(),
                within.filter(_ -> use.isCorrelated())
                        .map(around -> around.outerRows().orElse(around.query())));
        places.put(result, new Place(use, within));
        use.inputs().forEach(input -> place(input, Optional.of(result)));
    }

    /** A query that is repeated only because the one around it is, is left to that one, which seldom has more rows. */
    private boolean areOneEachOfAnother(Collection<Place> same) {
        List<Optional<Result>> around =
                same.stream().map(Place::within).distinct().toList();
        return around.size() == 1
                && around.getFirst()
                        .filter(outer -> places.get(outer).size() == same.size())
                        .isPresent();
    }
}

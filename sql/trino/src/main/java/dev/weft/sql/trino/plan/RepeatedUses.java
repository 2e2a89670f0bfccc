package dev.weft.sql.trino.plan;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.weft.sql.trino.mend.UseMark;
import io.trino.metadata.QualifiedObjectName;
import io.trino.sql.planner.optimizations.PlanNodeSearcher;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.PlanNodeId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Finds the {@link UseMark}s of a plan that stand on the same query. */
final class RepeatedUses {
    /**
     * What makes two uses the same query.
     *
     * @param text the view whose text defines a {@code WITH} query, if the statement itself does not
     * @param user whose rights a view reads with
     * @param step how many steps of the same recursion come before
     */
    private record Query(UseMark mark, Optional<Query> text, String user, long step) {}

    /** @param within the nearest marked query around it */
    private record Use(PlanNodeId mark, Optional<Query> within) {}

    private final Function<QualifiedObjectName, Optional<String>> owners;
    private final ListMultimap<Query, Use> uses = LinkedListMultimap.create();

    private RepeatedUses(Function<QualifiedObjectName, Optional<String>> owners) {
        this.owners = owners;
    }

    /**
     * Returns a number for the mark of each repeated use, which is the same for those of one query.
     *
     * @param owners gives the user as whom a view runs, unless it runs as its reader
     */
    static Map<PlanNodeId, Integer> in(
            PlanNode plan, String user, Function<QualifiedObjectName, Optional<String>> owners) {
        var found = new RepeatedUses(owners);
        found.collect(plan, Optional.empty(), Optional.empty(), user);
        Map<PlanNodeId, Integer> numbers = new HashMap<>();
        for (Collection<Use> same : found.uses.asMap().values()) {
            if (same.size() > 1 && !found.areOneEachOfAnother(same)) {
                int number = numbers.size();
                same.forEach(use -> numbers.put(use.mark(), number));
            }
        }
        return numbers;
    }

    private void collect(PlanNode node, Optional<Query> within, Optional<Query> text, String user) {
        UseMark mark = UseMark.at(node).orElse(null);
        if (mark == null) {
            node.getSources().forEach(source -> collect(source, within, text, user));
            return;
        }
        PlanNode below = UseMark.below(node);
        Query query = switch (mark.kind()) {
            case VIEW ->
                new Query(mark, Optional.empty(), owners.apply(viewOf(mark)).orElse(user), 0);
            case WITH_QUERY -> new Query(mark, text, user, 0);
            case RECURSION_STEP -> new Query(mark, text, user, steps(below, mark));
        };
        uses.put(query, new Use(node.getId(), within));
        collect(below, Optional.of(query), mark.kind() == UseMark.Kind.VIEW ? Optional.of(query) : text, query.user());
    }

    private static QualifiedObjectName viewOf(UseMark mark) {
        return new QualifiedObjectName(
                mark.name().get(0), mark.name().get(1), mark.name().get(2));
    }

    private static long steps(PlanNode plan, UseMark mark) {
        return PlanNodeSearcher.searchFrom(plan)
                .where(node -> UseMark.at(node).equals(Optional.of(mark)))
                .findAll()
                .size();
    }

    /** A query that is repeated only because the one around it is, is left to that one, which seldom has more rows. */
    private boolean areOneEachOfAnother(Collection<Use> same) {
        List<Optional<Query>> around = same.stream().map(Use::within).distinct().toList();
        return around.size() == 1
                && around.getFirst()
                        .filter(outer -> uses.get(outer).size() == same.size())
                        .isPresent();
    }
}

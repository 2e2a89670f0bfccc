package dev.weft.sql.trino.plan;

import static io.trino.sql.planner.optimizations.PlanNodeSearcher.searchFrom;

import com.google.common.collect.Lists;
import dev.weft.sql.trino.plan.KeyTracer.Spot;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.Row;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.plan.JoinNode;
import io.trino.sql.planner.plan.JoinType;
import io.trino.sql.planner.plan.PlanNode;
import io.trino.sql.planner.plan.UnionNode;
import io.trino.sql.planner.plan.UnnestNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds all ways to cut a source's plan, which {@link dev.weft.sql.spi.query.Staging.Outline} explains. */
final class SourceOutline {
    /** @param columns by their positions among the choosing ones */
    record Choice(PlanNode branch, SortedMap<Integer, Expression> columns) {}

    record Link(Spot from, Spot to) {}

    final List<PlanNode> branches = new ArrayList<>();
    final List<Choice> choices = new ArrayList<>();
    final List<Link> links = new ArrayList<>();
    final List<List<Spot>> partitions = new ArrayList<>();

    private final Predicate<Expression> safe;

    /** @param safe whether a key may be computed for rows that the source would not have computed it for */
    SourceOutline(PlanNode source, List<Symbol> choosing, Predicate<Expression> safe) {
        this.safe = safe;
        findBranches(source);
        List<JoinNode> joins = searchFrom(source).whereIsInstanceOfAny(JoinNode.class).findAll().stream()
                .map(JoinNode.class::cast)
                .toList();
        // Which twin such a join shows could depend on where the plan is cut.
        if (joins.stream()
                .flatMap(join -> join.getCriteria().stream())
                .noneMatch(clause -> Twins.occurIn(clause.getLeft().type()))) {
            if (!unnestsRows(source)) {
                findChoices(source, choosing);
            }
            joins.forEach(this::findLinks);
            findPartitions(source);
        }
    }

    /** No count of a table's keys shows that a long array makes an id busy, so such a source must be seen whole. */
    private static boolean unnestsRows(PlanNode node) {
        return node instanceof UnnestNode
                || (!KeyTracer.mergesEachKey(node) && node.getSources().stream().anyMatch(SourceOutline::unnestsRows));
    }

    private void findBranches(PlanNode node) {
        if (KeyTracer.isBranch(node)) {
            branches.add(node);
        } else {
            node.getSources().forEach(this::findBranches);
        }
    }

    private void findChoices(PlanNode source, List<Symbol> choosing) {
        for (PlanNode branch : branches) {
            SortedMap<Integer, Expression> known = new TreeMap<>();
            for (int column = 0; column < choosing.size(); column++) {
                for (Spot spot : KeyTracer.deciding(source, choosing.get(column).toSymbolReference(), false)) {
                    if (spot.branch().equals(branch) && safe.test(spot.key())) {
                        known.put(column, spot.key());
                    }
                }
            }
            if (known.containsKey(0)) {
                choices.add(new Choice(branch, known));
            }
        }
    }

    private void findLinks(JoinNode join) {
        List<List<JoinNode.EquiJoinClause>> keys = new ArrayList<>(Lists.partition(join.getCriteria(), 1));
        if (keys.size() > 1) {
            // The whole key comes first, since it leaves the fewest rows.
            keys.addFirst(join.getCriteria());
        }
        for (List<JoinNode.EquiJoinClause> key : keys) {
            Expression left = valueOf(Lists.transform(key, JoinNode.EquiJoinClause::getLeft));
            Expression right = valueOf(Lists.transform(key, JoinNode.EquiJoinClause::getRight));
            if (KeyTracer.keepsWhole(join, true)) {
                link(join.getLeft(), left, join.getRight(), right);
            }
            if (KeyTracer.keepsWhole(join, false)) {
                link(join.getRight(), right, join.getLeft(), left);
            }
        }
    }

    private static Expression valueOf(List<Symbol> columns) {
        return columns.size() == 1
                ? columns.getFirst().toSymbolReference()
                : new Row(columns.stream()
                        .<Expression>map(Symbol::toSymbolReference)
                        .toList());
    }

    private void link(PlanNode side, Expression key, PlanNode partners, Expression keyOfPartners) {
        for (Spot from : KeyTracer.deciding(side, key, true)) {
            for (Spot to : KeyTracer.restrictingAlone(partners, keyOfPartners, false)) {
                if (safe.test(from.key()) && safe.test(to.key())) {
                    links.add(new Link(from, to));
                }
            }
        }
    }

    /** Goes down for as long as the source's rows for any parts of the node's add up to the whole. */
    private void findPartitions(PlanNode node) {
        if (KeyTracer.isBranch(node)) {
            return;
        }
        if (node instanceof JoinNode join) {
            join.getCriteria().forEach(clause -> addPartition(byKey(join, clause)));
            Stream.of(true, false)
                    .filter(left -> KeyTracer.keepsWhole(join, left))
                    .forEach(left -> findPartitions(KeyTracer.sideOf(join, left)));
        } else if (KeyTracer.goesThrough(node)) {
            findPartitions(node.getSources().getFirst());
        } else {
            (node instanceof UnionNode
                            ? node.getOutputSymbols()
                            : KeyTracer.keysOf(node).orElse(List.of()))
                    .stream()
                            .filter(key -> key.type().isComparable() && !Twins.occurIn(key.type()))
                            .forEach(key -> addPartition(KeyTracer.restricting(node, key.toSymbolReference())));
        }
    }

    private static List<Spot> byKey(JoinNode join, JoinNode.EquiJoinClause clause) {
        if (join.getType() != JoinType.FULL) {
            Symbol key = join.getType() == JoinType.RIGHT ? clause.getRight() : clause.getLeft();
            return KeyTracer.restricting(join, key.toSymbolReference());
        }
        List<Spot> left = KeyTracer.restricting(join.getLeft(), clause.getLeft().toSymbolReference());
        List<Spot> right =
                KeyTracer.restricting(join.getRight(), clause.getRight().toSymbolReference());
        return left.isEmpty() || right.isEmpty()
                ? List.of()
                : Stream.concat(left.stream(), right.stream()).toList();
    }

    private void addPartition(List<Spot> spots) {
        if (!spots.isEmpty() && spots.stream().map(Spot::key).allMatch(safe)) {
            partitions.add(spots);
        }
    }
}

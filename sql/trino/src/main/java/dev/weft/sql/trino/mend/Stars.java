package dev.weft.sql.trino.mend;

import io.trino.sql.tree.AliasedRelation;
import io.trino.sql.tree.AllColumns;
import io.trino.sql.tree.AutoGroupBy;
import io.trino.sql.tree.LongLiteral;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.QuerySpecification;
import io.trino.sql.tree.Relation;
import io.trino.sql.tree.Select;
import io.trino.sql.tree.SetOperation;
import io.trino.sql.tree.SortItem;
import io.trino.sql.tree.Table;
import io.trino.sql.tree.TableFunctionInvocation;
import io.trino.sql.tree.Union;
import io.trino.sql.tree.With;
import io.trino.sql.util.AstUtils;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells from a query's text whether its stars can take in more columns with no effect on the others. */
public final class Stars {
    /** So many columns stand before and after the only star of a {@code SELECT}, which reads this kind of relation. */
    private record Layout(int before, int after, Class<?> source) {}

    private Stars() {}

    /** In doubt, it says yes. */
    public static boolean couldChangeRows(Node query) {
        boolean namesQueries = AstUtils.preOrder(query).anyMatch(With.class::isInstance);
        return AstUtils.preOrder(query).anyMatch(node -> switch (node) {
            case Select select -> select.isDistinct() && !starsOf(select).isEmpty();
            case SetOperation operation when branchesOf(operation).allMatch(Stars::namesItsColumns) -> false;
            case Union union -> union.isDistinct() || namesQueries || !staysAligned(union);
            case SortItem item -> item.getSortKey() instanceof LongLiteral;
            case QuerySpecification select -> !namesItsColumns(select) && groupsByNumber(select);
            default -> node instanceof SetOperation || node instanceof AutoGroupBy;
        });
    }

    private static boolean groupsByNumber(QuerySpecification query) {
        return query.getGroupBy().stream()
                .flatMap(groupBy -> groupBy.getGroupingElements().stream())
                .flatMap(element -> element.getExpressions().stream())
                .anyMatch(LongLiteral.class::isInstance);
    }

    private static boolean namesItsColumns(Relation branch) {
        return branch instanceof QuerySpecification query
                && starsOf(query.getSelect()).isEmpty();
    }

    /** A union pairs columns by their places, so new ones must come at the same place in each branch. */
    private static boolean staysAligned(Union union) {
        List<Optional<Layout>> layouts =
                branchesOf(union).map(Stars::layoutOf).distinct().toList();
        return layouts.size() == 1 && layouts.getFirst().isPresent();
    }

    private static Stream<Relation> branchesOf(Relation relation) {
        return relation instanceof SetOperation operation
                ? operation.getRelations().stream().flatMap(Stars::branchesOf)
                : Stream.of(relation);
    }

    private static Optional<Layout> layoutOf(Relation branch) {
        if (branch instanceof QuerySpecification query
                && starsOf(query.getSelect()).size() == 1) {
            int before = starsOf(query.getSelect()).getFirst();
            int after = query.getSelect().getSelectItems().size() - before - 1;
            return query.getFrom()
                    .map(from -> from instanceof AliasedRelation aliased ? aliased.getRelation() : from)
                    .filter(from -> from instanceof Table || from instanceof TableFunctionInvocation)
                    .map(from -> new Layout(before, after, from.getClass()));
        }
        return branch instanceof Table ? Optional.of(new Layout(0, 0, Table.class)) : Optional.empty();
    }

    private static List<Integer> starsOf(Select select) {
        return IntStream.range(0, select.getSelectItems().size())
                .filter(place -> select.getSelectItems().get(place) instanceof AllColumns)
                .boxed()
                .toList();
    }
}

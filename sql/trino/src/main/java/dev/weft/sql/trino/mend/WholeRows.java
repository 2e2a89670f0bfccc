package dev.weft.sql.trino.mend;

import com.google.common.collect.Sets;
import io.trino.sql.tree.AliasedRelation;
import io.trino.sql.tree.ExistsPredicate;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.PatternRecognitionRelation;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.QuerySpecification;
import io.trino.sql.tree.SetOperation;
import io.trino.sql.tree.SubqueryExpression;
import io.trino.sql.tree.TableFunctionInvocation;
import io.trino.sql.tree.WithQuery;
import java.util.Set;

/** The relations of a query whose columns count without being named: they are taken by their places, or all compared. */
final class WholeRows {
    private final Set<Node> taken = Sets.newIdentityHashSet();
    private final Set<Node> takenByAlias = Sets.newIdentityHashSet();

    WholeRows(Query query) {
        visit(query, true);
    }

    boolean areTakenFrom(Node source) {
        return taken.contains(source);
    }

    /** A function's alias covers only its own columns. Once those are known to be all, what takes them takes its whole rows. */
    void passesNothingOn(Node function) {
        if (takenByAlias.contains(function)) {
            taken.add(function);
        }
    }

    private void visit(Node node, boolean isTaken) {
        if (isTaken) {
            taken.add(node);
        }
        if (node instanceof QuerySpecification select) {
            boolean all = taken.contains(select) || DeducedSources.compares(select);
            DeducedSources.starsOf(select)
                    .filter(star -> all || !star.getAliases().isEmpty())
                    .forEach(star -> DeducedSources.under(star, select)
                            .forEach(from -> DeducedSources.functionCalledBy(star, from)
                                    .ifPresentOrElse(takenByAlias::add, () -> taken.add(from))));
        }
        if (node instanceof AliasedRelation aliased && aliased.getColumnNames() != null) {
            takenByAlias.add(aliased.getRelation());
        }
        boolean takesParts = takesParts(node, taken.contains(node));
        Node parent = node instanceof ExistsPredicate exists ? exists.getSubquery() : node;
        parent.getChildren().forEach(part -> visit(part, takesParts));
    }

    /** A use of a named query is a source of its own, and so is a function's result. */
    private static boolean takesParts(Node node, boolean isTaken) {
        return switch (node) {
            case QuerySpecification _, ExistsPredicate _, TableFunctionInvocation _ -> false;
            case SetOperation _, SubqueryExpression _ -> true;
            case WithQuery named -> named.getColumnNames().isPresent();
            case AliasedRelation aliased ->
                isTaken
                        || (aliased.getColumnNames() != null
                                && !(aliased.getRelation() instanceof TableFunctionInvocation));
            case Query query ->
                isTaken || query.getOrderBy().filter(DeducedSources::hasNumber).isPresent();
            case PatternRecognitionRelation match -> isTaken && keepsColumns(match);
            default -> isTaken;
        };
    }

    static boolean keepsColumns(PatternRecognitionRelation match) {
        return match.getRowsPerMatch()
                .filter(rows -> rows != PatternRecognitionRelation.RowsPerMatch.ONE)
                .isPresent();
    }
}

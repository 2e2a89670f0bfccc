package dev.weft.sql.trino.mend;

import static io.trino.spi.StandardErrorCode.VIEW_IS_STALE;

import io.trino.spi.TrinoException;
import io.trino.sql.tree.AliasedRelation;
import io.trino.sql.tree.Join;
import io.trino.sql.tree.Lateral;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.PatternRecognitionRelation;
import io.trino.sql.tree.QualifiedName;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.QuerySpecification;
import io.trino.sql.tree.Relation;
import io.trino.sql.tree.SampledRelation;
import io.trino.sql.tree.TableSubquery;
import java.util.IdentityHashMap;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The columns that a view's sources have lost. A name that meant one of them must not be looked up in the scopes further out. */
final class LostColumns {
    private final IdentityHashMap<Node, Set<String>> bySource = new IdentityHashMap<>();

    void add(Node source, Set<String> columns) {
        if (!columns.isEmpty()) {
            bySource.put(source, columns);
        }
    }

    /** Fails if the name meant a lost column of the relation, or a field of one. */
    void refuse(Node relation, QualifiedName name) {
        if (bySource.isEmpty()) {
            return;
        }
        Optional<Node> loser = calledBy(name, relation)
                .flatMap(LostColumns::sourcesOf)
                .filter(source -> bySource.getOrDefault(source, Set.of()).contains(name.getSuffix()))
                .findFirst();
        if (loser.isPresent()) {
            throw new TrinoException(
                    VIEW_IS_STALE,
                    "it is stale, since %s no longer has the column %s; replace the view"
                            .formatted(ViewSources.nameOf(loser.get()).orElseThrow(), name.getSuffix()));
        }
        name.getPrefix().ifPresent(row -> refuse(relation, row));
    }

    private static Stream<? extends Node> calledBy(QualifiedName column, Node relation) {
        if (column.getPrefix().isEmpty()) {
            return Stream.of(relation);
        }
        return relation instanceof Relation from
                ? DeducedSources.calledSo(column.getPrefix().get(), from)
                : Stream.empty();
    }

    /** The sources whose columns a relation has under their own names. One that renames or unites them is left to {@link WholeRows}. */
    private static Stream<Node> sourcesOf(Node relation) {
        return switch (relation) {
            case Query query -> sourcesOf(query.getQueryBody());
            case QuerySpecification select -> DeducedSources.underStars(select).flatMap(LostColumns::sourcesOf);
            case TableSubquery subquery -> sourcesOf(subquery.getQuery());
            case Lateral lateral -> sourcesOf(lateral.getQuery());
            case SampledRelation sample -> sourcesOf(sample.getRelation());
            case AliasedRelation aliased -> sourcesOf(aliased.getRelation());
            case Join join -> Stream.concat(sourcesOf(join.getLeft()), sourcesOf(join.getRight()));
            case PatternRecognitionRelation match when WholeRows.keepsColumns(match) -> sourcesOf(match.getInput());
            default -> Stream.of(relation);
        };
    }
}

package dev.weft.sql.models.input;

import static dev.weft.sql.models.input.SourceStatements.quoted;

import dev.weft.sql.models.input.cells.SideFunctions;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.fit.ColumnRoles;
import dev.weft.training.input.order.IdRange;
import dev.weft.training.source.FrozenQuery;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Finds the common values of a source's categories, and the common terms of its bags. */
final class SourceVocabulary {
    private static final int VOCABULARY_CHARACTERS_MAX = 8_000_000;

    private final SourceQueries queries;

    SourceVocabulary(SourceQueries queries) {
        this.queries = queries;
    }

    Map<String, Long> commonValues(
            FrozenQuery source,
            ColumnRoles roles,
            Optional<Holdout> holdout,
            Optional<IdRange> sample,
            SourceColumn column,
            int limit) {
        String rows = SealedSourceFunction.around(
                source.query().sql(),
                roles.columns().stream().map(SourceColumn::name).toList());
        String value = "source." + quoted(column.name());
        String terms = column.kind() != SourceColumn.Kind.BAG
                ? "ARRAY[" + value + "]"
                : column.type().startsWith("map") ? "map_keys(" + value + ")" : value;
        // The encoder sees a CHAR without its padding.
        String text = column.type().matches("(\\w+\\()?char\\(.*")
                ? "rtrim(CAST(bag.term AS varchar))"
                : "CAST(bag.term AS varchar)";
        String labelled = roles.label() < 0 ? "true" : isKnown(roles.columns().get(roles.label()));
        String trained = holdout.filter(_ -> roles.id() >= 0)
                .map(split -> isTrainedOn(roles.columns().get(roles.id()), split))
                .orElse("true");
        String sampled = sample.map(ids -> isSampled(roles.columns().get(roles.id()), ids))
                .orElse("true");
        // Values beyond the limit on characters come back as NULL, so that they never reach this node's heap.
        Map<String, Long> counts = counts(
                source, """
                SELECT IF(sum(length(term)) OVER (ORDER BY uses DESC, term) <= %d, term), uses FROM (
                SELECT %s AS term, count(*) AS uses FROM (
                %s
                ) AS source CROSS JOIN UNNEST(%s) AS bag(term)
                WHERE bag.term IS NOT NULL AND %s AND %s AND %s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT %d)
                """.formatted(VOCABULARY_CHARACTERS_MAX, text, rows, terms, labelled, trained, sampled, limit));
        if (counts.containsKey(null)) {
            throw new EncodingException(
                    "The common values of column '%s' have over %d characters in all; name it in embed, or leave it out"
                            .formatted(column.name(), VOCABULARY_CHARACTERS_MAX));
        }
        return counts;
    }

    private static String isTrainedOn(SourceColumn id, Holdout holdout) {
        String value = "source." + quoted(id.name());
        String hash = SideFunctions.hashSql(value, id.name(), holdout.types().getOrDefault(id.name(), id.type()));
        return "(%s IS NULL OR NOT %s)".formatted(value, SideFunctions.isHeldOutSql(hash, holdout));
    }

    /** The optimizer carries this to every table whose key is the id. */
    private static String isSampled(SourceColumn id, IdRange ids) {
        String hash = SideFunctions.hashSql("source." + quoted(id.name()), id.name(), id.type());
        return SideFunctions.isHeldOutSql(hash, ids.sampleAsSplit());
    }

    private static String isKnown(SourceColumn label) {
        return (label.type().matches("real|double") ? "is_finite(source.%s)" : "source.%s IS NOT NULL")
                .formatted(quoted(label.name()));
    }

    private Map<String, Long> counts(FrozenQuery source, String sql) {
        return queries.rows(source, sql).stream()
                .collect(Collectors.toMap(row -> (String) row.get(0), row -> (Long) row.get(1), Long::sum));
    }
}

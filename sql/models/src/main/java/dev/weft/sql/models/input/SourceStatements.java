package dev.weft.sql.models.input;

import dev.weft.cluster.base.Json;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.spi.query.QuerySettings;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;

/** Puts a model's SQL in the settings that it was written in, so that it means the same in training and in scoring. */
public final class SourceStatements {
    private SourceStatements() {}

    public static QuerySettings settings(SourceQuery query, Instant start) {
        return new QuerySettings(
                query.user(), query.catalog(), query.schema(), start, query.timeZone(), query.language());
    }

    public static InternalQuery of(SourceQuery query, Instant start) {
        return InternalQuery.of(query.sql(), settings(query, start));
    }

    /** Some SQL over a source's tables as they were frozen, and at its recorded time. */
    public static InternalQuery of(FrozenQuery source, String sql) {
        return of(source.query().withSql(sql), Instant.ofEpochMilli(source.timeMillis()))
                .reading(Json.read(source.snapshot(), FrozenTables.class));
    }

    public static String quoted(List<String> names) {
        return names.stream().map(SourceStatements::quoted).collect(Collectors.joining(", "));
    }

    public static String quoted(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}

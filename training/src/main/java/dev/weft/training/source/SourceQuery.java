package dev.weft.training.source;

import java.util.Objects;

/**
 * The query of a model's {@code AS} clause.
 *
 * @param schema with {@code catalog}, where its unqualified names are looked up
 * @param user whose rights it runs with
 * @param timeZone with {@code language}, that of the client that wrote it. A model that is older than these has UTC and
 *     American English
 */
public record SourceQuery(String sql, String catalog, String schema, String user, String timeZone, String language) {
    public SourceQuery {
        timeZone = Objects.requireNonNullElse(timeZone, "UTC");
        language = Objects.requireNonNullElse(language, "en-US");
    }

    public SourceQuery(String sql, String catalog, String schema, String user) {
        this(sql, catalog, schema, user, null, null);
    }

    public SourceQuery withSql(String other) {
        return new SourceQuery(other, catalog, schema, user, timeZone, language);
    }

    public SourceQuery runAs(String other) {
        return new SourceQuery(sql, catalog, schema, other, timeZone, language);
    }
}

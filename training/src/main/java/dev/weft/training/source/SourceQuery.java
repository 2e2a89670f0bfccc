package dev.weft.training.source;

/**
 * The query of a model's {@code AS} clause.
 *
 * @param schema with {@code catalog}, where its unqualified names are looked up
 * @param user whose rights it runs with
 */
public record SourceQuery(String sql, String catalog, String schema, String user) {
    public SourceQuery withSql(String other) {
        return new SourceQuery(other, catalog, schema, user);
    }
}

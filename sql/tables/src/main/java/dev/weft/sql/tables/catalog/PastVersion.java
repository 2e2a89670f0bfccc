package dev.weft.sql.tables.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Entry;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * A version that is no longer a table's current one.
 *
 * @param replacedIn a revision of the catalog by which it had been replaced, from which its age counts
 */
public record PastVersion(TableVersion version, Instant replacedAt, long replacedIn) {
    /**
     * Its record in the catalog.
     *
     * @param definition absent if it is that of the next version
     * @param replacedAt if absent, it is when the next version was committed
     */
    @JsonInclude(JsonInclude.Include.NON_ABSENT)
    record Stored(
            long number,
            Instant committedAt,
            TableOperation operation,
            Optional<TableDefinition> definition,
            List<Subtree> roots,
            Optional<Instant> replacedAt) {
        static Stored of(TableVersion version, Instant replacedAt, boolean withDefinition) {
            return new Stored(
                    version.number(),
                    version.committedAt(),
                    version.operation(),
                    withDefinition ? Optional.of(version.definition()) : Optional.empty(),
                    version.roots(),
                    Optional.of(replacedAt));
        }

        PastVersion before(TableVersion next, long revision) {
            return new PastVersion(
                    new TableVersion(number, committedAt, operation, definition.orElse(next.definition()), roots),
                    replacedAt.orElse(next.committedAt()),
                    revision);
        }
    }

    public long number() {
        return version.number();
    }

    /** A record of it that can be read without any other. */
    public Entry standingAlone(Relation.Table table) {
        return new Entry(
                Tables.historyKey(table, number()),
                Json.write(Stored.of(version, replacedAt, true)),
                0,
                version.rootNames());
    }
}

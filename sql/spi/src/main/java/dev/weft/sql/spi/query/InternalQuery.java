package dev.weft.sql.spi.query;

import dev.weft.cluster.catalog.Snapshot;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A statement for {@link InternalQueries}, and everything else that its answer depends on.
 *
 * @param frozen tables and views that are read as they were, whatever has happened to them since
 * @param rechecked the keys of those frozen ones to which the user needs a right all the same, though the owners of other users' views do not
 * @param snapshot where all other names are looked up, instead of in a fresh snapshot; the caller keeps it pinned
 * @param properties Trino's session properties
 */
public record InternalQuery(
        String sql,
        QuerySettings settings,
        FrozenTables frozen,
        Set<String> rechecked,
        Optional<Snapshot> snapshot,
        Map<String, String> properties,
        Optional<FileShare> share,
        Optional<Staging> staging) {
    /** The session property under which a query gives the same rows every time, or is refused. */
    public static final String REPEATABLE = "repeatable_results";

    /** The session property that limits how many nodes share a join or an aggregation. Without it, the system's own queries may use all. */
    public static final String JOINING_NODES = "max_hash_partition_count";

    /** An exchange between more nodes than this repays its cost only on very large tables. */
    public static final int JOINING_NODES_USUAL = 64;

    public InternalQuery {
        properties = Map.copyOf(properties);
    }

    public static InternalQuery of(String sql, QuerySettings settings) {
        return new InternalQuery(
                sql,
                settings,
                FrozenTables.NONE,
                Set.of(),
                Optional.empty(),
                Map.of(),
                Optional.empty(),
                Optional.empty());
    }

    /** A statement that does not depend on its settings. */
    public static InternalQuery of(String sql, String user) {
        return of(sql, new QuerySettings(user, "weft", "main", Instant.now(), "UTC", "en-US"));
    }

    public String user() {
        return settings.user();
    }

    /** Whether it runs a text that a model's owner has written, and its errors are for that user. */
    public boolean isOfAModel() {
        return properties.containsKey(REPEATABLE);
    }

    /** Whether a reader needs a right to something frozen all the same. */
    public boolean rechecks(String reader, String key) {
        return rechecked.contains(key) && user().equalsIgnoreCase(reader);
    }

    public InternalQuery reading(FrozenTables frozen) {
        return new InternalQuery(sql, settings, frozen, rechecked, snapshot, properties, share, staging);
    }

    public InternalQuery rechecking(Set<String> rechecked) {
        return new InternalQuery(sql, settings, frozen, rechecked, snapshot, properties, share, staging);
    }

    public InternalQuery at(Snapshot snapshot) {
        return new InternalQuery(sql, settings, frozen, rechecked, Optional.of(snapshot), properties, share, staging);
    }

    public InternalQuery with(Map<String, String> properties) {
        return new InternalQuery(sql, settings, frozen, rechecked, snapshot, properties, share, staging);
    }

    public InternalQuery limitedTo(Optional<FileShare> share) {
        return new InternalQuery(sql, settings, frozen, rechecked, snapshot, properties, share, staging);
    }

    public InternalQuery cutBy(Optional<Staging> staging) {
        return new InternalQuery(sql, settings, frozen, rechecked, snapshot, properties, share, staging);
    }
}

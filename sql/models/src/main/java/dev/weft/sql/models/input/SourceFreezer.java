package dev.weft.sql.models.input;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.weft.cluster.base.DataFormat;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.tables.access.Readers;
import dev.weft.sql.tables.audit.InnerReads;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.training.input.FeedException;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Fixes all that a source's rows depend on, and refuses one that could give other rows on a second reading. */
final class SourceFreezer {
    /** The catalogs whose tables are generated, and so are the same every time. */
    private static final List<String> GENERATED_CATALOGS = List.of("tpch", "tpcds");

    private SourceFreezer() {}

    static FrozenQuery freeze(SourceQueries queries, SourceQuery query, Snapshot snapshot, Instant time) {
        // A table that is read as of some time is pinned under that time, which must be the one that is recorded.
        Instant now = time.truncatedTo(ChronoUnit.MILLIS);
        InternalQueries.Description description = queries.describe(query, snapshot, now);
        InnerReads.noteForCommand(
                description.uses().stream().map(use -> use.name().toString()).toList());
        FrozenTables frozen = description.frozen();
        for (InternalQueries.FunctionUse function : description.functions()) {
            if (!function.deterministic()) {
                throw new FeedException(
                        "A model's query cannot call %s(): training must be able to read the same rows again"
                                .formatted(function.name()));
            }
        }
        for (String table : description.tables()) {
            String catalog = table.substring(0, table.indexOf('.'));
            boolean held = frozen.versions()
                    .containsKey(catalog.equals("weft") ? table.substring(catalog.length() + 1) : table);
            if (!held && !GENERATED_CATALOGS.contains(catalog)) {
                throw new FeedException(
                        "A model's query cannot read %1$s, which has no snapshots; copy it into a table first, with CREATE TABLE %2$s AS SELECT * FROM %1$s"
                                .formatted(table, table.substring(table.lastIndexOf('.') + 1)));
            }
        }
        List<String> tables = frozen.versions().entrySet().stream()
                .map(table -> table.getKey() + "@" + table.getValue())
                .toList();
        Optional<FrozenQuery.Attached> attached = Optional.of(frozen.attached())
                .filter(pins -> !pins.isEmpty())
                .map(pins ->
                        new FrozenQuery.Attached(Json.write(new AttachedSource(pins, List.of())), Optional.empty()));
        FrozenTables abridged = AttachedSource.abridged(frozen);
        return new FrozenQuery(
                query,
                Json.write(abridged),
                frozen.roots(),
                tables,
                now.toEpochMilli(),
                DataFormat.CURRENT,
                attached,
                Readers.of(description, snapshot, query.user()),
                Optional.of(contentOf(abridged)));
    }

    private static String contentOf(FrozenTables tables) {
        Map<String, String> records = Maps.transformEntries(
                tables.records(),
                (key, json) -> Tables.isRelationKey(key)
                        ? Json.read(json, Relation.class).content()
                        : json);
        var bare = new FrozenTables(records, Map.of(), 0, List.of(), tables.attached(), tables.roles());
        return Hashing.sha256().hashUnencodedChars(Json.write(bare)).toString();
    }
}

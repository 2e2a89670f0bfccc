package dev.weft.sql.models.input;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.weft.cluster.base.Json;
import dev.weft.sql.spi.query.ClientSetting;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.store.Store;
import dev.weft.training.source.FrozenQuery;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What is known of a source that reads attached catalogs.
 *
 * @param pins by catalog, and then by what they pin
 * @param columns those of the model's own query. Scoring needs them, and must not depend on a store that may be down or emptied
 */
public record AttachedSource(Map<String, Map<String, String>> pins, List<QueryColumn> columns) {
    /** A column, its SQL type, and those of its author's settings that it depends on. */
    public record QueryColumn(String name, String type, Set<ClientSetting> settings) {}

    public static Optional<AttachedSource> of(FrozenQuery source, Store store) {
        return source.attached()
                .map(attached -> attached.file()
                        .map(file -> Json.unpack(store.readAll(file), AttachedSource.class))
                        .orElseGet(() -> Json.read(attached.text(), AttachedSource.class)));
    }

    /** The same tables with a digest in place of each pin, which is enough to tell whether two jobs read the same rows. */
    static FrozenTables abridged(FrozenTables tables) {
        Map<String, Map<String, String>> digests = Maps.transformValues(
                tables.attached(),
                pins -> Maps.transformValues(
                        pins, pin -> Hashing.sha256().hashUnencodedChars(pin).toString()));
        return new AttachedSource(digests, List.of()).pinning(tables);
    }

    FrozenTables pinning(FrozenTables tables) {
        return new FrozenTables(
                tables.records(), tables.versions(), tables.rows(), tables.roots(), pins, tables.roles());
    }
}

package dev.weft.sql.tables.connector.scope;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Json;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.manifest.Subtree;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.training.source.FrozenQuery;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A job goes on with the trend of its held-out losses only if its tables are the same. */
final class FrozenTablesTest {
    @Test
    void mergedFilesAreTheSameTablesButAnotherVersionOrTableIsNot() {
        FrozenQuery query = frozen("id", 7, 1);

        assertThat(query.hasSameTablesAs(frozen("id", 7, 2))).isTrue();
        assertThat(query.hasSameTablesAs(frozen("id", 8, 1))).isFalse();
        assertThat(query.hasSameTablesAs(frozen("other", 7, 1))).isFalse();
    }

    private static FrozenQuery frozen(String id, long version, int manifest) {
        var root = new Subtree(new FileRef(new FileId(1, manifest), 1, 100, 0, true), manifest, 10, 1000L * manifest);
        var definition = new TableDefinition(List.of(), List.of(), List.of(), 1, Optional.empty());
        var table = new Relation.Table(
                id,
                1,
                0,
                10,
                new TableVersion(version, Instant.EPOCH, TableOperation.INSERT, definition, List.of(root)));
        var tables = new FrozenTables(
                Map.of("table/main/t", Json.write(table)),
                Map.of(),
                10,
                List.of(root.ref().toString()));
        return new FrozenQuery(null, Json.write(tables), tables.roots(), List.of(), 0);
    }
}

package dev.weft.sql.tables.connector.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.connector.handle.ScanHandle;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.predicate.TupleDomain;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

final class FileSplitSourceTest {
    /** The engine lists the splits without the keys once this wait is over, and never tells of them. */
    @Test
    void theTargetOfAChangeWaitsForTheKeysOfASourceThatTakesAllNight() {
        var definition = new TableDefinition(List.of(), List.of(), List.of(), 1, Optional.empty());
        var version = new TableVersion(1, Instant.EPOCH, TableOperation.CREATE, definition, List.of());
        var target = new ScanHandle(
                new SchemaTableName("main", "t"),
                OptionalLong.empty(),
                Optional.empty(),
                TupleDomain.all(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                true);

        try (var splits = new FileSplitSource(
                target,
                version,
                Optional.empty(),
                new ManifestTree(null, 0),
                _ -> List.of(),
                null,
                null,
                _ -> {},
                Runnable::run)) {
            assertThat(Duration.ofMillis(splits.getRequestedDynamicFilterWaitTimeoutMillis()))
                    .isGreaterThan(Duration.ofHours(12));
        }
    }
}

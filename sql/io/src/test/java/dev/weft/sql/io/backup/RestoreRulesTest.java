package dev.weft.sql.io.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.testkit.MemoryCatalog;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RestoreRulesTest {
    private final Catalog catalog = new MemoryCatalog();
    private final BackupListing listing = new BackupListing(
            "old",
            7,
            Instant.EPOCH,
            IntStream.range(0, 3000)
                    .mapToObj(n ->
                            new Put((n % 2 == 0 ? "model/" : "version/") + n, Json.write("\"".repeat(200)), List.of()))
                    .toList(),
            Map.of());

    @Test
    void aRestoreThatBrokeOffIsFinishedOnlyByTheSameBackup() {
        List<List<Put>> batches = RestoreRules.batches(listing);
        assertThat(batches).hasSizeGreaterThan(2);
        for (List<Put> batch : batches.subList(0, batches.size() - 1)) {
            install(listing.origin(), batch, false);
            if (!catalog.snapshot().scan("model/").isEmpty()) {
                assertThat(catalog.snapshot().scan("version/")).hasSize(1500);
            }
        }
        assertThatThrownBy(() -> install("other@7", List.of(), true))
                .hasMessageContaining("no schemas, tables or models");

        batches.forEach(batch -> install(listing.origin(), batch, batch == batches.getLast()));
        assertThat(Set.copyOf(BackupListing.of("new", catalog.snapshot(), Instant.EPOCH)
                        .records()))
                .isEqualTo(Set.copyOf(listing.records()));
        assertThatThrownBy(() -> install(listing.origin(), List.of(), true))
                .hasMessageContaining("no schemas, tables or models");
    }

    private void install(String origin, List<Put> batch, boolean last) {
        catalog.update(snapshot -> {
            Transaction transaction =
                    RestoreRules.install(snapshot, origin, batch, last).build();
            assertThat(Json.toBytes(transaction).length).isLessThan(1 << 20);
            return transaction;
        });
    }
}

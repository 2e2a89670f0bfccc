package dev.weft.sql.tables.attached;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.testkit.MemoryCatalog;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TablePointersTest {
    private static final TablePointer FIRST = TablePointer.live("table", 1, "first", "");
    private static final TablePointer DROPPED = FIRST.in(TablePointer.State.DROPPED);

    private final Catalog catalog = new MemoryCatalog();
    private final TablePointers pointers = new TablePointers(catalog, "own", _ -> {});
    private final TablePointers.Slot slot = pointers.at("iceberg", "s3://lake/t");

    @Test
    void aPointerOfFormat3IsAboutEveryAddress() {
        TablePointer stored = Json.read(
                "{\"format\":1,\"table\":\"t\",\"version\":2,\"commit\":\"c\",\"state\":\"LIVE\"}".getBytes(UTF_8),
                TablePointer.class);

        assertThat(stored.isAbout("mirror:9000")).isTrue();
        assertThat(FIRST.isAbout("mirror:9000")).isFalse();
    }

    @Test
    void oneOfManyWritersMovesAPointer() {
        slot.move(Optional.empty(), FIRST);

        List<TablePointer> winners = IntStream.range(0, 16)
                .parallel()
                .mapToObj(writer -> TablePointer.live("table", 2, "of " + writer, ""))
                .filter(next -> slot.move(Optional.of(FIRST), next))
                .toList();

        assertThat(winners).containsExactly(slot.read().orElseThrow());
    }

    @Test
    void onlyTheLastCommitCanBeTakenBack() {
        var second = TablePointer.live("table", 2, "second", "");
        slot.move(Optional.empty(), FIRST);
        slot.move(Optional.of(FIRST), second);

        slot.revert(FIRST, Optional.empty());
        assertThat(slot.read()).contains(second);
        slot.revert(second, Optional.of(FIRST));
        assertThat(slot.read()).contains(FIRST);
    }

    @Test
    void theOldestDropIsForgottenOnceThereAreTooMany() {
        TablePointers.Slot living = pointers.at("iceberg", "s3://lake/living");
        living.move(Optional.empty(), FIRST);
        slot.move(Optional.empty(), DROPPED);
        catalog.update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot);
            IntStream.range(2, TablePointers.DROPPED_MAX)
                    .forEach(table -> change.put("lake/pointer/" + table, DROPPED));
            return change.build();
        });

        pointers.at("iceberg", "s3://lake/last").move(Optional.empty(), DROPPED);
        assertThat(slot.read()).isPresent();
        pointers.at("iceberg", "s3://lake/beyond").move(Optional.empty(), DROPPED);
        assertThat(slot.read()).isEmpty();
        assertThat(living.read()).isPresent();
    }

    @Test
    void aClusterThatIsRestoredFromARestoredOneHasTheFirstOnesFamily() {
        assertThat(pointers.family()).isEqualTo("own");

        for (Put record : TablePointers.restored(TablePointers.restored(List.of(), "first"), "second")) {
            catalog.update(snapshot -> Transaction.on(snapshot)
                    .put(record.key(), Json.read(record.json(), String.class))
                    .build());
        }

        assertThat(pointers.family()).isEqualTo("first", "");
    }
}

package dev.weft.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Three workers run on while two gateways lose their disks and the catalog is recovered from the third, which is behind.
 */
final class RecoveryTest extends RecoverableCluster {
    private Lease survivingLease;
    private FileRef freedByLostChange;
    private FileRef inLostGroup;
    private Transaction fromLostHistory;

    @BeforeAll
    void loseChangesThatTheWorkersHaveSeen() throws IOException {
        try (OpenLease open = store().openLease("known to all")) {
            freedByLostChange = write(open.lease());
            commit(open.lease(), "freed", freedByLostChange);
        }
        survivingLease = store().openLease("begun before the loss").lease();
        await("the third gateway", () -> node(2).cluster().catalog().snapshot().revision() >= survivingLease.number());
        stop(2);

        for (int change = 0; change < 100; change++) {
            await(
                    "a commit",
                    () -> catalog()
                            .commit(Transaction.on(catalog().snapshot())
                                    .put("lost", "yes")
                                    .build())
                            .committed());
        }
        catalog().update(snapshot -> Transaction.on(snapshot).delete("freed").build());
        collectNewGarbage();
        inLostGroup = write(survivingLease);
        fromLostHistory = Transaction.on(catalog().snapshot()).put("late", 1).build();

        recoverFromTheThirdGateway();
        await("a read", () -> node(0).cluster().catalog().snapshot().get("lost").isEmpty());
    }

    @Test
    void whatTheWorkersWriteAfterwardsIsKept() {
        FileRef kept;
        FileRef garbage;
        try (OpenLease open = store().openLease("afterwards")) {
            kept = write(open.lease());
            garbage = write(open.lease());
            commit(open.lease(), "kept", kept);
        }
        assertThat(node(0).store().readAll(kept)).isEqualTo(BYTES);

        await("a collection", () -> {
            IntStream.range(0, 3).forEach(this::maintain);
            return store().locate(List.of(garbage))
                    .getOrDefault(garbage, List.of())
                    .isEmpty();
        });
        assertThat(store().locate(List.of(kept)).get(kept)).hasSize(3);
        assertThat(node(0).store().readAll(kept)).isEqualTo(BYTES);
    }

    @Test
    void theFilesThatTheSurvivorNamesAreStillThere() {
        assertThat(catalog().snapshot().get("freed")).isPresent();
        assertThat(node(0).store().readAll(freedByLostChange)).isEqualTo(BYTES);
    }

    @Test
    void aWriteThatWasUnderWayIsRefused() {
        assertThat(catalog().snapshot().get(survivingLease.key())).isPresent();
        assertThatThrownBy(() -> commit(survivingLease, "doomed", inLostGroup))
                .hasMessageStartingWith("Nothing was committed");
    }

    @Test
    void aTransactionMadeFromTheLostHistoryIsRefused() {
        assertThatThrownBy(() -> catalog().commit(fromLostHistory)).isInstanceOf(CatalogUnavailable.class);
        assertThat(catalog().snapshot().get("late")).isEmpty();
    }

    @Test
    void aWorkerReadsWhatTheGatewaysHold() {
        assertThat(catalog().snapshot().get("lost")).isEmpty();
    }

    @Test
    void noRevisionIsUsedTwice() {
        assertThat(node(0).cluster().catalog().snapshot().revision()).isGreaterThan(fromLostHistory.baseRevision());
    }
}

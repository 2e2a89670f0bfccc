package dev.weft.cluster.raft.replica;

import static com.google.common.base.Preconditions.checkState;
import static dev.weft.cluster.raft.replica.MemoryGateways.THREADS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.RemoteCatalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.raft.panel.WitnessSeat;
import dev.weft.cluster.rpc.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Three gateways with a change under way, whose three witnesses take long to record it. */
@Execution(ExecutionMode.CONCURRENT)
final class SlowWitnessesTest {
    private final CompletableFuture<Boolean> shown = new CompletableFuture<>();
    private final CompletableFuture<Boolean> synced = new CompletableFuture<>();
    private final List<Catalog> catalogs = new ArrayList<>();
    private MemoryGateways gateways;
    private CompletableFuture<Void> change;

    @BeforeEach
    void start(@TempDir Path root) throws IOException {
        gateways = new MemoryGateways(root, 3);
        catalogs.addAll(gateways.catalogs);
        gateways.beforeCall = (_, endpoint) -> {
            if (endpoint.equals(WitnessSeat.RECORD.name())) {
                shown.complete(true);
                synced.join();
            }
        };
        Catalog first = catalogs.getFirst();
        change = CompletableFuture.runAsync(
                () -> first.commit(
                        Transaction.on(first.latest()).put("key", "new").build()),
                THREADS);
        shown.join();
    }

    @AfterEach
    void stop() throws IOException {
        synced.complete(true);
        gateways.close();
    }

    @Test
    void readsOutwaitTheirDisksOnEveryNode() {
        catalogs.add(
                new RemoteCatalog(gateways.node(new Address("reader", 1)), () -> gateways.addresses, 0, Runnable::run));
        // The second read of each waits for the first one's round.
        List<CompletableFuture<Optional<String>>> reads = Stream.concat(catalogs.stream(), catalogs.stream())
                .map(catalog -> CompletableFuture.supplyAsync(
                        () -> catalog.snapshot("key").get("key", String.class), THREADS))
                .toList();
        var _ = synced.completeOnTimeout(true, 12, SECONDS);

        assertThat(reads).allSatisfy(read -> assertThat(read.join()).isPresent());
        change.join();
        assertThat(catalogs.getLast().snapshot("key").get("key", String.class)).contains("new");
    }

    @Test
    void witnessesThatAnswerNothingAreNotTakenForSlow() {
        gateways.beforeCall = (callee, _) -> checkState(gateways.addresses.contains(callee));

        assertThatThrownBy(catalogs.getFirst()::snapshot)
                .isInstanceOf(CatalogUnavailable.class)
                .hasMessageNotContaining("slow");
        assertThat(catalogs).noneMatch(Catalog::awaitsSlowWitnesses);
    }
}

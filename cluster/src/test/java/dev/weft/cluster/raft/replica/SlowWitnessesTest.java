package dev.weft.cluster.raft.replica;

import static dev.weft.cluster.TestCluster.await;
import static dev.weft.cluster.TestCluster.succeeds;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogService;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.RemoteCatalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.RaftCatalog;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.panel.WitnessSeat;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Dispatcher;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcFrame;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.cluster.rpc.Unreachable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Three gateways with a change under way, whose three witnesses take long to record it. Calls are passed in memory. */
@Execution(ExecutionMode.CONCURRENT)
final class SlowWitnessesTest {
    private static final Executor THREADS = Thread::startVirtualThread;

    private final Map<Address, Dispatcher> nodes = new ConcurrentHashMap<>();
    private final List<Catalog> catalogs = new ArrayList<>();
    private final Closer parts = Closer.create();
    private final CompletableFuture<Boolean> shown = new CompletableFuture<>();
    private volatile CompletableFuture<Boolean> synced = CompletableFuture.completedFuture(true);
    private final List<Address> gateways =
            Stream.of("g0", "g1", "g2").map(name -> new Address(name, 1)).toList();
    private final List<Member> workers = Stream.of("w0", "w1", "w2")
            .map(name -> new Member(name, new Address(name, 1), name, "", false, true, 1, 1, Member.State.ACTIVE))
            .toList();
    private CompletableFuture<Void> change;

    @BeforeEach
    void start(@TempDir Path root) throws IOException {
        for (Member worker : workers) {
            Path file = Files.createDirectory(root.resolve(worker.id())).resolve("witnessed");
            new WitnessSeat(file, () -> "", worker.id(), () -> EntryId.NONE).serve(new Node(worker.address()));
        }
        for (Address address : gateways) {
            var rpc = new Node(address);
            Path folder = root.resolve(address.host()).resolve("raft");
            var catalog =
                    new RaftCatalog(folder, address, gateways, () -> "", Optional::empty, rpc, rpc, Runnable::run);
            new CatalogService(catalog, rpc);
            parts.register(catalog::close);
            parts.register(catalog.keepWitnesses(() -> workers, _ -> true)::close);
            catalogs.add(catalog);
        }
        Catalog first = catalogs.getFirst();
        await(
                "the panel",
                () -> first.latest()
                                .get(Panel.KEY, Panel.class)
                                .orElse(Panel.NONE)
                                .seats()
                                .size()
                        == 3);
        await(
                "a commit",
                () -> succeeds(() -> first.update(
                        now -> Transaction.on(now).put("key", "old").build())));
        synced = new CompletableFuture<>();
        change = CompletableFuture.runAsync(
                () -> first.commit(
                        Transaction.on(first.latest()).put("key", "new").build()),
                THREADS);
        shown.join();
    }

    @AfterEach
    void stop() throws IOException {
        synced.complete(true);
        parts.close();
    }

    @Test
    void readsOutwaitTheirDisksOnEveryNode() {
        catalogs.add(new RemoteCatalog(new Node(new Address("reader", 1)), () -> gateways, 0, Runnable::run));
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
        workers.forEach(worker -> nodes.remove(worker.address()));

        assertThatThrownBy(catalogs.getFirst()::snapshot)
                .isInstanceOf(CatalogUnavailable.class)
                .hasMessageNotContaining("slow");
        assertThat(catalogs).noneMatch(Catalog::awaitsSlowWitnesses);
    }

    private final class Node implements Rpc {
        private final Dispatcher dispatcher = new Dispatcher();

        Node(Address address) {
            nodes.put(address, dispatcher);
        }

        @Override
        public <Q, R> void handleWithBytes(Endpoint<Q, R> endpoint, Handler<RpcMessage<Q>, RpcMessage<R>> handler) {
            dispatcher.register(endpoint, handler);
        }

        @Override
        public <Q, R> RpcMessage<R> exchange(
                Peer peer, Endpoint<Q, R> endpoint, RpcMessage<Q> request, Duration timeout) {
            RpcFrame response;
            try {
                response = CompletableFuture.supplyAsync(
                                () -> answer(peer, Dispatcher.request(endpoint, request)), THREADS)
                        .orTimeout(timeout.toNanos(), NANOSECONDS)
                        .join();
            } catch (CompletionException e) {
                throw new Unreachable(peer, "no answer", e);
            }
            return Dispatcher.result(peer, endpoint, response);
        }

        private RpcFrame answer(Peer peer, RpcFrame request) {
            if (request.name().equals(WitnessSeat.RECORD.name()) && !synced.isDone()) {
                shown.complete(true);
                synced.join();
            }
            return Optional.ofNullable(nodes.get(peer.address())).orElseThrow().answer(request);
        }
    }
}

package dev.weft.cluster.raft.replica;

import static dev.weft.cluster.TestCluster.await;
import static dev.weft.cluster.TestCluster.succeeds;

import com.google.common.io.Closer;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogService;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.RaftCatalog;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.panel.WitnessSeat;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Rpc;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three gateways whose workers are all witnesses, and which have made one change. Calls are passed in memory. */
final class MemoryGateways implements Closeable {
    static final Executor THREADS = Thread::startVirtualThread;

    final List<Address> addresses =
            Stream.of("g0", "g1", "g2").map(name -> new Address(name, 1)).toList();
    final List<RaftCatalog> catalogs = new ArrayList<>();
    final List<Member> workers;

    /** The workers that the leader takes for alive. */
    volatile List<Member> alive;

    /** Gets the callee and the endpoint's name. It may wait, or throw to leave the call unanswered. */
    volatile BiConsumer<Address, String> beforeCall = (_, _) -> {};

    private final MemoryCalls calls = new MemoryCalls((callee, endpoint) -> beforeCall.accept(callee, endpoint));
    private final Closer parts = Closer.create();

    MemoryGateways(Path root, int workerCount) throws IOException {
        workers = IntStream.range(0, workerCount)
                .mapToObj(number -> "w" + number)
                .map(name -> new Member(name, new Address(name, 1), name, "", false, true, 1, 1, Member.State.ACTIVE))
                .toList();
        alive = workers;
        for (Member worker : workers) {
            Path file = Files.createDirectory(root.resolve(worker.id())).resolve("witnessed");
            new WitnessSeat(file, () -> "", worker.id(), () -> EntryId.NONE).serve(node(worker.address()));
        }
        for (Address address : addresses) {
            Rpc rpc = node(address);
            Path folder = root.resolve(address.host()).resolve("raft");
            var catalog =
                    new RaftCatalog(folder, address, addresses, () -> "", Optional::empty, rpc, rpc, Runnable::run);
            new CatalogService(catalog, rpc);
            parts.register(catalog::close);
            parts.register(catalog.keepWitnesses(() -> alive, _ -> true)::close);
            catalogs.add(catalog);
        }
        workers.forEach(worker -> put(Member.key(worker.id()), worker));
        await("the panel", () -> panel().seats().size() == workerCount);
        put("key", "old");
    }

    Panel panel() {
        return catalogs.getFirst().latest().get(Panel.KEY, Panel.class).orElse(Panel.NONE);
    }

    void put(String key, Object value) {
        Catalog first = catalogs.getFirst();
        await(
                "a commit",
                () -> succeeds(() ->
                        first.update(now -> Transaction.on(now).put(key, value).build())));
    }

    Rpc node(Address address) {
        return calls.node(address);
    }

    @Override
    public void close() throws IOException {
        parts.close();
    }
}

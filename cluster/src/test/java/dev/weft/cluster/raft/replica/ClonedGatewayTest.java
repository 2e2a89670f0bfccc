package dev.weft.cluster.raft.replica;

import static dev.weft.cluster.TestCluster.await;
import static dev.weft.cluster.TestCluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.TestCluster;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.Catalog;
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
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two processes answer to one address, which sockets on one machine cannot show: here calls are passed in memory. */
@Execution(ExecutionMode.CONCURRENT)
final class ClonedGatewayTest {
    private static final Member WORKER =
            new Member("w", new Address("w", 1), "w", "", false, true, 1, 1, Member.State.ACTIVE);

    private final Worker worker = new Worker();
    private final List<Registration> keepers = new ArrayList<>();
    private volatile List<Gateway> reachingTheWorker = List.of();
    private volatile boolean workerIsShownEntries = true;
    private final List<Gateway> started = new CopyOnWriteArrayList<>();
    private List<Address> addresses;

    /** A call reaches whoever has the address on the caller's side. */
    private volatile List<List<Gateway>> sides = List.of();

    @TempDir
    Path root;

    @AfterEach
    void stop() {
        keepers.forEach(Registration::close);
        started.forEach(gateway -> gateway.catalog.close());
    }

    /** The original is frozen while its clone starts. Then each is with half of the others, and so with a majority. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aGatewayAndItsCloneCannotBothMakeAMajority(int count) {
        List<Gateway> others = new ArrayList<>(start(count));
        Gateway original = others.removeLast();
        Gateway clone = new Gateway(original.address);
        sides = List.of(with(others, clone));
        put(clone, "old");

        List<Gateway> withOriginal = with(others.subList(0, count / 2), original);
        List<Gateway> withClone = with(others.subList(count / 2, count - 1), clone);
        sides = List.of(withOriginal, withClone);
        put(clone, "new");

        assertThat(IntStream.range(0, 2).mapToObj(_ -> tryToRead(withOriginal.getFirst().catalog)))
                .containsOnly(Optional.empty());

        sides = List.of(with(others, original));
        await("the original to catch up", () -> succeeds(original.catalog::snapshot));
        assertThat(original.catalog.latest().get("key", String.class)).contains("new");
    }

    /** The absent gateway has never heard of the clone, and the single witness's silence does not hold the other two up. */
    @Test
    void aSingleWitnessThatVouchedForACloneHelpsTheOriginalNoMore() throws IOException {
        List<Gateway> all = start(3);
        Gateway original = all.get(0);
        Gateway voucher = all.get(1);
        Gateway absent = all.get(2);
        new WitnessSeat(root.resolve("witnessed"), () -> "", WORKER.id(), () -> EntryId.NONE).serve(worker);
        reachingTheWorker = started;
        all.forEach(gateway -> keepers.add(gateway.catalog.keepWitnesses(() -> List.of(WORKER), _ -> true)));
        awaitPanel(all, Set.of());
        sides = List.of(List.of(original, voucher));
        awaitPanel(sides.getFirst(), Set.of(original.address, voucher.address));
        keepers.forEach(Registration::close);
        put(voucher, "old");
        sides = List.of();
        await("the lead to end", () -> !original.catalog.isLeader());
        TestCluster.copy(root.resolve("process-0"), root.resolve("process-3"));
        Gateway clone = new Gateway(original.address);
        workerIsShownEntries = false;
        sides = List.of(List.of(clone, voucher));
        put(clone, "new");

        reachingTheWorker = List.of(original, absent);
        workerIsShownEntries = true;
        sides = List.of(List.of(clone, voucher), List.of(original, absent));
        assertThat(IntStream.range(0, 2).mapToObj(_ -> tryToRead(absent.catalog)))
                .containsOnly(Optional.empty());
    }

    private static void awaitPanel(List<Gateway> gateways, Set<Address> core) {
        await(
                "the panel",
                () -> gateways.stream()
                        .map(one ->
                                one.catalog.latest().get(Panel.KEY, Panel.class).orElse(Panel.NONE))
                        .allMatch(panel ->
                                panel.seats().size() == 1 && panel.core().equals(core)));
    }

    private List<Gateway> start(int count) {
        addresses = IntStream.range(0, count)
                .mapToObj(number -> new Address("g" + number, 1))
                .toList();
        List<Gateway> all = addresses.stream().map(Gateway::new).toList();
        sides = List.of(all);
        all.forEach(gateway -> put(gateway, "old"));
        return all;
    }

    private static List<Gateway> with(List<Gateway> some, Gateway another) {
        List<Gateway> all = new ArrayList<>(some);
        all.add(another);
        return all;
    }

    private static void put(Gateway gateway, String value) {
        await(
                "a commit",
                () -> succeeds(() -> gateway.catalog.update(
                        snapshot -> Transaction.on(snapshot).put("key", value).build())));
    }

    private static Optional<String> tryToRead(Catalog catalog) {
        return succeeds(catalog::snapshot) ? catalog.latest().get("key", String.class) : Optional.empty();
    }

    private final class Gateway implements Rpc {
        private final Address address;
        private final Dispatcher dispatcher = new Dispatcher();
        private final RaftCatalog catalog;

        Gateway(Address address) {
            this.address = address;
            Path directory = root.resolve("process-" + started.size()).resolve("raft");
            catalog = new RaftCatalog(
                    directory, address, addresses, () -> "", Optional::empty, this, this, Runnable::run);
            started.add(this);
        }

        @Override
        public <Q, R> void handleWithBytes(Endpoint<Q, R> endpoint, Handler<RpcMessage<Q>, RpcMessage<R>> handler) {
            dispatcher.register(endpoint, handler);
        }

        @Override
        public <Q, R> RpcMessage<R> exchange(
                Peer peer, Endpoint<Q, R> endpoint, RpcMessage<Q> request, Duration timeout) {
            if (peer.address().equals(WORKER.address())
                    && (workerIsShownEntries || !endpoint.equals(WitnessSeat.RECORD))
                    && reachingTheWorker.contains(this)) {
                return worker.exchange(peer, endpoint, request, timeout);
            }
            Gateway callee = sides.stream()
                    .filter(side -> side.contains(this))
                    .flatMap(List::stream)
                    .filter(other -> other.address.equals(peer.address()))
                    .findAny()
                    .orElseThrow(() -> new Unreachable(peer, "the network is cut", null));
            RpcFrame response = callee.dispatcher.answer(Dispatcher.request(endpoint, request));
            return Dispatcher.result(peer, endpoint, response);
        }
    }

    private static final class Worker implements Rpc {
        private final Dispatcher dispatcher = new Dispatcher();

        @Override
        public <Q, R> void handleWithBytes(Endpoint<Q, R> endpoint, Handler<RpcMessage<Q>, RpcMessage<R>> handler) {
            dispatcher.register(endpoint, handler);
        }

        @Override
        public <Q, R> RpcMessage<R> exchange(
                Peer peer, Endpoint<Q, R> endpoint, RpcMessage<Q> request, Duration timeout) {
            return Dispatcher.result(peer, endpoint, dispatcher.answer(Dispatcher.request(endpoint, request)));
        }
    }
}

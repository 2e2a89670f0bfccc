package dev.weft.cluster.raft.replica;

import static dev.weft.cluster.TestCluster.await;
import static dev.weft.cluster.TestCluster.succeeds;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.cluster.CatalogRecovery;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.catalog.CatalogRetries;
import dev.weft.cluster.catalog.CatalogService;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.RemoteCatalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.FailingDisk;
import dev.weft.cluster.raft.Leadership;
import dev.weft.cluster.raft.PanelKeeper;
import dev.weft.cluster.raft.RaftCatalog;
import dev.weft.cluster.raft.call.Incarnations;
import dev.weft.cluster.raft.call.QuorumCaller.Stamp;
import dev.weft.cluster.raft.call.Whereabouts;
import dev.weft.cluster.raft.folder.CatalogMachine;
import dev.weft.cluster.raft.folder.LogEntries;
import dev.weft.cluster.raft.jury.Hearing;
import dev.weft.cluster.raft.jury.Jury;
import dev.weft.cluster.raft.jury.Onlooker;
import dev.weft.cluster.raft.jury.Onlooker.Shown;
import dev.weft.cluster.raft.jury.Onlooker.Testimony;
import dev.weft.cluster.raft.jury.Timeline;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.log.Voters;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.panel.PanelCaller;
import dev.weft.cluster.raft.panel.WitnessSeat;
import dev.weft.cluster.raft.replica.RatisTransport.FromFollower;
import dev.weft.cluster.raft.replica.RatisTransport.FromLeader;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Dispatcher;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.cluster.rpc.Unreachable;
import dev.weft.knownbugs.KnownBug;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A process cannot be copied here. So a gateway is cut off, and stands still as its snapshot would, while the test says what
 * it would have gone on to say. Then it is connected again. Calls are passed in memory.
 */
@Execution(ExecutionMode.CONCURRENT)
final class ResumedGatewayTest {
    /** No cut keeps the test's own calls from a node. */
    private static final Address TEST = new Address("test", 1);

    private final Map<Address, Node> nodes = new ConcurrentHashMap<>();
    private final Set<Address> cutOff = ConcurrentHashMap.newKeySet();
    private final List<Registration> parts = new ArrayList<>();
    private final Map<Address, Stamp> lastStamps = new ConcurrentHashMap<>();
    private final Map<Address, AppendEntriesRequestProto> lastHeartbeats = new ConcurrentHashMap<>();
    private final Map<Address, RaftCatalog> catalogs = new ConcurrentHashMap<>();

    /** The followers whose answers to {@link #leader} come from a future that they will forget. */
    private volatile Set<Address> forgetful = Set.of();

    private volatile Set<Address> paused = Set.of();
    private final FailingDisk workersDisk = new FailingDisk(Integer.MAX_VALUE);
    private volatile List<Member> living = List.of();
    private volatile String sick = "";
    private Address leader;
    private Address second;
    private Address third;

    @TempDir
    Path root;

    @AfterEach
    void stop() {
        parts.forEach(Registration::close);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aFollowerThatIsResumedUndoesNoCommit(int workers) {
        start(workers);
        confirmAChangeThatOnlyTheLeaderKeeps();
        assertThatTheOthersStopUntilAllAreBack();
    }

    @ParameterizedTest
    @ValueSource(strings = {"w0", "w1"})
    void twoOfFiveGatewaysThatAreResumedUndoNoCommitWhileOneOfTwoWorkersIsAbsent(String absent) {
        start(5, 2);
        confirmAChangeThatOnlyTheLeaderKeeps(Set.of(second, third));
        cutOff.add(new Address(absent, 1));
        reconnectTheFollowers();
        assertThatTheOthersStopUntilAllAreBack();
    }

    /** Of the three that have seen the change, one forgets it and one is absent. */
    @Test
    void aWitnessOfFourThatIsResumedWithAGatewayUndoesNoCommit() throws IOException {
        start(4);
        Path copy = Files.copy(root.resolve("w0"), root.resolve("copy"));
        cutOff.add(new Address("w2", 1));
        confirmAChangeThatOnlyTheLeaderKeeps(Set.of(second));
        nodes.remove(new Address("w0", 1));
        new WitnessSeat(copy, () -> "", "w0", () -> EntryId.NONE).serve(connect(new Address("w0", 1)));
        cutOff.add(new Address("w1", 1));
        cutOff.remove(new Address("w2", 1));
        reconnectTheFollowers();
        assertThatTheOthersStopUntilAllAreBack();
    }

    private void assertThatTheOthersStopUntilAllAreBack() {
        await(
                "a gateway's reason",
                () -> followers().stream()
                        .map(this::read)
                        .peek(answer -> assertThat(answer).isNotEqualTo("old"))
                        .anyMatch(answer -> answer.contains("have witnessed a change that these gateways lack")));

        cutOff.clear();
        assertThat(awaitRead(second)).isEqualTo("new");
    }

    @Test
    @KnownBug(value = "gateway-resumed-from-memory-forgets-commits", failsWith = "the confirmed change")
    void aFollowerThatIsResumedWithoutWorkersUndoesNoCommit() {
        start(0);
        confirmAChangeThatOnlyTheLeaderKeeps();
        assertThat(awaitRead(second)).as("the confirmed change").isEqualTo("new");
    }

    /** Only the witnesses have the entry that all three had confirmed after their snapshots. */
    @Test
    void allGatewaysThatAreResumedAnswerNothingFromTheirPast() {
        start(3);
        showToTheWitnesses(LogEntries.idOf(entryAfter(awaitHeartbeat())));
        cutOff.add(new Address("w0", 1));
        await(
                "a gateway's reason",
                () -> catalogs.keySet().stream()
                        .map(this::read)
                        .peek(answer -> assertThat(answer).isNotEqualTo("old"))
                        .anyMatch(answer -> answer.contains("have witnessed a change that these gateways lack")));
    }

    /** Since the snapshots each witness was replaced in turn, and the newcomers at their places have seen a later entry. */
    @Test
    void allGatewaysThatAreResumedHearThoseWhoTookTheirWitnessesPlaces() {
        start(3);
        EntryId forgotten = LogEntries.idOf(entryAfter(awaitHeartbeat()));
        cutOff.addAll(living.stream().map(Member::address).toList());
        for (Member worker : living) {
            nodes.remove(worker.address());
            new WitnessSeat(root.resolve(worker.id() + "-new"), () -> "", "new", () -> EntryId.NONE)
                    .serve(connect(worker.address()));
        }
        PanelCaller caller = callerOfWitnesses("");
        caller.enrol(living)
                .forEach((worker, enrolment) -> caller.record(
                        new Panel.Seat(worker.id(), worker.address(), enrolment.token()), EntryId.NONE, forgotten));
        living = List.of();
        cutOff.clear();
        await(
                "a gateway's reason",
                () -> catalogs.keySet().stream()
                        .map(this::read)
                        .peek(answer ->
                                assertThat(answer).as("the gateways' past").isNotEqualTo("old"))
                        .anyMatch(answer -> answer.contains("have witnessed a change that these gateways lack")));
    }

    @Test
    void whatTheNodeAtAVacantSeatHasSeenInAnotherClusterDoesNotCount() {
        EntryId seen = new EntryId(new LogPosition(9, 9), 9);
        Panel.Seat seat = new Panel.Seat("w", new Address("w", 1), 1);
        new WitnessSeat(root.resolve("w"), () -> "theirs", "newcomer", () -> seen).serve(connect(seat.address()));
        assertThat(callerOfWitnesses("theirs").promise(seat, 0).heardOf()).isEqualTo(seen);
        assertThat(callerOfWitnesses("ours").promise(seat, 0).heardOf()).isEqualTo(EntryId.NONE);
    }

    @Test
    void aSickWitnessHandsItsSeatToASpareWorker() {
        start(7);
        sick = panelAt(leader).seats().iterator().next().id();
        await(
                "another panel",
                () -> panelAt(leader).seats().stream()
                        .noneMatch(seat -> seat.id().equals(sick)));
        assertThat(panelAt(leader).seats()).hasSize(6);
    }

    /** A single seat would not bind, so the change would be confirmed without it, and lost. */
    @Test
    void threeWorkersStillBindOnceOneHasDied() {
        start(3);
        living = living.subList(0, 2);
        cutOff.add(new Address("w2", 1));
        Uninterruptibles.sleepUninterruptibly(PanelKeeper.PERIOD.multipliedBy(5));
        assertThat(panelAt(leader).seats()).hasSize(3);

        confirmAChangeThatOnlyTheLeaderKeeps();
        cutOff.add(new Address("w0", 1));
        assertThat(read(second)).isNotEqualTo("old");
        cutOff.remove(leader);
        assertThat(read(second)).as("beside all gateways").isNotIn("old", "new");
        cutOff.remove(new Address("w0", 1));
        assertThat(awaitRead(second)).isEqualTo("new");
    }

    /** Three workers may have seen a future that the gateway has forgotten, and the other two cannot rule that out. */
    @Test
    void theOnlyGatewayAnswersOnlyWhatMostOfFiveWorkersRemember() throws IOException {
        Address only = startAlone();
        cutOff.addAll(List.of(new Address("w0", 1), new Address("w1", 1)));
        put(only, "new");
        long revision = catalogs.get(only).latest().get("key").orElseThrow().revision();
        for (String worker : List.of("w2", "w3", "w4")) {
            assertThat(Files.readString(root.resolve(worker))).contains(Long.toString(revision));
        }

        cutOff.add(new Address("w2", 1));
        assertThat(read(only)).contains("w0:1, w1:1, w2:1 are absent, which witness for the only gateway");
        Transaction change = Transaction.on(catalogs.get(only).latest())
                .put("other", "value")
                .build();
        assertThat(succeeds(() -> catalogs.get(only).commit(change))).isFalse();

        cutOff.remove(new Address("w0", 1));
        assertThat(awaitRead(only)).isEqualTo("new");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void theOnlyGatewayAnswersOnlyWhatAllButOneOfFewJurorsRemember(int workers) throws IOException {
        Address only = startAlone(workers);
        cutOff.add(new Address("w0", 1));
        put(only, "new");
        long revision = catalogs.get(only).latest().get("key").orElseThrow().revision();
        for (Member worker : living.subList(1, workers)) {
            assertThat(Files.readString(root.resolve(worker.id()))).contains("\"revision\":" + revision);
        }

        cutOff.add(new Address("w1", 1));
        assertThat(read(only)).contains("w0:1, w1:1 are absent, which witness for the only gateway");
        cutOff.remove(new Address("w0", 1));
        assertThat(awaitRead(only)).isEqualTo("new");
    }

    /** A change that is sent again and again meanwhile must not erase the reason, which a recovery needs too. */
    @Test
    void everyReaderIsToldWhichWitnessesAreSilent() {
        Address only = startAlone();
        paused = Set.of(new Address("w0", 1), new Address("w1", 1), new Address("w2", 1));
        Transaction change = Transaction.on(catalogs.get(only).latest())
                .put("other", "value")
                .build();
        CompletableFuture<Boolean> confirmed = CompletableFuture.supplyAsync(
                () -> succeeds(() -> catalogs.get(only).commit(change)), Thread::startVirtualThread);
        List<CompletableFuture<String>> reads = IntStream.range(0, 8)
                .mapToObj(_ -> CompletableFuture.supplyAsync(() -> read(only), Thread::startVirtualThread))
                .toList();
        assertThat(reads).allSatisfy(read -> assertThat(read.join()).contains("at w0:1, w1:1, w2:1 are absent"));
        assertThat(confirmed.join()).isFalse();
    }

    /** @param takenForAlive a gateway that has just started takes every member for alive */
    @ParameterizedTest
    @CsvSource({"2", "5"})
    void aRecoveryDismissesTheOnlyGatewaysWitnesses(int takenForAlive) {
        Address only = startAlone();
        living.subList(2, 5).forEach(worker -> cutOff.add(worker.address()));
        living = living.subList(0, takenForAlive);
        assertThat(read(only)).contains("'weft recover'");

        CatalogRecovery.force(List.of(only), nodes.get(only));
        assertThat(awaitRead(only)).isEqualTo("old");
        Uninterruptibles.sleepUninterruptibly(PanelKeeper.PERIOD.multipliedBy(5));
        assertThat(read(only)).isEqualTo("old");
        put(only, "new");
    }

    @Test
    void theOnlyGatewayWaitsForSlowJurors() throws IOException {
        Address only = startAlone();
        RaftCatalog catalog = catalogs.get(only);
        cutOff.addAll(List.of(new Address("w0", 1), new Address("w1", 1)));
        workersDisk.slowDown(CatalogRetries.PATIENCE.plusSeconds(1));

        Transaction change = Transaction.on(catalog.latest()).put("key", "new").build();
        long revision = catalog.commit(change).revision();
        for (String worker : List.of("w2", "w3", "w4")) {
            assertThat(Files.readString(root.resolve(worker))).contains("\"revision\":" + revision);
        }
        workersDisk.slowDown(Duration.ZERO);
    }

    @Test
    void aWorkersCallWaitsForSlowJurorsToo() {
        Address only = startAlone();
        new CatalogService(catalogs.get(only), nodes.get(only));
        var remote = new RemoteCatalog(connect(new Address("w0", 1)), () -> List.of(only), 0, Runnable::run);
        workersDisk.slowDown(CatalogRetries.PATIENCE.plusSeconds(1));

        assertThat(remote.commit(Transaction.on(catalogs.get(only).latest())
                                .put("key", "new")
                                .build())
                        .committed())
                .isTrue();
        workersDisk.slowDown(Duration.ZERO);
    }

    @Test
    void slowWitnessesElectALeader() {
        start(3);
        workersDisk.slowDown(Ballot.WINDOW.plusSeconds(1));
        cutOff.addAll(catalogs.keySet());
        await("the lead to end", () -> catalogs.values().stream().noneMatch(RaftCatalog::isLeader));
        cutOff.removeAll(List.of(second, third));

        put(second, "new");
        workersDisk.slowDown(Duration.ZERO);
        assertThat(awaitRead(third)).isEqualTo("new");
    }

    @Test
    void aReadOutwaitsAnElectionBehindSlowWitnesses() {
        start(3);
        workersDisk.slowDown(CatalogRetries.PATIENCE.plusSeconds(3));
        cutOff.addAll(catalogs.keySet());
        await("the lead to end", () -> catalogs.values().stream().noneMatch(RaftCatalog::isLeader));
        cutOff.removeAll(List.of(second, third));
        RaftCatalog catalog = catalogs.get(second);
        await("the sign of slow disks", catalog::awaitsSlowWitnesses);

        var read = CompletableFuture.supplyAsync(catalog::snapshot, Thread::startVirtualThread);
        assertThatThrownBy(() -> read.get(CatalogRetries.PATIENCE.toSeconds() + 2, SECONDS))
                .isInstanceOf(TimeoutException.class);
        workersDisk.slowDown(Duration.ZERO);
        assertThat(read.join().get("key", String.class)).contains("old");
    }

    /** A slow witness that restarts has promised all the terms that it had reserved. */
    @Test
    void aCandidateDoesNotCountUpToTheTermThatTheWitnessesHavePromised() {
        start(3);
        cutOff.addAll(catalogs.keySet());
        assertThat(callerOfWitnesses("").promises(panelAt(second).seats(), 100_000))
                .hasSize(3);
        cutOff.removeAll(List.of(second, third));

        assertThat(awaitRead(second)).isEqualTo("old");
    }

    private Address startAlone() {
        return startAlone(5);
    }

    private Address startAlone(int workerCount) {
        Address only = new Address("g", 1);
        Node node = connect(only);
        RaftCatalog catalog = new RaftCatalog(
                root.resolve("raft"), only, List.of(only), () -> "", Optional::empty, node, node, Runnable::run);
        catalogs.put(only, catalog);
        living = workers(workerCount);
        put(only, "old");
        catalog.update(snapshot -> Transaction.on(snapshot)
                .put(RaftCatalog.CLUSTER_KEY, "ours")
                .put(Member.key("g"), new Member("g", only, "g", "", true, true, 1, 1, Member.State.ACTIVE))
                .build());
        for (Member worker : living) {
            Onlooker onlooker = new Onlooker(
                    workersDisk.at(root.resolve(worker.id())),
                    () -> List.of(only),
                    connect(worker.address()),
                    () -> "ours",
                    worker,
                    () -> 0);
            onlooker.answerSummonses();
            parts.add(onlooker::close);
        }
        admitTheWorkers(only);
        parts.add(catalog.keepWitnesses(() -> living, _ -> true));
        parts.add(catalog::close);
        await("the jury", () -> Jury.in(catalog.latest()).all().size() == workerCount);
        return only;
    }

    private void admitTheWorkers(Address gateway) {
        for (Member worker : living) {
            await(
                    "a member",
                    () -> succeeds(() -> catalogs.get(gateway)
                            .update(snapshot -> Transaction.on(snapshot)
                                    .put(Member.key(worker.id()), worker)
                                    .build())));
        }
    }

    private void confirmAChangeThatOnlyTheLeaderKeeps() {
        confirmAChangeThatOnlyTheLeaderKeeps(Set.of(second));
        reconnectTheFollowers();
    }

    /** Leaves all gateways cut off. */
    private void confirmAChangeThatOnlyTheLeaderKeeps(Set<Address> resumed) {
        forgetful = resumed;
        cutOff.addAll(followers());
        put(leader, "new");
        forgetful = Set.of();
        cutOff.add(leader);
    }

    private void reconnectTheFollowers() {
        cutOff.removeAll(followers());
    }

    private Set<Address> followers() {
        return Sets.difference(catalogs.keySet(), Set.of(leader));
    }

    /** Its clients make it write other entries, and more of them, under the indices that it has forgotten. */
    @ParameterizedTest
    @CsvSource({"0,true", "3,true", "3,false"})
    void aLeaderThatIsResumedWritesOverNoCommit(int workers, boolean thirdIsPresent) {
        start(workers);
        AppendEntriesRequestProto heartbeat = freezeTheLeader();
        LogEntryProto forgotten = entryAfter(heartbeat);
        for (Address follower : thirdIsPresent ? List.of(second, third) : List.of(second)) {
            sendInTheLeadersName(follower, heartbeat, forgotten);
        }
        if (!thirdIsPresent) {
            cutOff.add(third);
            showToTheWitnesses(LogEntries.idOf(forgotten));
        }

        RaftCatalog resumed = catalogs.get(leader);
        List<CompletableFuture<Void>> clients = IntStream.range(0, 3)
                .mapToObj(client -> Transaction.on(resumed.latest())
                        .put("other/" + client, "value")
                        .build())
                .map(change -> CompletableFuture.runAsync(
                        () -> await("a commit", () -> succeeds(() -> resumed.commit(change))),
                        Thread::startVirtualThread))
                .toList();
        cutOff.remove(leader);
        clients.forEach(CompletableFuture::join);

        cutOff.clear();
        for (Address gateway : catalogs.keySet()) {
            assertThat(awaitRead(gateway)).isEqualTo("new");
            assertThat(catalogs.get(gateway).latest().scan("other/")).hasSize(3);
        }
    }

    @Test
    void ofTwoBranchesARecoveryTakesTheConfirmedOne() {
        leaveTwoBranches(true);
        await("a recovery", () -> {
            tryToRecover();
            return succeeds(catalogs.get(third)::snapshot);
        });
        assertThat(awaitRead(third)).isEqualTo("new");
    }

    @Test
    void aRecoveryGivesUpNeitherOfTwoBranchesIfOnlyTheWitnessesKnowWhichWasConfirmed() {
        leaveTwoBranches(false);
        assertThat(tryToRecover())
                .contains("Nothing was recovered, because the log at %s has parted".formatted(second));

        cutOff.clear();
        assertThat(awaitRead(third)).isEqualTo("new");
    }

    private String tryToRecover() {
        try {
            return String.join(". ", CatalogRecovery.force(List.copyOf(catalogs.keySet()), nodes.get(leader)));
        } catch (ClusterException e) {
            return e.getMessage();
        }
    }

    /** The unconfirmed branch is the longer, and most gateways have it. The witnesses are lost. */
    private void leaveTwoBranches(boolean holderWasTold) {
        start(3);
        AppendEntriesRequestProto heartbeat = awaitHeartbeat();
        living.forEach(worker -> cutOff.add(worker.address()));
        cutOff.add(second);
        LogEntryProto forgotten = entryAfter(heartbeat);
        showToTheWitnesses(LogEntries.idOf(forgotten));
        long commit = holderWasTold ? forgotten.getIndex() : heartbeat.getLeaderCommit();
        sendInTheLeadersName(
                second, heartbeat.toBuilder().setLeaderCommit(commit).build(), forgotten);
        RaftCatalog resumed = catalogs.get(leader);
        FanOut.run(
                List.of("a", "b", "c"),
                key -> succeeds(() -> resumed.commit(
                        Transaction.on(resumed.latest()).put(key, "value").build())));
        cutOff.add(leader);
        await("the lead to end", () -> !resumed.isLeader());
        cutOff.removeAll(catalogs.keySet());
    }

    /** The worker has seen the same mark and revision as the gateway has now, but in the future that the gateway forgot. */
    @Test
    void theOnlyGatewayStopsWhenAWorkerHasSeenAnEntryThatItHasWrittenOver() {
        Address only = new Address("g", 1);
        Node node = connect(only);
        RaftCatalog catalog = new RaftCatalog(
                root.resolve("raft"), only, List.of(only), () -> "", Optional::empty, node, node, Runnable::run);
        catalogs.put(only, catalog);
        parts.add(catalog::close);
        put(only, "old");
        catalog.update(snapshot ->
                Transaction.on(snapshot).put(RaftCatalog.CLUSTER_KEY, "ours").build());
        UnaryOperator<Shown> testify = seen -> node.call(
                Peer.at(only),
                Onlooker.TESTIFY,
                new Testimony("ours", "w", new Address("w", 1), seen, 0),
                Duration.ZERO);
        Shown shown = testify.apply(new Shown(Timeline.Sighting.NONE, EntryId.NONE));
        put(only, "new");
        assertThat(testify.apply(shown).sighting().revision())
                .isGreaterThan(shown.sighting().revision());

        EntryId forgotten = new EntryId(shown.entry().position(), shown.entry().nonce() + 1);
        assertThatThrownBy(() -> testify.apply(new Shown(shown.sighting(), forgotten)))
                .hasMessageContaining("has seen changes");
        assertThat(read(only)).contains("has seen changes that the catalog lacks");
    }

    private AppendEntriesRequestProto freezeTheLeader() {
        AppendEntriesRequestProto heartbeat = awaitHeartbeat();
        cutOff.add(leader);
        return heartbeat;
    }

    /** Returns one of the leader's, from after its last commit. */
    private AppendEntriesRequestProto awaitHeartbeat() {
        catalogs.keySet().forEach(this::awaitRead);
        lastHeartbeats.clear();
        await("a heartbeat", () -> lastHeartbeats.containsKey(leader));
        return lastHeartbeats.get(leader);
    }

    private LogEntryProto entryAfter(AppendEntriesRequestProto heartbeat) {
        Transaction change =
                Transaction.on(catalogs.get(leader).latest()).put("key", "new").build();
        return LogEntryProto.newBuilder()
                .setTerm(heartbeat.getLeaderTerm())
                .setIndex(heartbeat.getPreviousLog().getIndex() + 1)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder()
                        .setClientId(ClientId.randomId().toByteString())
                        .setCallId(LogEntries.newNonce())
                        .setLogData(CatalogMachine.entry(change.encode()).getContent()))
                .build();
    }

    private void sendInTheLeadersName(Address follower, AppendEntriesRequestProto heartbeat, LogEntryProto entry) {
        AppendEntriesRequestProto.Builder request = heartbeat.toBuilder().addEntries(entry);
        request.getServerRequestBuilder().setReplyId(Voters.id(follower).toByteString());
        byte[] bytes = new FromLeader(heartbeat.getLeaderCommit(), EntryId.UNKNOWN).before(request.build());
        ByteBuffer answer = nodes.get(follower)
                .answer(RatisTransport.APPEND, new RpcMessage<>(lastStamps.get(leader), ByteBuffer.wrap(bytes)))
                .data();
        assertThat(FromFollower.read(answer).last()).isEqualTo(LogEntries.idOf(entry));
    }

    private PanelCaller callerOfWitnesses(String clusterId) {
        return new PanelCaller(
                connect(TEST),
                () -> clusterId,
                new Whereabouts(),
                new Incarnations(root.resolve("lives")),
                Runnable::run);
    }

    private void showToTheWitnesses(EntryId entry) {
        PanelCaller caller = callerOfWitnesses("");
        for (Panel.Seat seat : panelAt(second).seats()) {
            assertThat(caller.record(seat, caller.promise(seat, 0).witnessed().last(), entry)
                            .witnessed()
                            .last())
                    .isEqualTo(entry);
        }
    }

    private static List<Member> workers(int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> "w" + number)
                .map(id -> new Member(id, new Address(id, 1), id, "", false, true, 1, 1, Member.State.ACTIVE))
                .toList();
    }

    private void start(int workerCount) {
        start(3, workerCount);
    }

    private void start(int gatewayCount, int workerCount) {
        living = workers(workerCount);
        for (Member worker : living) {
            new WitnessSeat(workersDisk.at(root.resolve(worker.id())), () -> "", worker.id(), () -> EntryId.NONE)
                    .serve(connect(worker.address()));
        }
        List<Address> gateways = IntStream.range(0, gatewayCount)
                .mapToObj(number -> new Address("g" + number, 1))
                .toList();
        for (Address gateway : gateways) {
            Node node = connect(gateway);
            Path directory = root.resolve(gateway.host()).resolve("raft");
            RaftCatalog catalog =
                    new RaftCatalog(directory, gateway, gateways, () -> "", Optional::empty, node, node, Runnable::run);
            catalogs.put(gateway, catalog);
            parts.add(catalog.keepWitnesses(() -> living, one -> !one.id().equals(sick)));
            parts.add(catalog::close);
        }

        gateways.forEach(gateway -> put(gateway, "old"));
        admitTheWorkers(gateways.getFirst());
        await(
                "the panel",
                () -> gateways.stream()
                        .map(this::panelAt)
                        .allMatch(panel -> panel.seats().size() == Math.min(workerCount, 6)
                                && panel.core().isEmpty()));
        await("a leader", () -> {
            gateways.stream()
                    .filter(gateway -> catalogs.get(gateway).isLeader())
                    .forEach(gateway -> {
                        leader = gateway;
                    });
            return leader != null;
        });
        second = gateways.get((gateways.indexOf(leader) + 1) % gatewayCount);
        third = gateways.get((gateways.indexOf(leader) + 2) % gatewayCount);
    }

    private Node connect(Address address) {
        return nodes.computeIfAbsent(address, Node::new);
    }

    private Panel panelAt(Address gateway) {
        return catalogs.get(gateway).latest().get(Panel.KEY, Panel.class).orElse(Panel.NONE);
    }

    private void put(Address gateway, String value) {
        await(
                "a commit",
                () -> succeeds(() -> catalogs.get(gateway)
                        .update(snapshot ->
                                Transaction.on(snapshot).put("key", value).build())));
    }

    /** The value, or the error. */
    private String read(Address gateway) {
        try {
            return catalogs.get(gateway).snapshot().get("key", String.class).orElseThrow();
        } catch (CatalogUnavailable e) {
            return e.getMessage();
        }
    }

    private String awaitRead(Address gateway) {
        await("a read", () -> succeeds(catalogs.get(gateway)::snapshot));
        return catalogs.get(gateway).latest().get("key", String.class).orElseThrow();
    }

    /** What a gateway would say that votes for the caller, and writes all that it is sent. */
    private static byte[] agreeTo(String endpoint, ByteBuffer request) throws IOException {
        FromFollower behind = new FromFollower(EntryId.NONE);
        if (endpoint.equals(Loyalty.ASK.name())) {
            return Json.toBytes(new Loyalty(0, EntryId.NONE, -1, true, Hearing.Need.NONE));
        }
        if (endpoint.equals(RatisTransport.VOTE.name())) {
            var vote = RequestVoteRequestProto.parseFrom(request);
            var reply = RatisTransport.refusal(vote, vote.getCandidateTerm()).toBuilder();
            reply.getServerReplyBuilder().setSuccess(true);
            return behind.before(reply.build());
        }
        var append = appendIn(request);
        long last = append.getPreviousLog().getIndex() + append.getEntriesCount();
        return behind.before(AppendEntriesReplyProto.newBuilder()
                .setServerReply(RatisTransport.refusal(append.getServerRequest()).toBuilder()
                        .setSuccess(true))
                .setResult(AppendResult.SUCCESS)
                .setTerm(append.getLeaderTerm())
                .setMatchIndex(last)
                .setNextIndex(last + 1)
                .build());
    }

    private static AppendEntriesRequestProto appendIn(ByteBuffer request) throws IOException {
        FromLeader.read(request);
        return AppendEntriesRequestProto.parseFrom(request);
    }

    private final class Node implements Rpc {
        private final Address address;
        private final Dispatcher dispatcher = new Dispatcher();

        Node(Address address) {
            this.address = address;
        }

        @Override
        public <Q, R> void handleWithBytes(Endpoint<Q, R> endpoint, Handler<RpcMessage<Q>, RpcMessage<R>> handler) {
            dispatcher.register(endpoint, handler);
        }

        @Override
        public <Q, R> RpcMessage<R> exchange(
                Peer peer, Endpoint<Q, R> endpoint, RpcMessage<Q> request, Duration timeout) {
            try {
                if (request.value() instanceof Stamp stamp) {
                    lastStamps.put(address, stamp);
                    if (forgetful.contains(peer.address()) && address.equals(leader)) {
                        return new RpcMessage<>(
                                endpoint.responseType().cast(lastStamps.get(peer.address())),
                                ByteBuffer.wrap(agreeTo(endpoint.name(), request.data())));
                    }
                }
                if (endpoint.name().equals(RatisTransport.APPEND.name())) {
                    Optional.of(appendIn(request.data().duplicate()))
                            .filter(append -> append.getEntriesCount() == 0)
                            .ifPresent(heartbeat -> lastHeartbeats.put(address, heartbeat));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (paused.contains(peer.address())) {
                Uninterruptibles.sleepUninterruptibly(Leadership.TIMEOUT);
                throw new Unreachable(peer, "it is paused", null);
            }
            Node callee = nodes.get(peer.address());
            if (callee == null
                    || cutOff.contains(address)
                    || (cutOff.contains(peer.address()) && !address.equals(TEST))) {
                throw new Unreachable(peer, "the network is cut", null);
            }
            if (catalogs.containsKey(address) && catalogs.containsKey(peer.address())) {
                return callee.answer(endpoint, request);
            }
            try {
                return CompletableFuture.supplyAsync(
                                () -> callee.answer(endpoint, request),
                                Thread.ofPlatform().daemon()::start)
                        .orTimeout(timeout.toNanos(), NANOSECONDS)
                        .join();
            } catch (CompletionException e) {
                Throwables.throwIfUnchecked(e.getCause());
                throw new Unreachable(peer, "it did not answer in time", e);
            }
        }

        <Q, R> RpcMessage<R> answer(Endpoint<Q, R> endpoint, RpcMessage<Q> request) {
            return Dispatcher.result(
                    Peer.at(address), endpoint, dispatcher.answer(Dispatcher.request(endpoint, request)));
        }
    }
}

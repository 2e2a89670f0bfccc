package dev.weft.cluster.raft.replica;

import static dev.weft.cluster.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.TestPorts;
import dev.weft.cluster.catalog.CatalogState;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.raft.RaftCatalog;
import dev.weft.cluster.raft.call.Incarnations;
import dev.weft.cluster.raft.call.QuorumCaller;
import dev.weft.cluster.raft.call.Whereabouts;
import dev.weft.cluster.raft.folder.CatalogFolder;
import dev.weft.cluster.raft.folder.CatchUp;
import dev.weft.cluster.raft.folder.FolderSurvey;
import dev.weft.cluster.raft.folder.ImageFile;
import dev.weft.cluster.raft.folder.LogEntries;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.log.Voters;
import dev.weft.cluster.raft.panel.PanelCaller;
import dev.weft.cluster.raft.rejoin.ColdStart;
import dev.weft.cluster.raft.rejoin.RejoinRule;
import dev.weft.cluster.raft.replica.RatisTransport.FromLeader;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.Secret;
import dev.weft.cluster.rpc.SocketRpc;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One real follower, to which the test speaks as its leaders would. */
final class ReplicaTest {
    private final TestPorts ports = TestPorts.claim();
    private final List<Address> gateways =
            IntStream.range(0, 3).mapToObj(ports::address).toList();
    private final Address self = gateways.getFirst();
    private final SocketRpc rpc = new SocketRpc(new Handshake(Secret.NONE, "gateway"), Address::raftPort);

    @TempDir
    Path root;

    private CatalogFolder folder;
    private Replica replica;
    private volatile Runnable onChange = () -> {};

    @BeforeEach
    void start() throws IOException {
        folder = new CatalogFolder(root.resolve("raft"));
        FolderSurvey survey = folder.survey();
        folder.mend(survey, 0);
        replica = new Replica(
                folder,
                folder.openMark(survey, false),
                self,
                gateways,
                caller("ours"),
                new PanelCaller(
                        rpc, () -> "", new Whereabouts(), new Incarnations(root.resolve("lives")), Runnable::run),
                new ColdStart(),
                _ -> onChange.run());
        replica.gate().learn(new RejoinRule.Bound(0, LogPosition.NONE, false));
    }

    @AfterEach
    void stop() {
        replica.close();
        rpc.close();
        ports.close();
    }

    @Test
    void anEntryThatArrivesWhileAnotherAtItsIndexIsBeingSyncedIsWrittenBeforeItIsAcknowledged() throws Exception {
        append(entries(1, LogPosition.NONE, 1));
        LogPosition common = new LogPosition(1, 0);
        FutureTask<AppendEntriesReplyProto> older = new FutureTask<>(() -> append(entries(1, common, 1)));
        FutureTask<AppendEntriesReplyProto> newer = new FutureTask<>(() -> appendWithResends(entries(2, common, 2)));
        // Each sync of the log takes this lock.
        CatalogFolder syncs = folder;
        synchronized (syncs) {
            Thread.ofPlatform().start(older);
            await("the older entry", () -> replica.log().last().index() == 1);
            Thread sender = Thread.ofPlatform().start(newer);
            await("the newer entries to wait for the disk", () -> isWaiting(sender));
        }
        older.get();

        assertThat(newer.get().getResult()).isEqualTo(AppendResult.SUCCESS);
        assertThat(newer.get().getMatchIndex()).isEqualTo(2);
        assertThat(folder.survey().last()).isEqualTo(new LogPosition(2, 2));
    }

    /** The leader may have confirmed it and been resumed since, however little time has passed. */
    @Test
    void aReadIsToldOfAnEntryAsSoonAsThatIsAcknowledged() throws Exception {
        LogPosition last = LogPosition.NONE;
        for (int index = 0; index < 5; index++) {
            append(entries(1, last, 1));
            assertThat(replica.loyalty().mayHaveConfirmed(1)).isEqualTo(index);
            last = new LogPosition(1, index);
        }
    }

    @Test
    void entriesThatAnImageContradictsAreNotKeptBeneathIt() throws Exception {
        append(entries(1, LogPosition.NONE, 10));
        LogPosition committed = new LogPosition(2, 5);
        assertThat(install(image(committed)).getResult()).isEqualTo(InstallSnapshotResult.SUCCESS);
        assertThat(append(entries(2, committed, 1)).getResult()).isEqualTo(AppendResult.SUCCESS);
        assertThat(folder.survey().last()).isEqualTo(new LogPosition(2, 6));

        // A start that finds the image damaged falls back on the log, and a leader sends its log to others.
        replica.image().orElseThrow().delete();
        assertThat(folder.survey().last())
                .as("the history that the log holds by itself")
                .isEqualTo(LogPosition.NONE);
    }

    @Test
    void anImageIsRefusedIfTheEntriesThatItContradictsCannotBeCut() throws Exception {
        append(entries(1, LogPosition.NONE, 10));
        Path segment = folder.segments().getFirst().path();
        Files.move(segment, root.resolve("out of reach"));
        Files.createDirectory(segment);
        assertThatThrownBy(() -> install(image(new LogPosition(2, 5)))).hasMessageContaining("could not be cut");
        assertThat(replica.whyStopped()).isPresent();
    }

    /** Ratis does not sync a segment that it has cut, so a loss of power may bring back its end under the new name. */
    @Test
    void entriesThatWereCutDoNotComeBackInThePlaceOfTheirSuccessors() throws Exception {
        append(entries(1, LogPosition.NONE, 10));
        byte[] uncut = Files.readAllBytes(folder.segments().getFirst().path());
        append(entries(2, new LogPosition(1, 4), 2));
        Files.write(folder.segments().getFirst().path(), uncut);
        assertThat(folder.survey().last()).isEqualTo(new LogPosition(2, 6));
    }

    /** Ratis closes its log under a lock, and meanwhile waits for the thread that empties its cache, which needs that lock. */
    @Test
    void aReplicaThatClosesItselfWhileItsCacheIsBeingEmptiedStillCloses() throws Exception {
        // Each term has a segment, and Ratis wants no more than six in memory.
        LogPosition last = LogPosition.NONE;
        for (int term = 1; term <= 9; term++) {
            append(entries(term, last, 1));
            last = new LogPosition(term, term - 1);
        }
        var applier = new CompletableFuture<Thread>();
        var mayFail = new CompletableFuture<Void>();
        onChange = () -> {
            applier.complete(Thread.currentThread());
            mayFail.join();
            throw new IllegalStateException("The change cannot be applied");
        };
        append(entries(9, last, 0).toBuilder().setLeaderCommit(0).build());
        Thread closing = applier.join();

        RaftLogBase log = (RaftLogBase) fieldOf(replica, "raftLog");
        try (var _ = log.writeLock()) {
            var lock = (ReentrantReadWriteLock) fieldOf(log, RaftLogBase.class, "lock");
            mayFail.complete(null);
            await("the closing to wait for the lock", () -> lock.hasQueuedThread(closing));
            for (long index = 0; index <= last.index(); index++) {
                log.get(index);
            }
            var eviction = (AwaitToRun) fieldOf(log, "cacheEviction");
            var evicting = (Thread) ((AtomicReference<?>) fieldOf(eviction, "daemon")).get();
            await("the cache to wait behind it", () -> {
                eviction.signal();
                return lock.hasQueuedThread(evicting);
            });
        }

        assertThat(replica.isWorking()).isFalse();
        await("the replica to close", replica::hasClosed);
    }

    private static Object fieldOf(Object holder, String name) throws ReflectiveOperationException {
        return fieldOf(holder, holder.getClass(), name);
    }

    private static Object fieldOf(Object holder, Class<?> declarer, String name) throws ReflectiveOperationException {
        Field field = declarer.getDeclaredField(name);
        field.setAccessible(true);
        return field.get(holder);
    }

    @Test
    void aRequestForAVoteThatIsNoLongerNeededIsNoFailureOfTheDisk() throws Exception {
        var transport = (RatisTransport) fieldOf(replica, "transport");
        RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(header(1))
                .setCandidateTerm(1)
                .build();

        Thread.currentThread().interrupt();
        try {
            assertThat(transport.requestVote(request).getServerReply().getSuccess())
                    .isFalse();
        } finally {
            Thread.interrupted();
        }

        assertThat(replica.whyStopped()).isEmpty();
    }

    @Test
    void anEntryIsReplacedByItsTwinOnlyForALaterLeader() throws Exception {
        append(entries(1, LogPosition.NONE, 3));
        EntryId ours = replica.log().lastEntry();
        AppendEntriesRequestProto.Builder twins = entries(1, new LogPosition(1, 1), 2).toBuilder();
        twins.getEntriesBuilder(0).getMetadataEntryBuilder().setCommitIndex(1);

        assertThat(append(twins.build()).getResult()).isEqualTo(AppendResult.INCONSISTENCY);
        assertThat(replica.log().lastEntry()).isEqualTo(ours);

        twins.setLeaderTerm(2).setServerRequest(header(2));
        assertThat(append(twins.build()).getResult()).isEqualTo(AppendResult.SUCCESS);
        assertThat(replica.log().entryAt(2)).contains(LogEntries.idOf(twins.getEntries(0)));
    }

    @Test
    void nothingIsAppendedToTheTwinOfTheEntryThatALeaderNames() throws Exception {
        append(entries(1, LogPosition.NONE, 3));
        FromLeader twin = new FromLeader(-1, replica.log().lastEntry().nonce() + 1);
        AppendEntriesReplyProto reply = replica.follower().append(entries(2, new LogPosition(1, 2), 1), twin);
        assertThat(reply.getResult()).isEqualTo(AppendResult.INCONSISTENCY);
        assertThat(folder.survey().last()).isEqualTo(new LogPosition(1, 1));
    }

    @Test
    void entriesThatFollowTheTwinOfAnImagesLastAreNotKept() throws Exception {
        append(entries(1, LogPosition.NONE, 10));
        LogPosition end = new LogPosition(1, 5);
        InstallSnapshotRequestProto request = image(end).toBuilder()
                .setLeaderTerm(2)
                .setServerRequest(header(2))
                .build();
        FromLeader twin =
                new FromLeader(5, replica.log().entryAt(5).orElseThrow().nonce() + 1);
        assertThat(replica.imageReceiver().install(request, twin).getResult()).isEqualTo(InstallSnapshotResult.SUCCESS);
        assertThat(folder.survey().last()).isEqualTo(end);
    }

    @Test
    void entriesAreDroppedOnlyBeyondBothTheIndexAndTheMark() throws Exception {
        append(entries(1, LogPosition.NONE, 6).toBuilder().setLeaderCommit(2).build());
        await("the entries to be applied", () -> replica.applied().index() == 2);
        append(entries(2, new LogPosition(1, 5), 3));
        replica.close();

        folder.dropUnconfirmedAfter(4);
        assertThat(folder.survey().last()).isEqualTo(new LogPosition(1, 4));
        folder.dropUnconfirmedAfter(0);
        assertThat(folder.survey().last()).isEqualTo(new LogPosition(1, 2));
        assertThat(folder.survey().casualties()).isEmpty();
    }

    @Test
    void entriesThatFollowAnImageAreKept() throws Exception {
        append(entries(1, LogPosition.NONE, 10));
        assertThat(install(image(new LogPosition(1, 5))).getResult()).isEqualTo(InstallSnapshotResult.SUCCESS);
        assertThat(folder.survey().last()).isEqualTo(new LogPosition(1, 9));
    }

    @Test
    void aHistoryIsGivenUpOnlyForAnEntryOfARecoveryThatIsCommitted() throws Exception {
        append(entries(1, LogPosition.NONE, 10).toBuilder().setLeaderCommit(9).build());
        await("the entries to be applied", () -> replica.applied().index() == 9);
        long recoveredTerm = Lineage.after(1, Instant.now()) + 1;
        AppendEntriesRequestProto opening = entries(recoveredTerm, new LogPosition(1, 4), 1);

        AppendEntriesReplyProto reply =
                append(opening.toBuilder().setLeaderCommit(4).build());
        assertThat(reply.getResult()).isEqualTo(AppendResult.INCONSISTENCY);
        assertThat(reply.getNextIndex())
                .as("where the leader, whose log ends at 5, goes on")
                .isEqualTo(6);
        assertThat(replica.whyStopped()).isEmpty();
        assertThat(folder.survey().last()).isEqualTo(new LogPosition(1, 9));

        AppendEntriesRequestProto heartbeat = entries(recoveredTerm, new LogPosition(recoveredTerm, 5), 0);
        assertThatThrownBy(() -> append(heartbeat.toBuilder().setLeaderCommit(5).build()))
                .hasMessageContaining("sets its history aside");
        assertThat(replica.isAbandoned()).isTrue();
    }

    @Test
    void aCatchUpIsUnfinishedUntilTheLogHasAllThatTheLeaderHadCommittedByItsLastMessage() throws Exception {
        append(entries(1, LogPosition.NONE, 3));
        append(entries(1, new LogPosition(1, 2), 3), 7);
        append(entries(1, new LogPosition(1, 5), 3), 9);
        assertThat(replica.isPartWayThroughCatchUp()).isTrue();
        assertThat(new CatchUp(folder).isUnfinished(replica.log().last()))
                .as("after a restart")
                .isTrue();

        append(entries(1, new LogPosition(1, 8), 1), 9);
        assertThat(replica.isPartWayThroughCatchUp()).isFalse();
        assertThat(folder.catchUpGoal()).isEqualTo(LogPosition.NONE);
    }

    /** Otherwise the others could go on without an operator, and without commits that only its earlier disk had. */
    @Test
    void aGatewayThatBeganEmptyCountsAsHavingLostItsDiskUntilItIsAbreast() throws Exception {
        append(entries(1, LogPosition.NONE, 3), 7);
        append(entries(1, new LogPosition(1, 2), 3), 7);
        assertThat(replica.status("").blank()).isTrue();
        assertThat(new CatchUp(folder).isFragment(replica.log().last()))
                .as("after a restart")
                .isTrue();

        append(entries(1, new LogPosition(1, 5), 2), 7);
        assertThat(replica.status("").blank()).isFalse();
    }

    @Test
    void aGatewayOfAnotherClusterIsNotFollowed() {
        Address other = gateways.get(1);
        rpc.listen(other.socket(other.raftPort()), Thread.ofPlatform().daemon().factory());
        try (var _ = new RaftCatalog(
                root.resolve("other/raft"), other, gateways, () -> "ours", Optional::empty, rpc, rpc, Runnable::run)) {
            QuorumCaller stranger = caller("theirs");
            for (var endpoint : List.of(
                    RatisTransport.VOTE, RatisTransport.APPEND, RatisTransport.INSTALL, RatisTransport.TAKE_LEAD)) {
                assertThatThrownBy(() -> stranger.call(other, endpoint, new byte[0], Duration.ofMinutes(1)))
                        .hasMessageContaining("belongs to another cluster");
            }
        }
    }

    private AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException, InterruptedException {
        return append(request, request.getLeaderCommit());
    }

    private AppendEntriesReplyProto append(AppendEntriesRequestProto request, long leaderCommit)
            throws IOException, InterruptedException {
        return replica.follower().append(request, new FromLeader(leaderCommit, EntryId.UNKNOWN));
    }

    private InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
            throws IOException, InterruptedException {
        return replica.imageReceiver()
                .install(
                        request,
                        new FromLeader(request.getSnapshotChunk().getTermIndex().getIndex(), EntryId.UNKNOWN));
    }

    private QuorumCaller caller(String clusterId) {
        return new QuorumCaller(self, () -> clusterId, rpc, new Incarnations(root.resolve(clusterId + ".json")));
    }

    private AppendEntriesReplyProto appendWithResends(AppendEntriesRequestProto request) throws InterruptedException {
        for (int resendsLeft = 30; ; resendsLeft--) {
            try {
                return append(request);
            } catch (IOException e) {
                assertThat(resendsLeft).as(e.toString()).isPositive();
            }
        }
    }

    private static boolean isWaiting(Thread thread) {
        return thread.getState() == Thread.State.WAITING || thread.getState() == Thread.State.TIMED_WAITING;
    }

    /** So many entries from the leader of a term, of which it has committed none. */
    private AppendEntriesRequestProto entries(long term, LogPosition previous, int count) {
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(header(term))
                .setLeaderTerm(term)
                .setLeaderCommit(-1);
        if (!previous.equals(LogPosition.NONE)) {
            request.setPreviousLog(proto(previous));
        }
        LongStream.rangeClosed(previous.index() + 1, previous.index() + count)
                .forEach(index -> request.addEntries(LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setIndex(index)
                        .setMetadataEntry(MetadataProto.getDefaultInstance())));
        return request.build();
    }

    private InstallSnapshotRequestProto image(LogPosition position) throws IOException {
        Path file = ImageFile.write(root, position, new CatalogState().image()).path();
        byte[] bytes = Files.readAllBytes(file);
        return InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(header(position.term()))
                .setLeaderTerm(position.term())
                .setSnapshotChunk(InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                        .setRequestId("image")
                        .setTermIndex(proto(position))
                        .setTotalSize(bytes.length)
                        .setDone(true)
                        .addFileChunks(FileChunkProto.newBuilder()
                                .setFilename("sm/" + file.getFileName())
                                .setTotalSize(bytes.length)
                                .setFileDigest(ByteString.copyFrom(MD5FileUtil.computeMd5ForFile(file.toFile())
                                        .getDigest()))
                                .setData(ByteString.copyFrom(bytes))
                                .setDone(true)))
                .build();
    }

    /** The two other gateways lead by turns. */
    private RaftRpcRequestProto header(long term) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(Voters.id(gateways.get(1 + (int) (term % 2))).toByteString())
                .setReplyId(Voters.id(self).toByteString())
                .setRaftGroupId(RaftGroupIdProto.newBuilder()
                        .setId(RaftGroupId.valueOf(CatalogFolder.GROUP).toByteString()))
                .build();
    }

    private static TermIndexProto proto(LogPosition position) {
        return TermIndexProto.newBuilder()
                .setTerm(position.term())
                .setIndex(position.index())
                .build();
    }
}

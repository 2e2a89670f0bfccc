package dev.weft.store.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Indivisible;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.membership.Absence;
import dev.weft.cluster.membership.AbsenceKeeper;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import dev.weft.knownbugs.KnownBug;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.LostFileException;
import dev.weft.store.Manifest;
import dev.weft.store.ManifestExcerpt;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.StoreException;
import dev.weft.store.StoreException.Reason;
import dev.weft.store.StoreStatus;
import dev.weft.store.StoredFile;
import dev.weft.store.UnreadableFileException;
import dev.weft.store.disk.DirectoryDisk;
import dev.weft.store.disk.KeptCopies;
import dev.weft.store.group.CopyGroup;
import dev.weft.testkit.MemoryCluster;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stores on real directories in one process. Rounds of maintenance happen only when a test asks for them. */
final class StoreNodeTest {
    private record Node(ClusterNode cluster, StoreNode store, Path directory, FaultyDisk disk) {}

    private final SkippingClock clock = new SkippingClock();
    private final MemoryCluster cluster = new MemoryCluster(clock);
    private final List<Node> nodes = new ArrayList<>();
    private final Random random = new Random(1);
    private final byte[] bytes = new byte[3_500_000];
    private Duration retention = Duration.ZERO;

    @TempDir
    Path directory;

    StoreNodeTest() {
        random.nextBytes(bytes);
    }

    @Test
    void everyNodeReadsAnyRangeAndNothingBeyondTheEnd() throws IOException {
        start(4);
        FileRef file = commit("t", CopyPlacement.modelVersion());
        assertThat(Json.read(Json.write(file), FileRef.class)).isEqualTo(file);
        assertThat(copiesOf(file)).containsExactly(0, 1);
        for (Node node : nodes) {
            var into = ByteBuffer.allocateDirect(2_200_000);
            node.store().read(file, 1_000_001, into);
            assertThat(into.flip()).isEqualTo(ByteBuffer.wrap(bytes, 1_000_001, 2_200_000));
            assertThatThrownBy(() -> node.store().read(file, bytes.length - 1, ByteBuffer.allocate(2)))
                    .isInstanceOf(IndexOutOfBoundsException.class);
        }
        assertThat(store(3).locate(List.of(file)).get(file)).containsExactlyElementsOf(store(3).holders(file));
    }

    @Test
    void nothingIsCopiedWhileANodeIsAnnouncedToBeAway() throws IOException {
        start(4);
        FileRef file = commit("t", CopyPlacement.modelVersion());
        Absence.announce(cluster.catalog(), List.of(new Absence(id(1), Optional.empty(), Duration.ofHours(1))));
        nodes.remove(1).cluster().close();
        var keeper =
                new AbsenceKeeper(cluster.catalog(), nodes.getFirst().cluster().membership(), clock);
        keeper.step();
        runMaintenanceBeyondTheGracePeriod();
        keeper.step();
        runMaintenance();
        assertThat(copiesOf(file)).containsExactly(0);

        clock.sleep(Duration.ofHours(1));
        keeper.step();
        runMaintenance();
        assertThat(copiesOf(file)).hasSize(2);
    }

    /** A read that hangs never fails, so the node's own list of its copies stays whole. */
    @Test
    void copiesOnADiskThatDoesNotAnswerCountAsMissingAndAreMadeElsewhere() throws IOException {
        start(4);
        FileRef file = commit("t", CopyPlacement.modelVersion());
        cluster.declare(id(1), Ailment.DISK_FAILING);
        runMaintenance();
        assertThat(store(0).status().groups()).singleElement().satisfies(group -> {
            assertThat(group.missingCopies()).isOne();
            assertThat(group.lostFiles()).isZero();
            assertThat(group.sound()).containsExactly(id(0));
            assertThat(group.waitsFor()).hasValue("the disk of machine-1, which is full or failing");
        });
        assertThat(copiesOf(file)).containsExactly(0, 1);

        runMaintenanceBeyondTheGracePeriod();
        assertThat(groupOf(file).nodes()).hasSize(2).doesNotContain(id(1));
        assertThat(store(0).status().missingCopies()).isZero();
    }

    @Test
    void copiesThatAreAllInDoubtAreNeitherLostNorLetGo() throws IOException {
        start(2);
        FileRef file = commit("t", CopyPlacement.modelVersion());
        nodes.forEach(node -> cluster.declare(node.cluster().self().id(), Ailment.DISK_FAILING));
        runMaintenanceBeyondTheGracePeriod();
        assertThat(store(0).status().lostFiles()).isZero();
        assertThat(copiesOf(file)).containsExactly(0, 1);
        assertThat(store(0).readAll(file)).isEqualTo(bytes);
    }

    @Test
    void aHolderThatLacksACopyIsNotReliedOn() throws IOException {
        start(2);
        FileRef file = commit("t", CopyPlacement.modelVersion());
        nodes.get(1).disk().full = true;
        Files.delete(copy(1, file));
        store(1).readAll(file);
        runMaintenance();
        assertThat(store(0).status().groups().getFirst().sound()).containsExactly(id(0));
    }

    @Test
    void aNewcomerThatCannotReachTheHoldersIsNamedAndReplaced() throws IOException {
        start(3);
        cluster.declare(id(0), Ailment.DISK_FULL);
        FileRef file = commit(1, "t", CopyPlacement.modelVersion());
        assertThat(copiesOf(file)).containsExactly(1, 2);
        start(2);
        nodes.getFirst().disk().full = true;
        nodes.get(4).disk().full = true;
        nodes.get(2).cluster().close();
        setState(Member.State.DRAINING, id(2));
        nodes.remove(2);
        String cutOff = id(2);
        String leader = id(0);
        cluster.network().deliverIf((from, to) -> !from.equals(cutOff) || to.equals(leader));
        runMaintenance();
        assertThat(store(0).status().groups().getFirst().waitsFor()).hasValue("machine-3 to reach the other holders");

        nodes.getLast().disk().full = false;
        runMaintenanceBeyondTheGracePeriod();
        assertThat(groupOf(file).nodes()).containsExactlyInAnyOrder(id(1), id(3));
        assertThat(copiesOf(file)).containsExactly(1, 3);
    }

    @Test
    void aNodeThatStoresNoMoreDeletesItsCopies() throws IOException {
        start(4);
        FileRef file = commit("t", CopyPlacement.modelVersion());
        Member old = nodes.get(1).cluster().self();
        nodes.set(
                1,
                open(cluster.start(new Member(
                        old.id(), old.address(), old.machine(), old.rack(), true, false, 1, 1L << 30, old.state()))));
        runMaintenanceBeyondTheGracePeriod();
        assertThat(copiesOf(file)).hasSize(2).doesNotContain(1);
        assertThat(store(0).status().nodes()).map(StoreStatus.Node::id).doesNotContain(old.id());
    }

    @Test
    void aDeletionThatHasFailedIsRepeated() throws IOException {
        start(2);
        FileRef file = commit("t", CopyPlacement.modelVersion());
        nodes.get(1).disk().failsDeletions = true;
        drop("t");
        runMaintenance();
        assertThat(copiesOf(file)).containsExactly(1);

        nodes.get(1).disk().failsDeletions = false;
        runMaintenance();
        assertThat(copiesOf(file)).isEmpty();
    }

    @Test
    void aSearchFindsOnlyFilesOfWhichOneCopyCanBeReadWhole() throws IOException {
        start(2);
        List<FileRef> files = new ArrayList<>();
        for (String name : List.of("sound", "one copy", "no copy")) {
            files.add(commit(name, CopyPlacement.modelVersion()));
        }
        flipBit(0, files.get(1), 10);
        flipBit(0, files.get(2), 3_000_000);
        flipBit(1, files.get(2), 3_000_000);
        nodes.forEach(node -> FileSearch.serve(node.cluster().rpc(), KeptCopies.none(node.disk()), Duration.ZERO));

        var search = new FileSearch(
                nodes.getFirst().cluster().rpc(), cluster.catalog().snapshot(), List.of());
        search.seek(files);
        assertThat(files).map(file -> search.foundAll(List.of(file))).containsExactly(true, true, false);
    }

    @Test
    void aNodeWithStrayCopiesIsUncountedWhileAManifestIsOutOfReach() throws IOException {
        start(2);
        FileRef file = commit("t", CopyPlacement.modelVersion());
        try (OpenLease open = store(0).openLease("test")) {
            var listing = new Manifest(List.of(file), new byte[0]);
            publish(
                    open.lease(),
                    "t",
                    store(0).writeManifest(open.lease(), CopyPlacement.table(), listing)
                            .ref());
        }
        start(2);
        Files.copy(copy(0, file), copy(2, file));
        nodes.set(2, open(cluster.start(nodes.get(2).cluster().self())));
        cluster.lead(id(3));
        nodes.removeFirst().cluster().close();
        nodes.removeFirst().cluster().close();
        runMaintenance();
        assertThat(store(1).status().uncounted()).containsExactly(id(0));
    }

    @Test
    void filesWithOneKeyMeetWhoeverWritesThem() throws IOException {
        start(6);
        Lease lease = store(0).openLease("test").lease();
        assertThat(nodes.stream()
                        .map(node -> node.store()
                                .write(lease, CopyPlacement.table().byKey(5), ByteBuffer.allocate(0))
                                .machines())
                        .distinct())
                .hasSize(1);
    }

    @Test
    void oneMachineTakesTablesButNoModelAndCatchesUpWhenOthersJoin() throws IOException {
        start(1);
        FileRef file = commit("t", CopyPlacement.table());
        assertThatThrownBy(() -> commit("m", CopyPlacement.modelVersion()))
                .hasMessage("This needs 2 copies on as many machines, but the cluster has only 1 that can store files");
        start(3);
        runMaintenance();
        assertThat(copiesOf(file)).hasSize(3);
    }

    @Test
    void aPeerThatFailsInTheMiddleOfAFileIsReplaced() throws IOException {
        start(4);
        var messages = new AtomicInteger();
        cluster.network().deliverIf((_, to) -> !to.equals(id(1)) || messages.incrementAndGet() <= 2);
        StoredFile stored = store(0).write(
                        store(0).openLease("test").lease(), CopyPlacement.modelVersion(), ByteBuffer.wrap(bytes));
        assertThat(messages).hasValueGreaterThan(2);
        assertThat(stored.machines()).hasSize(2).doesNotContain("machine-1");
        assertThat(store(3).readAll(stored.ref())).isEqualTo(bytes);
    }

    /** The copy would be on the disk but on no list, and the handler of the call would only tell its caller. */
    @Test
    void aPeerThatRunsOutOfMemoryWhileItInstallsACopyEnds() throws IOException, InterruptedException {
        start(2);
        Lease lease = store(0).openLease("test").lease();
        nodes.get(1).disk().runsOutOfMemory = true;
        var uncaught = new CompletableFuture<Throwable>();
        Thread.ofPlatform()
                .uncaughtExceptionHandler((_, failure) -> uncaught.complete(failure))
                .start(() -> assertThatThrownBy(
                                () -> store(0).write(lease, CopyPlacement.modelVersion(), ByteBuffer.allocate(1)))
                        .isInstanceOf(StoreException.class))
                .join();
        assertThat(uncaught).isCompletedWithValue(Indivisible.LEFT_HALF_DONE);
    }

    @Test
    void eachPieceThatAPeerTakesIsASignOfProgress() throws IOException {
        start(2);
        Lease lease = store(0).openLease("test").lease();
        var watch = new ProgressWatch(clock);
        List<Duration> standstills = new ArrayList<>();
        cluster.network().deliverIf((_, to) -> {
            if (to.equals(id(1))) {
                standstills.add(watch.look().duration());
                clock.sleep(Duration.ofHours(1));
            }
            return true;
        });
        watch.during(() -> store(0).write(lease, CopyPlacement.modelVersion(), ByteBuffer.wrap(bytes)));
        assertThat(standstills).hasSizeGreaterThan(2).allMatch(standstill -> standstill.toHours() == 0);
    }

    @Test
    void aGroupThatMovesDuringAWriteRefusesTheFile() throws IOException {
        start(4);
        Lease lease = store(0).openLease("test").lease();
        var messages = new AtomicInteger();
        cluster.network().deliverIf((_, _) -> {
            if (messages.incrementAndGet() == 1) {
                nodes.getFirst().cluster().membership().setState(id(2), Member.State.DRAINING);
                nodes.getFirst().cluster().membership().setState(id(3), Member.State.DRAINING);
                runMaintenance();
            }
            return true;
        });
        StoredFile stored = store(2).write(lease, CopyPlacement.modelVersion(), ByteBuffer.wrap(bytes));
        assertThat(stored.machines()).containsExactly("machine-0", "machine-1");
    }

    @Test
    void piecesOfTwoDamagedCopiesMakeTwoGoodOnes() throws IOException {
        start(2);
        FileRef file = commit("t", CopyPlacement.modelVersion());
        byte[] sound = Files.readAllBytes(copy(0, file));
        flipBit(0, file, 10);
        flipBit(1, file, 3_000_000);

        assertThat(store(0).readAll(file)).isEqualTo(bytes);
        runMaintenance();
        assertThat(copy(0, file)).hasBinaryContent(sound);
        assertThat(copy(1, file)).hasBinaryContent(sound);
    }

    @Test
    void tellsUnreachableFromLost() throws IOException {
        start(4);
        FileRef file = commit("t", CopyPlacement.modelVersion());
        runMaintenance(); // Only the leader can say that a file is still needed.
        Files.delete(copy(0, file));
        nodes.get(1).cluster().close();

        assertThatThrownBy(() -> store(2).readAll(file))
                .hasMessage(
                        "File %s cannot be reached now (machine machine-0 has no good copy; machine machine-1 does not answer); this can be retried",
                        file);

        nodes.getFirst().cluster().membership().remove(id(1));

        assertThatThrownBy(() -> store(2).readAll(file))
                .hasMessageContaining(file + " is lost")
                .isInstanceOfSatisfying(
                        UnreadableFileException.class,
                        e -> assertThat(e.machines()).containsExactly("machine-0", "machine-1"));
    }

    @Test
    void collectsADroppedFileOnlyAfterItsLastReader() throws IOException {
        start(3);
        FileRef file = commit("t", CopyPlacement.table());
        try (PinnedSnapshot _ = store(2).pin()) {
            drop("t");
            runMaintenance();
            assertThat(copiesOf(file)).hasSize(3);
        }
        runMaintenance();
        assertThat(copiesOf(file)).isEmpty();
    }

    @Test
    void theLeaseOfARestartedNodeEndsAndCannotCommit() throws IOException {
        start(3);
        Lease lease = store(1).openLease("test").lease();
        FileRef file = store(2).write(lease, CopyPlacement.table(), ByteBuffer.wrap(bytes))
                .ref();
        Transaction late = lease.guard(Transaction.on(cluster.catalog().snapshot()))
                .put("t", "", List.of(file.toString()))
                .build();
        runMaintenance();
        assertThat(copiesOf(file)).hasSize(3);

        nodes.set(1, open(cluster.start(nodes.get(1).cluster().self())));
        runMaintenance();
        assertThat(copiesOf(file)).isEmpty();
        assertThat(cluster.catalog().commit(late).committed()).isFalse();
        assertThatThrownBy(() -> lease.guard(Transaction.on(cluster.catalog().snapshot())))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.reason()).isEqualTo(Reason.LEASE_ENDED));
    }

    @Test
    void aDrainTakesAlongFilesThatAreNotCommittedYet() throws IOException {
        start(4);
        FileRef scratch = store(2).write(
                        store(0).openLease("test").lease(), CopyPlacement.scratch(), ByteBuffer.wrap(bytes))
                .ref();
        assertThat(copiesOf(scratch)).containsExactly(2);

        nodes.getFirst().cluster().membership().setState(id(2), Member.State.DRAINING);
        runMaintenance();
        assertThat(Member.in(cluster.catalog().snapshot(), id(2))).isEmpty();
        nodes.remove(2).cluster().close();
        assertThat(store(2).readAll(scratch)).isEqualTo(bytes);
        store(2).discard(scratch);
        assertThat(copiesOf(scratch)).isEmpty();
    }

    @Test
    void aDrainWaitsWhileAFileOfTheNodeIsLost() throws IOException {
        start(4);
        FileRef file = commit("t", CopyPlacement.modelVersion());
        Files.delete(copy(0, file));
        Files.delete(copy(1, file));

        nodes.getFirst().cluster().membership().setState(id(1), Member.State.DRAINING);
        runMaintenance();
        assertThat(Member.in(cluster.catalog().snapshot(), id(1))).isPresent();
        drop("t");
        runMaintenance();
        assertThat(Member.in(cluster.catalog().snapshot(), id(1))).isEmpty();
    }

    @Test
    void oneBadCopyHasTheWholeDiskReadAtOnce() throws IOException {
        start(2);
        runMaintenance(); // The scrubbers' first pass finds nothing, and the next is far off.
        FileRef read = commit("read", CopyPlacement.modelVersion());
        FileRef unread = commit("unread", CopyPlacement.modelVersion());
        flipBit(0, read, 10);
        flipBit(0, unread, 3_000_000);

        assertThat(store(0).readAll(read)).isEqualTo(bytes);
        runMaintenance();

        assertThat(copy(0, unread)).hasSameBinaryContentAs(copy(1, unread));
    }

    /** Nobody takes the leaver's place, so no newcomer reads the file either. */
    @Test
    void aDrainKeepsTheOnlyCopyThatHasNotRottedUnnoticed() throws IOException {
        start(3);
        runMaintenance(); // The scrubbers' first pass finds nothing, and the next is far off.
        FileRef file = commit("t", CopyPlacement.table());
        byte[] sound = Files.readAllBytes(copy(0, file));
        flipBit(0, file, 3_000_000);
        flipBit(1, file, 3_000_000);

        setState(Member.State.DRAINING_BY_FORCE, id(2));
        runMaintenance();

        assertThat(Member.in(cluster.catalog().snapshot(), id(2))).isEmpty();
        assertThat(copy(0, file)).hasBinaryContent(sound);
        assertThat(copy(1, file)).hasBinaryContent(sound);
    }

    /** The first round begins the move, and in the second those who stay read their copies. */
    @Test
    void soDoesItIfTheOthersRotAfterTheyWereRead() throws IOException {
        retention = Duration.ofDays(1);
        start(3);
        Member leaver = self(2);
        runMaintenance();
        FileRef file = commit("t", CopyPlacement.table());
        byte[] sound = Files.readAllBytes(copy(0, file));
        setState(Member.State.DRAINING_BY_FORCE, id(2));
        runRounds(2);
        assertThat(CopyGroup.in(cluster.catalog().snapshot(), file.group())
                        .orElseThrow()
                        .nodes())
                .contains(id(2));

        flipBit(0, file, 3_000_000);
        flipBit(1, file, 3_000_000);
        runMaintenance();

        assertThat(Member.in(cluster.catalog().snapshot(), leaver.id())).isEmpty();
        assertThatThrownBy(() -> store(0).readAll(file)).isInstanceOf(LostFileException.class);

        nodes.set(2, open(cluster.start(leaver)));
        runMaintenance();

        assertThat(copy(0, file)).hasBinaryContent(sound);
        assertThat(copy(1, file)).hasBinaryContent(sound);
    }

    @Test
    void aMoveDoesNotEndOnTheReportsOfHoldersThatHaveSinceFoundTheirCopiesBad() throws IOException {
        start(4);
        FileRef file = commit("t", CopyPlacement.modelVersion());
        setState(Member.State.DRAINING, id(1));
        runRounds(2);
        assertThat(groupOf(file).nodes()).containsExactly(id(0), id(1), id(2));

        // The last node is swept after the others have reported.
        cluster.network().deliverIf((_, to) -> {
            if (to.equals(id(3))
                    && copy(0, file).toFile().delete()
                    && copy(2, file).toFile().delete()) {
                assertThat(store(0).locate(List.of(file)).get(file)).hasSize(1);
            }
            return true;
        });
        runRounds(1);
        cluster.network().deliverIf((_, _) -> true);
        assertThat(copiesOf(file)).containsExactly(1);

        runMaintenance();
        assertThat(store(3).readAll(file)).isEqualTo(bytes);
        assertThat(groupOf(file).nodes()).containsExactly(id(0), id(2));
    }

    @Test
    void aCopyThatARecoveryHasLostTrackOfMendsThoseThatHaveRottedUnnoticed() throws IOException {
        start(3);
        runMaintenance();
        FileRef file = commit("t", CopyPlacement.modelVersion());
        int outsider = 3 - copiesOf(file).getFirst() - copiesOf(file).getLast();
        for (int holder : copiesOf(file)) {
            if (Files.notExists(copy(outsider, file))) {
                Files.copy(copy(holder, file), copy(outsider, file));
            }
            flipBit(holder, file, 3_000_000);
        }
        cluster.catalog().beginLineage();
        nodes.set(outsider, open(cluster.start(nodes.get(outsider).cluster().self())));

        runMaintenance();
        runMaintenance();

        assertThat(store(0).readAll(file)).isEqualTo(bytes);
        assertThat(copiesOf(file)).hasSize(2).doesNotContain(outsider);
    }

    @Test
    void aLostManifestProtectsOlderFilesButNotLaterOnes() throws IOException {
        start(2);
        FileRef child = commitUnderALostManifest("t");
        runMaintenance();
        FileRef later = commit("u", CopyPlacement.table());
        drop("u");
        runMaintenance();
        assertThat(copiesOf(child)).hasSize(2);
        assertThat(copiesOf(later)).isEmpty();
        assertThat(store(1).status().missingCopies()).isEqualTo(2);
    }

    /** With the manifest away too, nothing shows maintenance that the group of its children has any files. */
    @Test
    void workersThatRebootWithoutTheirDisksLoseNothingOnceTheDisksAreBack() throws IOException {
        start(6);
        FileRef child;
        try (OpenLease open = store(0).openLease("test")) {
            child = store(2).write(open.lease(), CopyPlacement.modelVersion(), ByteBuffer.wrap(bytes))
                    .ref();
            var manifest = new Manifest(List.of(child), new byte[0]);
            publish(
                    open.lease(),
                    "t",
                    store(4).writeManifest(open.lease(), CopyPlacement.modelVersion(), manifest)
                            .ref());
        }
        List<Member> withDisks =
                nodes.stream().map(node -> node.cluster().self()).toList();

        for (int index = 2; index < 6; index++) {
            nodes.set(index, open(cluster.start(withEmptyDisk(withDisks.get(index)))));
        }
        runMaintenance();
        for (int index = 2; index < 6; index++) {
            nodes.set(index, open(cluster.start(withDisks.get(index))));
        }
        runMaintenance();

        assertThat(copiesOf(child)).containsExactly(2, 3);
        assertThat(store(0).readAll(child)).isEqualTo(bytes);
    }

    @Test
    void aDiskThatComesBackAfterItsGroupHasMovedOnMendsWhatTheGroupHasLostSince() throws IOException {
        start(3);
        FileRef file = commit("t", CopyPlacement.modelVersion());
        int away = copiesOf(file).getLast();
        Member withDisk = nodes.get(away).cluster().self();
        nodes.set(away, open(cluster.start(withEmptyDisk(withDisk))));
        runMaintenance();
        assertThat(groupOf(file).nodes()).doesNotContain(withDisk.id());
        for (int holder : copiesOf(file)) {
            flipBit(holder, file, 3_000_000);
        }

        nodes.set(away, open(cluster.start(withDisk)));
        runMaintenance();

        assertThat(store(0).readAll(file)).isEqualTo(bytes);
        assertThat(copiesOf(file)).hasSize(2);
    }

    @Test
    void aWriteHasTwoCopiesWhileADrainWaitsForAnotherMachine() throws IOException {
        start(3);
        commit("before", CopyPlacement.table());
        setState(Member.State.DRAINING_BY_FORCE, id(1), id(2));
        runMaintenance();

        FileRef file = commit("during", CopyPlacement.table());
        runMaintenance();
        assertThat(copiesOf(file)).containsExactly(0, 1);
        assertThat(waits()).containsExactly("another machine that can take the copies of machine-1");

        nodes.get(1).cluster().close();
        assertThatThrownBy(() -> commit("alone", CopyPlacement.table())).hasMessageContaining("Too few machines");

        restart(1);
        start(1);
        runMaintenance();
        assertThat(Member.in(cluster.catalog().snapshot(), id(1))).isEmpty();
        assertThat(copiesOf(file)).contains(0, 3);
    }

    @Test
    void aWriteOnNodesWithoutTheirDisksOutlivesTheReturnOfTheDisks() throws IOException {
        start(4);
        commit(2, "old", CopyPlacement.modelVersion());
        List<Member> withDisks = List.of(self(2), self(3));
        replaceDisks(2, 3);

        FileRef file = commit(2, "new", CopyPlacement.modelVersion());
        runMaintenance();
        nodes.set(2, open(cluster.start(withDisks.getFirst())));
        nodes.set(3, open(cluster.start(withDisks.getLast())));
        runMaintenance();

        assertThat(store(0).readAll(file)).isEqualTo(bytes);
        assertThat(copiesOf(file)).hasSize(2);
    }

    /** No file is missed meanwhile, since the third node has them all. */
    @Test
    void aWriteOnTwoOfThreeNodesWithoutTheirDisksOutlivesTheReturnOfTheDisks() throws IOException {
        start(3);
        commit("old", CopyPlacement.table());
        List<Member> withDisks = List.of(self(1), self(2));
        replaceDisks(1, 2);

        List<FileRef> files = IntStream.range(0, 3)
                .mapToObj(writer -> commit(writer, "new" + writer, CopyPlacement.modelVersion()))
                .toList();
        runMaintenance();
        nodes.set(1, open(cluster.start(withDisks.getFirst())));
        nodes.set(2, open(cluster.start(withDisks.getLast())));
        runMaintenance();

        for (FileRef file : files) {
            assertThat(store(0).readAll(file)).isEqualTo(bytes);
            assertThat(copiesOf(file)).hasSize(2);
        }
    }

    @Test
    void theLastNodeWithItsFirstDiskDoesNotGetEveryFile() throws IOException {
        start(4);
        replaceDisks(1, 2, 3);

        assertThat(copiesOf(commit(3, "t", CopyPlacement.modelVersion()))).containsExactly(2, 3);
    }

    @Test
    void aGatewayWhoseCatalogStandsStillKeepsItsOwnFilesButNotLaterOnes() throws IOException {
        start(2);
        FileRef earlier = commit("earlier", CopyPlacement.table());
        ClusterNode gateway = cluster.start(new Member(
                "stuck", new Address("127.0.0.1", 9), "stuck", "default", true, false, 1, 1, Member.State.ACTIVE));
        Snapshot reached = cluster.catalog().snapshot();
        Catalog stuck = overriding(
                Catalog.class,
                overriding(Catalog.class, gateway.catalog(), "latest", () -> reached),
                "snapshot",
                () -> reached);
        nodes.add(open(overriding(ClusterNode.class, gateway, "catalog", () -> stuck)));
        drop("earlier");
        runMaintenanceBeyondTheGracePeriod();

        FileRef later = commit("later", CopyPlacement.table());
        drop("later");
        runMaintenanceBeyondTheGracePeriod();

        assertThat(copiesOf(earlier)).hasSize(2);
        assertThat(copiesOf(later)).isEmpty();
    }

    /** The gateway has passed the round's revision, but the leader is further on still. */
    @Test
    void aGatewayKeepsTheFilesOfTheCatalogThatItWouldGoBackToUntilItHasCaughtUp() throws IOException {
        start(2);
        FileRef earlier = commit("earlier", CopyPlacement.table());
        ClusterNode gateway = cluster.start(new Member(
                "behind", new Address("127.0.0.1", 9), "behind", "default", true, false, 1, 1, Member.State.ACTIVE));
        AtomicBoolean catchingUp = new AtomicBoolean(true);
        Catalog behind = overriding(Catalog.class, gateway.catalog(), "isCatchingUp", catchingUp::get);
        nodes.add(open(overriding(ClusterNode.class, gateway, "catalog", () -> behind)));
        drop("earlier");
        runMaintenanceBeyondTheGracePeriod();
        assertThat(copiesOf(earlier)).hasSize(2);

        catchingUp.set(false);
        runMaintenanceBeyondTheGracePeriod();
        assertThat(copiesOf(earlier)).isEmpty();
    }

    @Test
    @KnownBug(value = "drop-frees-nothing-while-a-gateway-is-down", failsWith = "the copies of the dropped table")
    void aDropFreesItsSpaceWhileAGatewayIsDown() throws IOException {
        start(2);
        FileRef file = commit("t", CopyPlacement.table());
        cluster.start(new Member(
                        "down", new Address("127.0.0.1", 9), "down", "default", true, false, 1, 1, Member.State.ACTIVE))
                .close();
        drop("t");
        runMaintenanceBeyondTheGracePeriod();

        assertThat(copiesOf(file)).as("the copies of the dropped table").isEmpty();
    }

    /** The gateway comes back for long enough to be sent the log, but is never heard from. */
    @Test
    void aGatewayThatIsTakenForDownKeepsTheFilesOfTheLogThatItWasSent() throws IOException {
        AtomicLong progress = new AtomicLong();
        ClusterNode leader = cluster.addNode();
        Catalog catalog = overriding(Catalog.class, leader.catalog(), "progressOf", progress::get);
        nodes.add(open(overriding(ClusterNode.class, leader, "catalog", () -> catalog)));
        start(1);
        cluster.start(new Member(
                "silent", new Address("127.0.0.1", 9), "silent", "default", true, false, 1, 1, Member.State.ACTIVE));
        runMaintenanceBeyondTheGracePeriod();

        FileRef named = commit("sent", CopyPlacement.table());
        progress.incrementAndGet();
        drop("sent");
        runMaintenance();
        FileRef unnamed = commit("never sent", CopyPlacement.table());
        drop("never sent");
        runMaintenanceBeyondTheGracePeriod();

        assertThat(copiesOf(named)).hasSize(2);
        assertThat(copiesOf(unnamed)).isEmpty();
    }

    /** The gateway is sent a commit after a round has taken its snapshot, and before the round looks at its progress. */
    @Test
    void aGatewayThatIsTakenForDownKeepsTheFilesThatItWasSentDuringARound() throws IOException {
        AtomicLong progress = new AtomicLong();
        AtomicReference<Runnable> duringTheRound = new AtomicReference<>(() -> {});
        ClusterNode leader = cluster.addNode();
        Catalog catalog = overriding(Catalog.class, leader.catalog(), "progressOf", () -> {
            duringTheRound.getAndSet(() -> {}).run();
            return progress.get();
        });
        nodes.add(open(overriding(ClusterNode.class, leader, "catalog", () -> catalog)));
        start(1);
        cluster.start(new Member(
                "silent", new Address("127.0.0.1", 9), "silent", "default", true, false, 1, 1, Member.State.ACTIVE));
        runMaintenanceBeyondTheGracePeriod();

        AtomicReference<FileRef> named = new AtomicReference<>();
        duringTheRound.set(() -> {
            named.set(commit("sent", CopyPlacement.table()));
            progress.incrementAndGet();
        });
        runMaintenance();
        drop("sent");
        runMaintenanceBeyondTheGracePeriod();

        assertThat(copiesOf(named.get())).hasSize(2);
    }

    @Test
    void nodesThatAllLackTheirDisksTakeNoWriteUntilWhatIsLostHasBeenDropped() throws IOException {
        start(2);
        commit("old", CopyPlacement.table());
        start(1); // Its disk holds nothing, but is as sure to be put back as the others.
        replaceDisks(0, 1, 2);
        runMaintenance();

        assertThatThrownBy(() -> commit("new", CopyPlacement.table()))
                .hasMessageContainingAll("machine-0, machine-1", "Put the disks back");

        drop("old");
        runMaintenance();
        assertThat(copiesOf(commit("new", CopyPlacement.table()))).hasSize(3);
    }

    @Test
    @KnownBug(value = "writes-are-lost-if-disks-replaced-in-turn-return-together", failsWith = "is lost")
    void aWriteStaysReadableWhenDisksThatWereMislaidInTurnReturnTogether() throws IOException {
        start(2);
        commit("old", CopyPlacement.table());
        List<Member> withDisks = List.of(self(0), self(1));
        for (int node = 0; node < 2; node++) {
            replaceDisks(node);
            runMaintenance();
        }
        FileRef file = commit("new", CopyPlacement.table());

        for (int node = 0; node < 2; node++) {
            nodes.set(node, open(cluster.start(withDisks.get(node))));
        }
        runMaintenance();

        assertThat(store(0).readAll(file)).isEqualTo(bytes);
    }

    /** The only copies are then in folders on which no node runs, so nothing can read them before one of those is back. */
    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true", "1, true"})
    void aWriteOutlivesDisksThatWereMislaidInTurnAndReturnTogether(int needed, boolean asFurtherNode)
            throws IOException {
        start(2);
        FileRef old = commit("old", CopyPlacement.table());
        List<Member> withDisks = List.of(self(0), self(1));
        for (int node = 0; node < 2; node++) {
            replaceDisks(node);
            runMaintenance();
        }
        List<Member> standIns = List.of(self(0), self(1));
        FileRef file;
        FileRef root;
        try (OpenLease open = store(0).openLease("test")) {
            file = store(0).write(open.lease(), CopyPlacement.modelVersion(), ByteBuffer.wrap(bytes))
                    .ref();
            root = manifest(open.lease(), List.of(file));
            publish(open.lease(), "new", root);
        }

        for (int node = 0; node < 2; node++) {
            nodes.set(node, open(cluster.start(withDisks.get(node))));
        }
        // An empty group would be given up after ten grace periods.
        for (int twice = 0; twice < 6; twice++) {
            runMaintenanceBeyondTheGracePeriod();
        }

        String[] folders = standIns.stream()
                .map(standIn -> "folder of node " + standIn.id())
                .toArray(String[]::new);
        assertThatThrownBy(() -> store(0).readManifest(root))
                .isInstanceOf(LostFileException.class)
                .hasMessageContainingAll(folders);
        assertThat(store(0).status().lostFiles()).isEqualTo(1);
        assertThat(waits()).anySatisfy(wait -> assertThat(wait).contains(folders));
        assertThat(store(0).readAll(old)).isEqualTo(bytes);

        if (asFurtherNode) {
            nodes.add(open(cluster.start(asWorkerOnAnotherPort(standIns.get(needed)))));
            runMaintenance();
            setState(Member.State.DRAINING, id(2));
            runMaintenance();
            assertThat(Member.in(cluster.catalog().snapshot(), id(2))).isEmpty();
            nodes.remove(2).cluster().close();
        } else {
            nodes.set(needed, open(cluster.start(standIns.get(needed))));
            runMaintenance();
            assertThat(store(0).status().missingCopies()).isZero();
            nodes.set(needed, open(cluster.start(withDisks.get(needed))));
        }
        runMaintenance();

        assertThat(store(0).readManifest(root).children()).containsExactly(file);
        for (FileRef each : List.of(old, file)) {
            assertThat(store(0).readAll(each)).isEqualTo(bytes);
            assertThat(copiesOf(each)).containsExactly(0, 1);
        }
        assertThat(store(0).status().missingCopies()).isZero();
    }

    @Test
    void aWriteOnNodesWithoutTheirDisksGetsACopyOnOneWhoseDiskWasReplacedLongAgo() throws IOException {
        start(3);
        replaceDisks(2);
        commit("table", CopyPlacement.table());
        commit("old", CopyPlacement.modelVersion());
        List<Member> withDisks = List.of(self(0), self(1));
        replaceDisks(0, 1);
        FileRef file = commit("new", CopyPlacement.modelVersion());

        for (int node = 0; node < 2; node++) {
            nodes.set(node, open(cluster.start(withDisks.get(node))));
        }
        runMaintenance();
        assertThat(store(0).readAll(file)).isEqualTo(bytes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteDoesNotRelyOnANodeWhoseMislaidDiskHeldNothing(boolean eldestRejoins) throws IOException {
        start(3);
        replaceDisks(2);
        commit("table", CopyPlacement.table());
        commit("old", CopyPlacement.modelVersion());
        start(1);
        Map<Integer, Member> withDisks = Map.of(0, self(0), 1, self(1), 3, self(3));
        replaceDisks(3, 0, 1);
        if (eldestRejoins) {
            Member was = self(2);
            nodes.set(
                    2,
                    open(cluster.start(new Member(
                            was.id(),
                            was.address(),
                            was.machine(),
                            was.rack(),
                            was.gateway(),
                            true,
                            99,
                            1,
                            was.state()))));
        }
        List<FileRef> files = new ArrayList<>();
        for (int writer = 0; writer < 4; writer++) {
            files.add(commit(writer, "new" + writer, CopyPlacement.modelVersion()));
        }

        for (int node : List.of(0, 1, 3)) {
            nodes.set(node, open(cluster.start(withDisks.get(node))));
        }
        runMaintenance();
        for (FileRef file : files) {
            assertThat(store(0).readAll(file)).isEqualTo(bytes);
        }
    }

    @Test
    void aWriteThatOnlyStandInsCouldTakeSaysWhatToDo() throws IOException {
        start(2);
        commit("old", CopyPlacement.modelVersion());
        start(1);
        replaceDisks(0, 1);
        nodes.removeLast().cluster().close();

        assertThatThrownBy(() -> commit("new", CopyPlacement.modelVersion()))
                .hasMessageContaining("Put the disks back, drop the tables and models that are lost, or add a machine");
        start(1);
        assertThat(store(0).readAll(commit("new", CopyPlacement.modelVersion())))
                .isEqualTo(bytes);
    }

    @Test
    void disksThatAreLostOneAfterAnotherStopNoWriteThoughEachTookAFileAlong() throws IOException {
        start(4);
        commit(0, "first", CopyPlacement.modelVersion());
        commit(2, "second", CopyPlacement.modelVersion());
        replaceDisks(0, 1);
        commit("between", CopyPlacement.table());
        replaceDisks(2, 3);
        runMaintenance();

        assertThat(copiesOf(commit("after", CopyPlacement.table()))).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHolderWhoseDiskTakesNoCopiesIsReplacedThoughItsProcessLives(boolean full) throws IOException {
        start(3);
        FileRef file = commit("t", CopyPlacement.table());
        nodes.get(2).disk().full = full;
        nodes.get(2).disk().failsWrites = !full;
        Files.delete(copy(2, file));
        runMaintenanceBeyondTheGracePeriod();
        assertThat(waits()).containsExactly("the disk of machine-2, which is full or failing");

        start(1);
        runMaintenance();

        assertThat(copiesOf(file)).containsExactly(0, 1, 3);
        assertThat(groupOf(file).nodes()).containsExactly(id(0), id(1), id(3));
    }

    @Test
    void aDrainPassesOverAFullDiskAndGivesUpOnAFailingOne() throws IOException {
        start(3);
        FileRef file = commit("t", CopyPlacement.table());
        start(3);
        nodes.get(3).disk().full = true;
        nodes.get(4).disk().failsWrites = true;

        setState(Member.State.DRAINING, id(2));
        runMaintenance();
        assertThat(groupOf(file).nodes()).doesNotContain(id(3));
        runMaintenanceBeyondTheGracePeriod();

        assertThat(Member.in(cluster.catalog().snapshot(), id(2))).isEmpty();
        assertThat(copiesOf(file)).contains(0, 1, 5);
    }

    @Test
    void aDrainThatIsNotForcedWaitsUntilTheSpareMachineHasRoom() throws IOException {
        start(3);
        FileRef file = commit("t", CopyPlacement.table());
        start(1);
        nodes.get(3).disk().full = true;

        setState(Member.State.DRAINING, id(2));
        runMaintenanceBeyondTheGracePeriod();
        assertThat(Member.in(cluster.catalog().snapshot(), id(2))).isPresent();
        assertThat(waits()).containsExactly("another machine that can take the copies of machine-2");

        nodes.get(3).disk().full = false;
        runMaintenance();
        assertThat(Member.in(cluster.catalog().snapshot(), id(2))).isEmpty();
        assertThat(copiesOf(file)).contains(0, 1, 3);
    }

    @Test
    void aGroupThatSeemsEmptyStaysWhileAManifestIsUnread() throws IOException {
        start(2);
        FileRef child;
        FileRef root;
        try (OpenLease open = store(0).openLease("test")) {
            child = store(0).write(open.lease(), CopyPlacement.modelVersion(), ByteBuffer.allocate(1))
                    .ref();
            root = manifest(open.lease(), List.of(child));
            publish(open.lease(), "t", root);
        }
        for (int node = 0; node < 2; node++) {
            Files.delete(copy(node, child));
            Files.delete(copy(node, root));
            restart(node);
        }
        IntStream.range(0, 7).forEach(_ -> runMaintenanceBeyondTheGracePeriod());
        assertThat(CopyGroup.in(cluster.catalog().snapshot(), child.group())).isPresent();

        drop("t");
        IntStream.range(0, 7).forEach(_ -> runMaintenanceBeyondTheGracePeriod());
        assertThat(CopyGroup.in(cluster.catalog().snapshot(), child.group())).isEmpty();
    }

    @Test
    void aForgottenGroupIsRecordedAgainWhenACopyOfALiveFileTurnsUp() throws IOException {
        start(3);
        FileRef file = commit("t", CopyPlacement.table());
        drop(CopyGroup.key(file.group()));
        for (int node = 0; node < 2; node++) {
            Files.delete(copy(node, file));
            restart(node);
        }

        runMaintenance();

        assertThat(store(0).status().lostFiles()).isZero();
        assertThat(store(0).locate(List.of(file)).get(file)).hasSize(3);
        assertThat(groupOf(file).moving()).isFalse();
    }

    @Test
    void filesThatCannotBeReachedDoNotHoldUpTheRepairOfOthers() throws IOException {
        start(2);
        Lease lease = store(0).openLease("test").lease();
        List<FileRef> files = new ArrayList<>();
        for (int count = 0; count < 40; count++) {
            files.add(store(0).write(lease, CopyPlacement.modelVersion(), ByteBuffer.allocate(1))
                    .ref());
        }
        start(1);
        FileRef reachable = write(lease, 1);
        files.add(reachable);
        publish(lease, "t", manifest(lease, files));
        nodes.get(1).cluster().close();
        for (FileRef file : files) {
            Files.delete(copy(0, file));
        }
        restart(0);
        nodes.remove(1);
        // The leader learns how rare each file is before any can be fetched.
        nodes.getFirst().disk().full = true;
        runMaintenance();
        nodes.getFirst().disk().full = false;

        runMaintenance();

        assertThat(copiesOf(reachable)).containsExactly(0, 1);
    }

    @Test
    void aDrainEndsBesideADeadDiskOnceTwoOtherMachinesHaveItsFiles() throws IOException {
        start(3);
        FileRef file = commit("t", CopyPlacement.table());
        start(1);
        nodes.get(1).disk().failsWrites = true;
        Files.delete(copy(1, file));

        setState(Member.State.DRAINING_BY_FORCE, id(2));
        runMaintenanceBeyondTheGracePeriod();

        assertThat(Member.in(cluster.catalog().snapshot(), id(2))).isEmpty();
        assertThat(copiesOf(file)).contains(0, 3);
    }

    @Test
    void aDeadNodeDrainsWhileAJobKeepsItsSpoolButNotWhileAWriteIsUnderWay() throws IOException {
        start(4);
        try (OpenLease spool = store(0).openScratchLease("spool")) {
            OpenLease write = store(0).openLease("write");
            FileRef file = store(3).write(spool.lease(), CopyPlacement.upTo(2), ByteBuffer.wrap(bytes))
                    .ref();
            String dead = id(3);
            assertThat(groupOf(file).nodes()).contains(dead);
            nodes.remove(3).cluster().close();

            setState(Member.State.DRAINING, dead);
            runMaintenance();
            assertThat(Member.in(cluster.catalog().snapshot(), dead)).isPresent();

            write.close();
            runMaintenance();
            assertThat(Member.in(cluster.catalog().snapshot(), dead))
                    .as("the dead node")
                    .isEmpty();
            assertThat(copiesOf(file)).hasSize(2);
        }
    }

    @Test
    void aDeadNodeDrainsThoughItSharesAnEmptyGroupWithAnotherButNotWhileAWriteIsUnderWay() throws IOException {
        start(5);
        put(groupOfTheLastTwoNodes());
        String dead = id(4);
        try (var _ = store(0).openScratchLease("spool")) {
            OpenLease write = store(0).openLease("write");
            nodes.removeLast().cluster().close();
            nodes.removeLast().cluster().close();

            setState(Member.State.DRAINING, dead);
            runMaintenance();
            assertThat(Member.in(cluster.catalog().snapshot(), dead)).isPresent();

            write.close();
            runMaintenance();
            assertThat(Member.in(cluster.catalog().snapshot(), dead))
                    .as("the dead node")
                    .isEmpty();
        }
    }

    @Test
    void aFileThatIsCommittedLateKeepsTheGroupOfTwoDeadNodes() throws IOException {
        start(2);
        try (OpenLease write = store(0).openLease("write")) {
            FileRef file = write(write.lease(), bytes.length);
            start(3);
            List<String> dead = List.of(id(0), id(1));
            nodes.removeFirst().cluster().close();
            nodes.removeFirst().cluster().close();
            cluster.lead(id(0));

            setState(Member.State.DRAINING, dead.getFirst());
            runMaintenance();
            publish(write.lease(), "t", file);
            runMaintenance();

            assertThat(groupOf(file).staying().map(CopyGroup.Holder::node)).containsExactlyInAnyOrderElementsOf(dead);
            assertThat(Member.in(cluster.catalog().snapshot(), dead.getFirst())).isPresent();
        }
    }

    @Test
    void theDrainOfAllWhoHoldAFileAsksForThemAndNotForAnotherMachine() throws IOException {
        start(2);
        FileRef file = commit("t", CopyPlacement.table());
        start(3);
        String[] dead = {id(0), id(1)};
        nodes.removeFirst().cluster().close();
        nodes.removeFirst().cluster().close();
        cluster.lead(id(0));

        setState(Member.State.DRAINING, dead);
        runMaintenance();

        assertThat(waits())
                .singleElement()
                .asString()
                .startsWith("an answer from machine-0, machine-1")
                .contains(file.toString(), "start empty nodes at their addresses");
    }

    private CopyGroup groupOfTheLastTwoNodes() {
        return new CopyGroup(
                7,
                2,
                nodes.subList(nodes.size() - 2, nodes.size()).stream()
                        .map(node -> CopyGroup.Holder.of(node.cluster().self()))
                        .toList());
    }

    @Test
    void aDeadNodeDrainsBesideALostManifestThatItNeverHeld() throws IOException {
        start(2);
        commitUnderALostManifest("unlucky");
        start(2);
        FileRef file = commit(3, "t", CopyPlacement.modelVersion());
        String dead = id(3);
        assertThat(groupOf(file).nodes()).contains(dead);
        nodes.remove(3).cluster().close();

        setState(Member.State.DRAINING, dead);
        runMaintenance();

        assertThat(Member.in(cluster.catalog().snapshot(), dead)).isEmpty();
        assertThat(copiesOf(file)).hasSize(2);
    }

    @Test
    void aLostManifestProtectsNoFileThatWasWrittenAfterItThoughBeforeTheFirstRound() throws IOException {
        start(2);
        FileRef child = commitUnderALostManifest("unlucky");
        FileRef later = commit("later", CopyPlacement.table());
        runMaintenance();

        drop("later");
        runMaintenance();

        assertThat(copiesOf(later)).isEmpty();
        assertThat(copiesOf(child)).hasSize(2);
        assertThat(store(0).status().lostFiles()).isEqualTo(1);
    }

    @Test
    void anExcerptOfALostManifestSparesWhatMayBeInItAndNoOtherFile() throws IOException {
        start(2);
        FileRef unrelated = commit("unrelated", CopyPlacement.table());
        FileRef wanted;
        FileRef unwanted;
        FileRef mislaid;
        try (OpenLease open = store(0).openLease("test")) {
            wanted = write(open.lease(), 200);
            unwanted = write(open.lease(), 201);
            mislaid = manifest(open.lease(), List.of(unwanted, manifest(open.lease(), List.of(wanted))));
            publish(open.lease(), "t", mislaid);
        }
        Path aside = Files.move(copy(0, mislaid), directory.resolve("aside"));
        Files.delete(copy(1, mislaid));
        try (OpenLease open = store(0).openLease("test")) {
            var successor = new Manifest(List.of(mislaid), new byte[0], Map.of(0, new ManifestExcerpt(20, 10)));
            publish(
                    open.lease(),
                    "t",
                    store(0).writeManifest(open.lease(), CopyPlacement.table(), successor)
                            .ref());
        }
        drop("unrelated");
        runMaintenance();
        assertThat(copiesOf(unrelated)).isEmpty();
        assertThat(copiesOf(unwanted)).isEmpty();
        assertThat(store(0).status().lostFiles()).isEqualTo(1);

        Files.move(aside, copy(0, mislaid));
        restart(0);
        runMaintenance();
        assertThat(copiesOf(mislaid)).hasSize(2);
        assertThat(copiesOf(wanted)).hasSize(2);
        assertThat(store(0).status().missingCopies()).isZero();

        drop("t");
        runMaintenance();
        assertThat(nodes.getLast().directory()).isEmptyDirectory();
    }

    @Test
    void aManifestIsKeptWholeUntilOnlyAnExcerptOfItIsWanted() throws IOException {
        start(1);
        try (OpenLease open = store(0).openLease("test")) {
            FileRef wanted = write(open.lease(), 200);
            FileRef unwanted = write(open.lease(), 220);
            FileRef whole = manifest(open.lease(), List.of(wanted, unwanted));
            var excerpt = new Manifest(List.of(whole), new byte[0], Map.of(0, new ManifestExcerpt(20, 10)));
            FileRef part = store(0).writeManifest(open.lease(), CopyPlacement.table(), excerpt)
                    .ref();
            cluster.catalog()
                    .update(snapshot -> open.lease()
                            .guardAndEnd(Transaction.on(snapshot))
                            .put("whole", "", FileRef.names(List.of(whole)))
                            .put("part", "", FileRef.names(List.of(part)))
                            .build());
            runMaintenance();
            assertThat(copiesOf(unwanted)).hasSize(1);

            drop("whole");
            runMaintenance();
            assertThat(copiesOf(unwanted)).isEmpty();
            assertThat(copiesOf(wanted)).hasSize(1);
            assertThat(copiesOf(whole)).hasSize(1);
        }
    }

    @Test
    void theStatusCountsFilesWhoseHoldersOrWhoseGroupAreGone() throws IOException {
        start(4);
        commit(2, "replaced", CopyPlacement.modelVersion());
        FileRef forgotten = commit("forgotten", CopyPlacement.modelVersion());
        replaceDisks(2, 3);
        drop(CopyGroup.key(forgotten.group()));
        for (int holder : copiesOf(forgotten)) {
            Files.delete(copy(holder, forgotten));
        }
        runMaintenance();

        assertThat(store(0).status().files()).isEqualTo(2);
        assertThat(store(0).status().missingCopies()).isEqualTo(4);
        assertThat(store(0).status().lostFiles()).isEqualTo(2);
    }

    @Test
    void copiesSpreadOverTheRacksAgainWhenARackReturns() throws IOException {
        start(3);
        nodes.add(open(cluster.addNode("far", "other")));
        FileRef before = commit("before", CopyPlacement.table());
        assertThat(copiesOf(before)).contains(3);
        Member far = self(3);
        nodes.remove(3).cluster().close();
        runMaintenanceBeyondTheGracePeriod();
        assertThat(groupOf(before).nodes()).doesNotContain(far.id());
        FileRef during = commit("during", CopyPlacement.modelVersion());

        nodes.add(open(cluster.start(far)));
        runMaintenance();

        assertThat(copiesOf(before)).hasSize(3).contains(3);
        assertThat(copiesOf(during)).hasSize(2).contains(3);
    }

    @Test
    void newFilesSpanRacksOfUnequalSize() throws IOException {
        start(5);
        nodes.add(open(cluster.addNode("far", "other")));

        for (int writer = 0; writer < nodes.size(); writer++) {
            assertThat(copiesOf(commit(writer, "t", CopyPlacement.modelVersion())))
                    .hasSize(2)
                    .contains(writer, 5);
        }
    }

    @Test
    void twoDisksThatEndUpInOneMachineBothKeepTheirCopiesUntilThereIsAnother() throws IOException {
        start(2);
        FileRef file = commit("t", CopyPlacement.modelVersion());
        Member moved = self(1);
        nodes.set(
                1,
                open(cluster.start(new Member(
                        moved.id(),
                        moved.address(),
                        "machine-0",
                        moved.rack(),
                        false,
                        true,
                        1,
                        moved.memoryBytes(),
                        moved.state()))));
        runMaintenance();
        assertThat(copiesOf(file)).containsExactly(0, 1);

        start(1);
        runMaintenance();
        assertThat(copiesOf(file)).containsExactly(0, 2);
    }

    @Test
    void aFolderThatIsAwayLosesNothingAndItsCopiesCountAgainWithoutBeingWritten() throws IOException {
        start(1);
        FileRef file = commit("t", CopyPlacement.table());
        FileRef dropped = commit("dropped", CopyPlacement.table());
        Path away = Files.move(nodes.getFirst().directory(), directory.resolve("away"));
        assertThatThrownBy(() -> store(0).readAll(file)).hasMessageContaining("this can be retried");
        runMaintenance();

        Files.move(away, nodes.getFirst().directory());
        nodes.getFirst().disk().full = true;
        drop("dropped");

        assertThat(store(0).readAll(file)).isEqualTo(bytes);
        runMaintenance();
        assertThat(store(0).status().missingCopies()).isZero();
        assertThat(copiesOf(dropped)).isEmpty();
    }

    @Test
    void aLostFileIsBackAsSoonAsACopyIs() throws IOException {
        start(2);
        FileRef file = commit("t", CopyPlacement.table());
        Path aside = Files.move(copy(0, file), directory.resolve("aside"));
        Files.delete(copy(1, file));
        restart(0);
        runMaintenance();
        assertThatThrownBy(() -> store(1).readAll(file)).isInstanceOf(LostFileException.class);

        Files.move(aside, copy(0, file));

        assertThat(store(1).readAll(file)).isEqualTo(bytes);
        runMaintenance();
        assertThat(store(0).status().missingCopies()).isZero();
        assertThat(store(0).status().lostFiles()).isZero();
    }

    @Test
    void aReadErrorOnEveryHolderIsNoLoss() throws IOException {
        start(2);
        FileRef file = commit("t", CopyPlacement.table());
        nodes.forEach(node -> node.disk().failsReads = true);

        assertThatThrownBy(() -> store(0).readAll(file))
                .hasMessageContainingAll("machine-1 cannot read its disk", "this can be retried");

        nodes.forEach(node -> node.disk().failsReads = false);
        assertThat(store(0).readAll(file)).isEqualTo(bytes);
    }

    @Test
    void aReaderWhosePinHasLapsedIsToldToRetry() throws IOException {
        start(4);
        FileRef file = commit("t", CopyPlacement.modelVersion());
        try (PinnedSnapshot _ = store(3).pin()) {
            drop("t");
            letLeasesLapse(3);
            assertThat(copiesOf(file)).isEmpty();

            for (int reader : List.of(2, 3)) {
                assertThatThrownBy(() -> store(reader).readAll(file))
                        .isNotInstanceOf(LostFileException.class)
                        .hasMessageContaining("has expired; the statement can be retried");
            }

            restart(0);
            assertThatThrownBy(() -> store(3).readAll(file)).hasMessageContaining("this can be retried");
        }
    }

    @Test
    void aCollectedFileIsNotCalledLostWhileANewerManifestIsOutOfReach() throws IOException {
        start(2);
        FileRef collected = commitAndCollect();
        try (OpenLease open = store(0).openLease("test")) {
            publish(open.lease(), "newer", manifest(open.lease(), List.of()));
        }
        nodes.forEach(node -> node.disk().failsReads = true);
        runMaintenance();
        nodes.forEach(node -> node.disk().failsReads = false);

        assertThatThrownBy(() -> store(1).readAll(collected)).hasMessageContaining("can be retried");
    }

    @Test
    void aCollectedFileIsNotCalledLostWhileANewerManifestIs() throws IOException {
        start(3);
        FileRef collected = commit("t", CopyPlacement.modelVersion());
        try (PinnedSnapshot _ = store(2).pin()) {
            drop("t");
            letLeasesLapse(2);
            assertThat(copiesOf(collected)).isEmpty();
            commitUnderALostManifest("newer");
            runMaintenance();

            for (int reader : List.of(1, 2)) {
                assertThatThrownBy(() -> store(reader).readAll(collected)).hasMessageContaining("can be retried");
            }
        }
    }

    @Test
    void aFileOfALapsedLeaseIsNotCalledLostWhileANewerManifestIs() throws IOException {
        start(3);
        try (OpenLease open = store(2).openLease("test")) {
            FileRef collected = store(0).write(open.lease(), CopyPlacement.modelVersion(), ByteBuffer.wrap(bytes))
                    .ref();
            letLeasesLapse(2);
            commitUnderALostManifest("newer");
            runMaintenance();

            assertThatThrownBy(() -> store(1).readAll(collected)).hasMessageContaining("can be retried");
        }
    }

    /** A reader that has the manifest in its cache would otherwise try for ever. */
    @Test
    void aFileThatIsLostWithItsManifestIsCalledLostOnceNoLapsedPinCanNameIt() throws IOException {
        start(3);
        FileRef child = commitUnderALostManifest("t");
        for (int holder : copiesOf(child)) {
            Files.delete(copy(holder, child));
        }
        try (PinnedSnapshot _ = store(2).pin()) {
            letLeasesLapse(2);
        }

        try (PinnedSnapshot _ = store(2).pin()) {
            runMaintenance();
            assertThatThrownBy(() -> store(1).readAll(child)).isInstanceOf(LostFileException.class);
        }
    }

    @Test
    void aLapsedPinStaysLapsedWhenItsNodeTakesAnother() throws IOException {
        start(3);
        FileRef collected = commit("t", CopyPlacement.modelVersion());
        try (PinnedSnapshot _ = store(2).pin()) {
            drop("t");
            letLeasesLapse(2);
            store(2).pin().close();
            runMaintenance();

            assertThatThrownBy(() -> store(1).readAll(collected))
                    .hasMessageContaining("has expired; the statement can be retried");
            assertThat(store(0).status().lostFiles()).isZero();
        }
    }

    private void letLeasesLapse(int node) {
        cluster.network().deliverIf((_, to) -> !to.equals(id(node)));
        runMaintenanceBeyondTheGracePeriod();
        cluster.network().deliverIf((_, _) -> true);
    }

    private FileRef commitAndCollect() {
        FileRef file = commit("collected", CopyPlacement.table());
        drop("collected");
        runMaintenance();
        assertThat(copiesOf(file)).isEmpty();
        return file;
    }

    /** Maintenance deletes a retiring group once the leases from before its retirement have ended, whoever is silent. */
    @Test
    void aRetiringGroupTakesNoFileOfALaterLeaseThoughItsHoldersHaveNotHeard() throws IOException {
        var heard = new AtomicReference<Snapshot>();
        for (int index = 0; index < 2; index++) {
            ClusterNode node = cluster.addNode();
            Catalog lagging = overriding(
                    Catalog.class,
                    node.catalog(),
                    "latest",
                    () -> heard.get() == null ? node.catalog().latest() : heard.get());
            nodes.add(open(overriding(ClusterNode.class, node, "catalog", () -> lagging)));
        }
        CopyGroup group = groupOf(commit("t", CopyPlacement.modelVersion()));
        heard.set(cluster.catalog().snapshot());
        put(group.with(
                group.holders().stream().map(holder -> holder.leaving(true)).toList()));

        assertThat(commit("u", CopyPlacement.modelVersion()).group()).isNotEqualTo(group.id());
    }

    private static <T> T overriding(Class<T> type, T real, String method, Supplier<?> answer) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, called, arguments) ->
                        called.getName().equals(method) ? answer.get() : called.invoke(real, arguments)));
    }

    /** Returns the one file that the manifest lists. */
    private FileRef commitUnderALostManifest(String key) throws IOException {
        try (OpenLease open = store(0).openLease("test")) {
            FileRef child = store(0).write(open.lease(), CopyPlacement.table(), ByteBuffer.wrap(bytes))
                    .ref();
            FileRef root = manifest(open.lease(), List.of(child));
            publish(open.lease(), key, root);
            for (int holder : copiesOf(root)) {
                Files.delete(copy(holder, root));
            }
            return child;
        }
    }

    private List<String> waits() {
        return store(0).status().groups().stream()
                .flatMap(group -> group.waitsFor().stream())
                .distinct()
                .toList();
    }

    private void restart(int node) throws IOException {
        nodes.set(node, open(cluster.start(self(node))));
    }

    private void replaceDisks(int... some) throws IOException {
        for (int node : some) {
            nodes.set(node, open(cluster.start(withEmptyDisk(self(node)))));
        }
    }

    private Member self(int node) {
        return nodes.get(node).cluster().self();
    }

    private static Member withEmptyDisk(Member old) {
        return new Member(
                old.id() + "-empty",
                old.address(),
                old.machine(),
                old.rack(),
                old.gateway(),
                old.computes(),
                old.cores(),
                old.memoryBytes(),
                old.state());
    }

    private static Member asWorkerOnAnotherPort(Member old) {
        return new Member(
                old.id(),
                new Address("127.0.0.1", 9),
                old.machine(),
                old.rack(),
                false,
                old.computes(),
                old.cores(),
                old.memoryBytes(),
                old.state());
    }

    @Test
    void oneRootKeepsAMillionFilesAlive() throws IOException {
        start(1);
        FileRef real = commit("t", CopyPlacement.table());
        try (OpenLease open = store(0).openLease("test")) {
            List<FileRef> leaves = new ArrayList<>(List.of(real));
            for (long leaf = 0; leaf < 100; leaf++) {
                leaves.add(manifest(
                        open.lease(),
                        LongStream.range(leaf * 10_000, (leaf + 1) * 10_000)
                                .mapToObj(serial -> new FileRef(
                                        new FileId(open.lease().number(), serial), real.group(), 1, 0, false))
                                .toList()));
            }
            publish(open.lease(), "t", manifest(open.lease(), leaves));
        }
        runMaintenance();
        assertThat(store(0).status().files()).isEqualTo(1_000_102);
        assertThat(copiesOf(real)).hasSize(1);

        drop("t");
        runMaintenance();
        assertThat(nodes.getFirst().directory()).isEmptyDirectory();
    }

    @Test
    void copiesWhoseMoveARecoveryHasLostAreFoundAgain() throws IOException {
        start(4);
        FileRef file = commit("t", CopyPlacement.modelVersion());
        loseAMoveOf(file);

        runMaintenance();
        assertThat(store(0).readAll(file)).isEqualTo(bytes);
        assertThat(copiesOf(file)).containsExactly(0, 1);
        assertThat(groupOf(file).nodes()).containsExactlyInAnyOrder(id(0), id(1));
    }

    @Test
    void copiesWhoseMoveARecoveryHasLostAreKeptWhileTheirFormerHoldersAreDown() throws IOException {
        start(4);
        FileRef file = commit("t", CopyPlacement.modelVersion());
        loseAMoveOf(file);
        nodes.get(1).cluster().close();
        nodes.remove(1);

        runMaintenance();
        assertThat(store(0).readAll(file)).isEqualTo(bytes);
        assertThat(copiesOf(file)).hasSize(3);

        drop("t");
        runMaintenance();
        assertThat(copiesOf(file)).isEmpty();
    }

    /** Until the manifest has been found, nobody knows that the file is alive. */
    @Test
    void aManifestWhoseMoveARecoveryHasLostIsFoundThoughItsFindersAreDraining() throws IOException {
        start(4);
        FileRef file;
        try (OpenLease open = store(0).openLease("test")) {
            file = store(0).write(open.lease(), CopyPlacement.modelVersion(), ByteBuffer.wrap(bytes))
                    .ref();
            var manifest = new Manifest(List.of(file), new byte[0]);
            publish(
                    open.lease(),
                    "t",
                    store(0).writeManifest(open.lease(), CopyPlacement.modelVersion(), manifest)
                            .ref());
        }
        loseAMoveOf(file);
        nodes.set(0, open(cluster.start(nodes.getFirst().cluster().self())));
        setState(Member.State.DRAINING, id(2), id(3));

        runMaintenance();
        assertThat(store(0).readAll(file)).isEqualTo(bytes);
        assertThat(copiesOf(file)).contains(0, 1);
        assertThat(nodes.getFirst().cluster().membership().members()).hasSize(2);
    }

    /** Moves the file's group from nodes 0 and 1 to nodes 2 and 3, and then has the catalog forget that. */
    private void loseAMoveOf(FileRef file) throws IOException {
        CopyGroup before = groupOf(file);
        assertThat(copiesOf(file)).containsExactly(0, 1);
        Member second = nodes.get(1).cluster().self();
        setState(Member.State.DRAINING, id(0), id(1));
        runMaintenance();
        // A node that has left is swept no more, but its disk need not come back as it was.
        try (Stream<Path> left = Files.list(nodes.get(1).directory())) {
            for (Path copy : left.toList()) {
                Files.delete(copy);
            }
        }
        assertThat(copiesOf(file)).containsExactly(2, 3);

        nodes.set(1, open(cluster.start(second)));
        setState(Member.State.ACTIVE, id(0));
        put(before);
        cluster.catalog().beginLineage();
    }

    private void setState(Member.State state, String... ids) {
        for (String id : ids) {
            nodes.getFirst().cluster().membership().setState(id, state);
        }
    }

    private void put(CopyGroup group) {
        cluster.catalog()
                .update(snapshot -> Transaction.on(snapshot)
                        .put(CopyGroup.key(group.id()), group)
                        .build());
    }

    private CopyGroup groupOf(FileRef file) {
        return CopyGroup.in(cluster.catalog().snapshot(), file.group()).orElseThrow();
    }

    private void start(int count) throws IOException {
        for (int index = 0; index < count; index++) {
            nodes.add(open(cluster.addNode()));
        }
    }

    private Node open(ClusterNode node) throws IOException {
        Path path = directory.resolve(node.self().id());
        var disk = new FaultyDisk(new DirectoryDisk(path));
        return new Node(
                node,
                new StoreNode(node, new KeptCopies(disk, retention, InstantSource.system()), Runnable::run, random),
                path,
                disk);
    }

    /** As many rounds as the longest chain of consequences takes. */
    private void runMaintenance() {
        runRounds(6);
    }

    private void runRounds(int rounds) {
        for (int round = 0; round < rounds; round++) {
            nodes.forEach(node ->
                    node.store().periodicTasks().forEach(task -> task.step().run()));
        }
    }

    private void runMaintenanceBeyondTheGracePeriod() {
        for (int step = 0; step < 12; step++) {
            clock.sleep(Duration.ofSeconds(10));
            runMaintenance();
        }
    }

    private FileRef commit(String key, CopyPlacement placement) {
        return commit(0, key, placement);
    }

    private FileRef commit(int writer, String key, CopyPlacement placement) {
        try (OpenLease open = store(0).openLease("test")) {
            FileRef file = store(writer)
                    .write(open.lease(), placement, ByteBuffer.wrap(bytes))
                    .ref();
            publish(open.lease(), key, file);
            return file;
        }
    }

    private FileRef write(Lease lease, int size) {
        return store(0).write(lease, CopyPlacement.table(), ByteBuffer.wrap(bytes, 0, size))
                .ref();
    }

    private FileRef manifest(Lease lease, List<FileRef> children) {
        return store(0).writeManifest(lease, CopyPlacement.table(), new Manifest(children, new byte[0]))
                .ref();
    }

    private void publish(Lease lease, String key, FileRef root) {
        cluster.catalog()
                .update(snapshot -> lease.guardAndEnd(Transaction.on(snapshot))
                        .put(key, root, FileRef.names(List.of(root)))
                        .build());
    }

    private void drop(String key) {
        cluster.catalog()
                .update(snapshot -> Transaction.on(snapshot).delete(key).build());
    }

    private void flipBit(int node, FileRef file, int position) throws IOException {
        byte[] contents = Files.readAllBytes(copy(node, file));
        contents[position] ^= 1;
        Files.write(copy(node, file), contents);
    }

    private List<Integer> copiesOf(FileRef file) {
        return IntStream.range(0, nodes.size())
                .filter(node -> Files.exists(copy(node, file)))
                .boxed()
                .toList();
    }

    private Path copy(int node, FileRef file) {
        return nodes.get(node).directory().resolve(file.toString());
    }

    private StoreNode store(int node) {
        return nodes.get(node).store();
    }

    private String id(int node) {
        return nodes.get(node).cluster().self().id();
    }
}

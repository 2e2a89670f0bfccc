package dev.weft.store.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.DataFormat;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes in one process, each of which can be given a target that misbehaves. */
final class ArchiveWriterTest {
    private record Index(int format) {}

    private final MemoryCluster cluster = new MemoryCluster();
    private final List<Movers> nodes = new ArrayList<>();
    private final Map<Integer, BackupTarget> targets = new ConcurrentHashMap<>();
    private final Queue<String> requests = new ConcurrentLinkedQueue<>();
    private final Random random = new Random(1);

    @TempDir
    private Path folder;

    @TempDir
    private Path elsewhere;

    private Lease lease;

    @BeforeEach
    void start() {
        growTo(3);
        lease = nodes.getFirst().store.openLease("test").lease();
    }

    private void growTo(int count) {
        while (nodes.size() < count) {
            ClusterNode node = cluster.addNode();
            int index = nodes.size();
            Store store = StoreNode.start(node, elsewhere.resolve("node" + index));
            nodes.add(new Movers(
                    node,
                    store,
                    _ -> targets.getOrDefault(index, watched((_, _) -> folder)),
                    Thread::startVirtualThread,
                    Thread::startVirtualThread,
                    random));
        }
    }

    @AfterEach
    void stop() {
        nodes.forEach(node -> node.store.close());
    }

    @Test
    void aSecondBackupTouchesOnlyNewFiles() throws IOException {
        List<FileRef> old = write(5);
        backUp(old);
        List<FileRef> fresh = write(1);
        requests.clear();
        backUp(Stream.concat(old.stream(), fresh.stream()).toList());
        assertThat(requestsForFiles()).containsExactly("put " + Archive.nameOf(fresh.getFirst()));
        assertThat(archive().dates()).hasSize(2);
    }

    @Test
    void whatAFailedBackupWroteIsKeptIfNeededAndOtherwiseMakesRoom() throws IOException {
        List<FileRef> files = write(6);
        FileRef refused = files.getLast();
        for (int node = 0; node < nodes.size(); node++) {
            targets.put(node, watched((_, name) -> {
                if (name.equals(Archive.nameOf(refused))) {
                    throw new IOException("No space left on device");
                }
                return folder;
            }));
        }
        assertThatThrownBy(() -> backUp(files)).hasMessageContaining("No space left");
        assertThat(archive().dates()).isEmpty();

        targets.clear();
        requests.clear();
        backUp(files.subList(1, 6));
        assertThat(requestsForFiles())
                .containsExactly("delete " + Archive.nameOf(files.getFirst()), "put " + Archive.nameOf(refused));
    }

    @Test
    void aRestoreFindsTheOneNodeThatCanDoIt() throws IOException {
        List<FileRef> files = write(1);
        backUp(files);
        growTo(7);
        for (int node = 0; node < 6; node++) {
            targets.put(node, watched((_, _) -> {
                throw new IOException("Input/output error");
            }));
        }
        Queue<Movers.Moved> restored = new ConcurrentLinkedQueue<>();
        new FileDealer(nodes.getFirst(), TargetAddress.of(folder), new Headway())
                .deal(new Chore.Load(lease, 3), setOf(files), restored::addAll);
        assertThat(restored).map(Movers.Moved::file).isEqualTo(files);
    }

    @Test
    void aFolderThatIsNotSharedIsRefused() throws IOException {
        targets.put(2, new FolderTarget(elsewhere.resolve("own")));
        assertThatThrownBy(() -> backUp(write(1))).hasMessageContaining("does not see what the gateway wrote");
        assertThat(elsewhere.resolve("own")).doesNotExist();

        IntStream.range(0, 3)
                .forEach(node -> targets.put(
                        node, watched((method, _) -> method.equals("put") ? elsewhere.resolve("layer") : folder)));
        assertThatThrownBy(() -> backUp(write(3))).hasMessageContaining("which a node wrote");
        assertThat(archive().dates()).isEmpty();
    }

    @Test
    void aFolderWithOtherThingsIsRefused() throws IOException {
        Files.writeString(folder.resolve("letter.txt"), "Dear Ann");
        assertThatThrownBy(() -> backUp(write(1))).hasMessage(folder + " is neither empty nor a backup");
    }

    @Test
    void aSecondWriterWaitsForTheFirst() throws IOException {
        var impatient = new Headway();
        impatient.cancel();
        try (var first = ArchiveWriter.open(nodes.get(1), archive(), new Headway())) {
            assertThatThrownBy(() -> ArchiveWriter.open(nodes.getFirst(), archive(), impatient))
                    .hasMessage("It was cancelled");
            first.add(setOf(write(2)), Instant.EPOCH, new Index(DataFormat.CURRENT));
        }
        assertThat(archive().dates()).hasSize(1);
    }

    @Test
    void aWriterThatWasTakenForDeadChangesNoBackup() throws IOException {
        backUp(write(2));
        backUp(write(2));
        try (var paused = ArchiveWriter.open(nodes.get(1), archive(), new Headway())) {
            nodes.get(1).claims.clear();
            backUp(write(2));
            assertThatThrownBy(() -> paused.add(setOf(write(1)), Instant.EPOCH, new Index(DataFormat.CURRENT)))
                    .hasMessageContaining("Another writer has taken over");
            assertThatThrownBy(() -> paused.keepLatest(1, Set.of()))
                    .hasMessageContaining("Another writer has taken over");
        }
        assertThat(archive().dates()).hasSize(3);
        assertThat(damaged()).isEmpty();
    }

    /** Another cluster's writer stands for one whose gateway does not answer. */
    @Test
    void aBackupOutlastsTheDeletionOfItsFileByAPausedWriter() throws IOException {
        List<FileRef> undropped = write(1);
        backUp(undropped);
        backUp(write(1));
        BackupTarget pausing = watched((method, name) -> {
            if (method.equals("delete") && name.equals(Archive.nameOf(undropped.getFirst()))) {
                try (Stream<Path> marks = Files.list(folder.resolve("writers"))) {
                    for (Path mark : marks.toList()) {
                        Path strange = Files.move(mark, mark.resolveSibling("other" + mark.getFileName()));
                        Files.setLastModifiedTime(strange, FileTime.fromMillis(0));
                    }
                }
                backUp(undropped);
            }
            return folder;
        });
        try (var paused =
                ArchiveWriter.open(nodes.get(1), new Archive(TargetAddress.of(folder), pausing), new Headway())) {
            paused.keepLatest(1, Set.of());
        }
        assertThat(folder.resolve(Archive.nameOf(undropped.getFirst()))).doesNotExist();
        assertThat(archive().dates()).hasSize(2);
        assertThat(damaged()).isEmpty();
    }

    @Test
    void aNoticeThatStaysHindersNoBackupUnlessBothNamesOfAFileAreInDanger() throws IOException {
        List<FileRef> undropped = write(1);
        String name = Archive.nameOf(undropped.getFirst());
        backUp(write(1));
        Files.writeString(folder.resolve("writers/gone.for.good.deleting"), name);

        backUp(undropped);
        assertThat(damaged()).isEmpty();
        backUp(write(1));
        try (var writer = ArchiveWriter.open(nodes.getFirst(), archive(), new Headway())) {
            writer.keepLatest(1, Set.of());
        }
        assertThat(folder.resolve("files").toFile().list()).hasSize(1);

        Files.writeString(folder.resolve("writers/gone.as.well.deleting"), name + Archive.SPARE);
        assertThatThrownBy(() -> backUp(undropped)).hasMessageContaining("was about to delete");
    }

    @Test
    void whatAWriterThatHasEndedMeantToDeleteCanBeBackedUpAgain() throws IOException {
        List<FileRef> undropped = write(1);
        backUp(undropped);
        backUp(write(1));
        BackupTarget failing = watched((method, name) -> {
            if (method.equals("delete") && name.startsWith("files/")) {
                throw new IOException("Connection reset");
            }
            return folder;
        });
        try (var writer =
                ArchiveWriter.open(nodes.get(1), new Archive(TargetAddress.of(folder), failing), new Headway())) {
            assertThatThrownBy(() -> writer.keepLatest(1, Set.of())).hasMessageContaining("Connection reset");
        }
        backUp(undropped);
        assertThat(folder.resolve("writers")).isEmptyDirectory();
        assertThat(damaged()).isEmpty();
    }

    @Test
    void aBackupOutlastsADeletionThatArrivesAfterItsWriterHasEnded() throws IOException {
        List<FileRef> undropped = write(1);
        backUp(undropped);
        backUp(write(1));
        BackupTarget sound = archive().target();
        BackupTarget unanswering = Reflection.newProxy(BackupTarget.class, (_, method, arguments) -> {
            boolean isDeletion = method.getName().equals("delete");
            try {
                Object result = method.invoke(sound, arguments);
                return isDeletion ? (Object) false : result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
        try (var writer =
                ArchiveWriter.open(nodes.get(1), new Archive(TargetAddress.of(folder), unanswering), new Headway())) {
            writer.keepLatest(1, Set.of());
        }
        backUp(undropped);
        sound.delete(Archive.nameOf(undropped.getFirst()));
        assertThat(damaged()).isEmpty();

        try (Stream<Path> notices = Files.list(folder.resolve("writers"))) {
            for (Path notice : notices.toList()) {
                Files.setLastModifiedTime(notice, FileTime.fromMillis(0));
            }
        }
        backUp(undropped);
        assertThat(folder.resolve("writers")).isEmptyDirectory();
    }

    @Test
    void aBackupThatIsBeingReadExpiresOnlyAfterwards() throws IOException {
        Archive.Dated oldest = backUp(write(1));
        backUp(write(1));
        Archive.Dated latest = backUp(write(1));
        try (var _ = nodes.getFirst().datesInUse().use(List.of(oldest));
                var writer = ArchiveWriter.open(nodes.get(1), archive(), new Headway())) {
            assertThat(writer.keepLatest(1, Set.of())).isOne();
        }
        assertThat(archive().dates()).containsExactly(oldest, latest);
        assertThat(damaged()).isEmpty();

        try (var writer = ArchiveWriter.open(nodes.get(1), archive(), new Headway())) {
            assertThat(writer.keepLatest(1, Set.of())).isOne();
        }
    }

    @Test
    void anotherClustersWriterIsRespectedUntilItFallsSilent() throws IOException {
        backUp(write(1));
        Path mark = Files.createFile(folder.resolve("writers/other.node.1"));
        assertThatThrownBy(() -> backUp(write(1))).hasMessageContaining("Another cluster is writing");
        Files.setLastModifiedTime(mark, FileTime.fromMillis(0));
        backUp(write(1));
        assertThat(folder.resolve("writers")).isEmptyDirectory();
    }

    @Test
    void expiryDeletesTheFilesThatNoOtherBackupNeeds() throws IOException {
        List<FileRef> files = write(3);
        backUp(files.subList(0, 2));
        backUp(files.subList(1, 3));
        try (var writer = ArchiveWriter.open(nodes.getFirst(), archive(), new Headway())) {
            assertThat(writer.keepLatest(1, Set.of())).isOne();
        }
        assertThat(folder.resolve("files").toFile().list()).hasSize(2);
        assertThat(damaged()).isEmpty();
    }

    @Test
    void nothingIsDeletedBesideAListThatCannotBeRead() throws IOException {
        List<FileRef> files = write(1);
        Files.writeString(folder.resolve("dates/" + backUp(files).name() + ".files.gz"), "damaged");
        backUp(write(1));
        assertThat(archive().dates()).hasSize(2);
        assertThat(folder.resolve(Archive.nameOf(files.getFirst()))).exists();
    }

    @Test
    void aCheckFindsEveryKindOfDamage() throws IOException {
        List<FileRef> files = write(5);
        backUp(files);
        List<Path> saved =
                files.stream().map(Archive::nameOf).map(folder::resolve).toList();
        byte[] flipped = Files.readAllBytes(saved.get(0));
        flipped[flipped.length - 1] ^= 1;
        Files.write(saved.get(0), flipped);
        Files.write(saved.get(1), new byte[0]);
        Files.write(saved.get(2), new byte[1], StandardOpenOption.APPEND);
        Files.delete(saved.get(3));
        assertThat(damaged()).containsExactlyInAnyOrderElementsOf(files.subList(0, 4));

        backUp(files);
        assertThat(damaged()).as("a listing shows all but the flipped bit").containsExactly(files.getFirst());
    }

    @Test
    void aSetHoldsManyFilesInTheirOrder() {
        List<FileRef> files = IntStream.range(0, 5000)
                .mapToObj(i -> new FileRef(
                        new FileId(i / 7, random.nextLong()), random.nextInt(), i, random.nextInt(), i % 2 == 0))
                .toList();
        FileSet set = setOf(files.subList(0, 4000));
        assertThat(set.add(files.getFirst().inGroup(3))).isFalse();
        assertThat(set.stream().toList()).isEqualTo(files.subList(0, 4000));
        assertThat(files.stream().filter(set::contains).toList()).isEqualTo(files.subList(0, 4000));
    }

    private interface Route {
        Path of(String method, String name) throws IOException;
    }

    /** A target that notes each request, and sends it to the folder that the route gives. */
    private BackupTarget watched(Route route) {
        return Reflection.newProxy(BackupTarget.class, (_, method, arguments) -> {
            String name = arguments == null ? "" : (String) arguments[0];
            requests.add(method.getName() + " " + name);
            try {
                return method.invoke(new FolderTarget(route.of(method.getName(), name)), arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }

    private List<String> requestsForFiles() {
        return requests.stream().filter(request -> request.contains(" files/")).toList();
    }

    private Archive archive() {
        return new Archive(TargetAddress.of(folder), watched((_, _) -> folder));
    }

    private Archive.Dated backUp(List<FileRef> files) throws IOException {
        try (var writer = ArchiveWriter.open(nodes.getFirst(), archive(), new Headway())) {
            return writer.add(setOf(files), Instant.EPOCH, new Index(DataFormat.CURRENT));
        }
    }

    private List<FileRef> damaged() throws IOException {
        return new FileDealer(nodes.getFirst(), TargetAddress.of(folder), new Headway())
                .deal(new Chore.Verify(), archive().filesOf(archive().dates()), _ -> {});
    }

    /** The files end before, at and after the end of a checksum's chunk. */
    private List<FileRef> write(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> {
                    byte[] bytes = new byte[Store.READ_UNIT_BYTES - 1 + i];
                    random.nextBytes(bytes);
                    return nodes.getFirst()
                            .store
                            .write(lease, CopyPlacement.table(), ByteBuffer.wrap(bytes))
                            .ref();
                })
                .toList();
    }

    private static FileSet setOf(List<FileRef> files) {
        var set = new FileSet();
        files.forEach(set::add);
        return set;
    }
}

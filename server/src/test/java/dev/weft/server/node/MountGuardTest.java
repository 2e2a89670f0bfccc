package dev.weft.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.testkit.MemoryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The folders are real, and the tables of mounts are made up. */
final class MountGuardTest {
    private static final boolean EMPTY = true;
    private static final boolean WITH_A_NODE = false;

    private Path root;
    private Path disk;
    private List<Path> places;
    private String fstab = "";

    @BeforeEach
    void makeFolders(@TempDir Path temporary) throws IOException {
        root = temporary.toRealPath();
        disk = Files.createDirectory(root.resolve("big disk"));
        places = List.of(disk.resolve("home"), root.resolve("state"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "weft/node"})
    void aFolderBeneathItsMissingDiskIsRefusedUntilADiskIsThereOrTheNoteIsGone(String below) throws IOException {
        Path node = disk.resolve(below);
        guard(node, disk).note();
        Path note = onlyNote();

        assertThatThrownBy(() -> guard(node).check(EMPTY))
                .hasMessageContaining("is not mounted at " + disk)
                .hasMessageEndingWith("create the file " + node.resolve("without-disk"));
        assertThatThrownBy(() -> guard(node).check(WITH_A_NODE))
                .as("the folder from which the disk was filled")
                .hasMessageContaining("is not mounted");
        assertStarts(guard(node, disk), EMPTY);

        Files.delete(note);
        assertStarts(guard(node), EMPTY);
    }

    @Test
    void theFolderIsKnownUnderAnyOfItsNamesEvenIfTheyLeadNowhere() throws IOException {
        Path node = disk.resolve("weft/node");
        guard(node, disk).note();
        Path toParent = Files.createSymbolicLink(root.resolve("to-parent"), disk);
        Path toFolder = Files.createSymbolicLink(root.resolve("to-folder"), root.relativize(node));

        for (Path name : List.of(toParent.resolve("weft/node"), toFolder, disk.resolve("weft/./node"))) {
            assertThatThrownBy(() -> guard(name).check(EMPTY)).hasMessageContaining("is not mounted at " + disk);
        }
    }

    @Test
    void aLinkIsFollowedAndMayBeTurnedToAnotherDisk() throws IOException {
        Path link = Files.createSymbolicLink(root.resolve("link"), disk);
        guard(link, disk).note();
        assertThatThrownBy(() -> guard(link).check(EMPTY)).hasMessageContaining("is not mounted");

        Path other = Files.createDirectory(root.resolve("other"));
        Files.delete(link);
        Files.createSymbolicLink(link, other);

        assertStarts(guard(link, other), EMPTY);
    }

    @Test
    void aStoreOnADiskOfItsOwnIsGuardedToo() {
        Path store = disk.resolve("store");
        guard(disk, store).note();

        assertThatThrownBy(() -> guard(disk).check(WITH_A_NODE)).hasMessageContaining("not mounted at " + store);
        assertStarts(guard(disk, store), WITH_A_NODE);
    }

    @Test
    void withoutANoteTheTableOfFileSystemsTells() {
        Path node = disk.resolve("weft");
        assertStarts(guard(node), EMPTY);

        fstab = "# comment\n/dev/sda1 / ext4 defaults 0 1\n/dev/sda2 none swap sw 0 0\nLABEL=data\t%s/ xfs nofail 0 2\n"
                .formatted(escaped(disk));
        assertThatThrownBy(() -> guard(node).check(EMPTY)).hasMessageEndingWith("take it out of /etc/fstab");
        assertStarts(guard(node, disk), EMPTY);
        assertStarts(guard(root.resolve("elsewhere")), EMPTY);

        fstab = fstab.replace("nofail", "user,noauto");
        assertStarts(guard(node), EMPTY);
    }

    @Test
    void aDamagedNoteOrASystemThatTellsNothingLetsTheNodeRejoin() throws IOException {
        guard(disk, disk).note();
        assertStarts(new MountGuard(disk, Mounts.parse("", ""), places), EMPTY);

        Files.writeString(onlyNote(), "{\"format\": 1, \"nodeI");
        assertStarts(guard(disk), EMPTY);
    }

    @Test
    void withoutANoteTheCatalogTellsWhileTheNodeIsAMember() {
        var cluster = new MemoryCluster();
        Catalog catalog = cluster.catalog();
        Member member = cluster.addNode().self();
        guard(disk, disk).require(catalog, member);

        assertThatThrownBy(() -> guard(disk).require(catalog, member))
                .hasMessageContaining("is not mounted at " + disk);
        guard(disk, disk).require(catalog, member);

        catalog.update(snapshot ->
                Transaction.on(snapshot).delete(Member.key(member.id())).build());
        assertThatCode(() -> guard(disk).require(catalog, member)).doesNotThrowAnyException();
    }

    @Test
    void anOperatorsFileOverrulesBothNotesOnce() throws IOException {
        var cluster = new MemoryCluster();
        Member member = cluster.addNode().self();
        Consumer<MountGuard> start = guard -> {
            guard.check(EMPTY);
            guard.require(cluster.catalog(), member);
            guard.note();
        };
        start.accept(guard(disk, disk));

        Files.createFile(disk.resolve("without-disk"));
        start.accept(guard(disk));
        start.accept(guard(disk));

        start.accept(guard(disk, disk));
        assertThatThrownBy(() -> start.accept(guard(disk))).hasMessageContaining("is not mounted");
    }

    private Path onlyNote() throws IOException {
        assertThat(places.getFirst()).as("a place on the disk itself").doesNotExist();
        try (Stream<Path> notes = Files.list(places.getLast())) {
            List<Path> all = notes.toList();
            assertThat(all).hasSize(1);
            return all.getFirst();
        }
    }

    private static void assertStarts(MountGuard guard, boolean empty) {
        assertThatCode(() -> guard.check(empty)).doesNotThrowAnyException();
    }

    private MountGuard guard(Path node, Path... mounted) {
        String mounts = Stream.concat(Stream.of(Mounts.ROOT), Stream.of(mounted))
                .map(mountPoint -> "/dev/x %s ext4 rw 0 0\n".formatted(escaped(mountPoint)))
                .collect(Collectors.joining());
        return new MountGuard(node, Mounts.parse(mounts, fstab), places);
    }

    private static String escaped(Path path) {
        return path.toString().replace(" ", "\\040");
    }
}

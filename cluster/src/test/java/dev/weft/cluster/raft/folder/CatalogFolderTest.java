package dev.weft.cluster.raft.folder;

import static dev.weft.cluster.TestCluster.await;
import static dev.weft.cluster.TestCluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.raft.FailingDisk;
import dev.weft.cluster.raft.RaftCatalog;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.Secret;
import dev.weft.cluster.rpc.SocketRpc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Works on copies of the folder of a real gateway, which has an image and three segments. */
final class CatalogFolderTest {
    private static final Address SELF = new Address("127.0.0.1", 1);

    @TempDir
    static Path original;

    @TempDir
    Path copies;

    @BeforeAll
    static void runAGateway() {
        for (int start = 0; start < 3; start++) {
            try (var rpc = new SocketRpc(new Handshake(Secret.NONE, "gateway"), Address::raftPort);
                    var catalog = new RaftCatalog(
                            original.resolve("raft"),
                            SELF,
                            List.of(SELF),
                            () -> "",
                            Optional::empty,
                            rpc,
                            rpc,
                            Runnable::run)) {
                for (int change = 0; change < (start == 0 ? 70 : 5); change++) {
                    commit(catalog, 1);
                }
            }
        }
    }

    /** Each write, sync, rename and deletion fails in turn, which also stands for a crash at that step. */
    @ParameterizedTest
    @CsvSource({"nothing,false", "image,false", "middle segment,false", "last segment,false", "middle segment,true"})
    void mendingThatFailsAtAnyStepKeepsTheHistoryAndTheDamagedFile(String damaged, boolean newLineage)
            throws IOException {
        int steps = 0;
        for (boolean failed = true; failed; steps++) {
            CatalogFolder folder = copy("copy-" + steps);
            List<Path> harmed = switch (damaged) {
                case "image" -> List.of(folder.survey().image().orElseThrow().path());
                case "middle segment" -> List.of(folder.segments().get(1).path());
                case "last segment" -> List.of(folder.segments().getLast().path());
                default -> List.of();
            };
            for (Path file : harmed) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[bytes.length / 2] ^= 1;
                Files.write(file, bytes);
            }
            FolderSurvey before = folder.survey();
            assertThat(before.lacksConfirmed()).isEqualTo(damaged.endsWith("segment"));

            FailingDisk disk = new FailingDisk(steps);
            try {
                prepare(new CatalogFolder(disk.at(folder.root())), newLineage);
            } catch (IOException _) {
                FolderSurvey after = folder.survey();
                if (!newLineage || after.lacksConfirmed()) {
                    assertThat(after.last()).as("after %d steps", steps).isEqualTo(before.last());
                    assertThat(after.lacksConfirmed()).isEqualTo(before.lacksConfirmed());
                }
                prepare(folder, newLineage);
            }
            failed = disk.hasFailed();

            FolderSurvey mended = folder.survey();
            assertThat(mended.casualties()).isEmpty();
            assertThat(
                            newLineage
                                    ? mended.last().reaches(before.last())
                                    : mended.last().equals(before.last()))
                    .isTrue();
            for (Path file : harmed) {
                assertThat(folder.root().getParent())
                        .isDirectoryRecursivelyContaining("glob:**/damaged-*/" + file.getFileName());
            }
        }
        assertThat(steps).isGreaterThan(10);
    }

    /** The only gateway must not be refused for what the mending itself has done to a sound log. */
    @Test
    void aFolderWithoutItsMarkCountsAsCutUntilItsLogGrowsWhicheverStepOfMendingFails() throws IOException {
        int steps = 0;
        for (boolean failed = true; failed; steps++) {
            CatalogFolder folder = copy("copy-" + steps);
            Files.delete(folder.root().resolve("confirmed"));
            Files.delete(folder.root().resolve("confirmed-spare"));
            LogPosition last = folder.survey().last();

            FailingDisk disk = new FailingDisk(steps);
            try {
                prepare(new CatalogFolder(disk.at(folder.root())), false);
            } catch (IOException _) {
                assertThat(folder.survey().lacksConfirmed())
                        .as("after %d steps", steps)
                        .isFalse();
            }
            failed = disk.hasFailed();
            prepare(folder, false);

            CatchUp catchUp = new CatchUp(folder);
            assertThat(catchUp.isCut(last, last)).as("after %d steps", steps).isTrue();
            assertThat(catchUp.isCut(after(last, 1), last)).isFalse();
        }
        assertThat(steps).isGreaterThan(10);
    }

    @Test
    void aFolderWithoutItsMarkCountsAsCutUntilItsCatchUpIsWhole() throws IOException {
        CatalogFolder folder = copy("copy");
        Files.delete(folder.root().resolve("confirmed"));
        Files.delete(folder.root().resolve("confirmed-spare"));
        prepare(folder, false);
        LogPosition last = folder.survey().last();
        folder.keepForCatchUp(last, after(last, 9));

        CatchUp catchUp = new CatchUp(folder);
        assertThat(catchUp.isCut(after(last, 8), after(last, 8))).isTrue();
        assertThat(catchUp.isCut(after(last, 9), after(last, 9))).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"confirmed,false", "before-catch-up/confirmed,true"})
    void duringACatchUpOnlyTheMarkOfTheKeptHistoryDecides(String lost, boolean cut) throws IOException {
        CatalogFolder folder = copy("copy");
        LogPosition last = folder.survey().last();
        folder.keepForCatchUp(last, after(last, 9));
        Files.delete(folder.root().resolve(lost));
        Files.delete(folder.root().resolve("confirmed-spare"));
        prepare(folder, false);
        assertThat(new CatchUp(folder).isCut(last, last)).isEqualTo(cut);

        folder.undoCatchUp();
        prepare(folder, false);
        assertThat(new CatchUp(folder).isCut(last, last)).isEqualTo(cut);
    }

    private static LogPosition after(LogPosition position, int entries) {
        return new LogPosition(position.term(), position.index() + entries);
    }

    /** Whatever step fails, the folder is either back where it was, or still known to be part of the way. */
    @Test
    void goingBackThatFailsAtAnyStepCanBeDoneAgainAndRemembersTheGoal() throws IOException {
        int steps = 0;
        for (boolean failed = true; failed; steps++) {
            CatalogFolder folder = copy("copy-" + steps);
            LogPosition arrived = folder.survey().last();
            Path newest = folder.segments().getLast().path();
            Path later = Files.move(newest, folder.root().resolveSibling("later"));
            LogPosition before = folder.survey().last();
            LogPosition goal = new LogPosition(arrived.term(), arrived.index() + 1);
            folder.keepForCatchUp(before, goal);
            Files.move(later, newest);

            FailingDisk disk = new FailingDisk(steps);
            try {
                new CatalogFolder(disk.at(folder.root())).undoCatchUp();
            } catch (IOException _) {
                prepare(folder, false);
                LogPosition last = folder.survey().last();
                assertThat(new CatchUp(folder).isUnfinished(last))
                        .as("after %d steps", steps)
                        .isEqualTo(!last.equals(before));
                folder.undoCatchUp();
            }
            failed = disk.hasFailed();

            assertThat(folder.survey().last()).isEqualTo(before);
            assertThat(folder.survey().lacksConfirmed()).isFalse();
            assertThat(folder.givenUpGoal()).isEqualTo(goal);
        }
        assertThat(steps).isGreaterThan(10);
    }

    @Test
    void droppingAFragmentRemembersTheGoal() throws IOException {
        CatalogFolder folder = new CatalogFolder(copies.resolve("raft"));
        LogPosition goal = new LogPosition(3, 90);
        folder.keepForCatchUp(LogPosition.NONE, goal);

        folder.dropFragment();
        assertThat(folder.catchUpGoal()).isEqualTo(LogPosition.NONE);
        assertThat(folder.givenUpGoal()).isEqualTo(goal);
    }

    @Test
    void aGoalIsRememberedWhenANewLeaderKnowsOfFewerCommits() throws IOException {
        CatalogFolder folder = copy("copy");
        LogPosition last = folder.survey().last();
        LogPosition end = new LogPosition(last.term(), last.index() + 1);
        LogPosition told = new LogPosition(last.term(), 500);
        CatchUp catchUp = new CatchUp(folder);
        catchUp.beforeWriting(last, last, end, false, told);

        catchUp.beforeWriting(last, last, end, false, new LogPosition(last.term() + 1, 20));
        assertThat(catchUp.givenUp()).isEqualTo(told);
        assertThat(new CatchUp(folder).givenUp()).isEqualTo(told);
    }

    /** After a failed sync, the old files may hold bytes that are only in the system's cache. */
    @Test
    void theNewestSegmentAndImageAreWrittenAnew() throws IOException {
        CatalogFolder folder = copy("copy");
        Object segment = fileKey(folder.segments().getLast().path());
        Path image = folder.survey().image().orElseThrow().path();
        Object imageKey = fileKey(image);
        // The links keep the old files' keys from being used again.
        Files.createLink(copies.resolve("segment"), folder.segments().getLast().path());
        Files.createLink(copies.resolve("image"), image);

        prepare(folder, false);

        assertThat(fileKey(folder.segments().getLast().path())).isNotEqualTo(segment);
        assertThat(fileKey(image)).isNotEqualTo(imageKey);
    }

    /** The usual file systems hide the fault, so the test watches for the call. */
    @Test
    void theNameOfANewSegmentIsSyncedBeforeAChangeInItIsConfirmed() throws IOException {
        var folder = new CatalogFolder(copies.resolve("raft"));
        try (var rpc = new SocketRpc(new Handshake(Secret.NONE, "gateway"), Address::raftPort);
                var catalog = new RaftCatalog(
                        folder.root(), SELF, List.of(SELF), () -> "", Optional::empty, rpc, rpc, Runnable::run);
                var recording = new Recording()) {
            commit(catalog, "");
            Path first = folder.segments().getLast().path();
            recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            recording.start();
            // A segment gets another name when it is full.
            while (Files.exists(first)) {
                commit(catalog, "x".repeat(100_000));
            }
            commit(catalog, "");
            recording.stop();

            recording.dump(copies.resolve("syncs.jfr"));
            assertThat(RecordingFile.readAllEvents(copies.resolve("syncs.jfr")))
                    .extracting(sync -> sync.getString("path"))
                    .contains(first.getParent().toString());
        }
    }

    @Test
    void aSegmentThatIsThereUnderTwoNamesIsKept() throws IOException {
        CatalogFolder folder = copy("copy");
        LogPosition last = folder.survey().last();
        LogSegmentFile middle = folder.segments().get(1);
        Files.copy(middle.path(), middle.path().resolveSibling("log_inprogress_" + middle.start()));

        prepare(folder, false);

        assertThat(folder.survey().last()).isEqualTo(last);
    }

    private static void commit(RaftCatalog catalog, Object value) {
        await(
                "a commit",
                () -> succeeds(() -> catalog.update(
                        snapshot -> Transaction.on(snapshot).put("key", value).build())));
    }

    private static void prepare(CatalogFolder folder, boolean newLineage) throws IOException {
        if (newLineage) {
            folder.beginLineage(List.of(SELF), 0);
        }
        FolderSurvey survey = folder.survey();
        folder.mend(survey, 0);
        folder.openMark(survey, true);
    }

    private static Object fileKey(Path file) throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    }

    private CatalogFolder copy(String name) throws IOException {
        try (Stream<Path> paths = Files.walk(original)) {
            for (Path path : paths.toList()) {
                Files.copy(path, copies.resolve(name).resolve(original.relativize(path)));
            }
        }
        return new CatalogFolder(copies.resolve(name).resolve("raft"));
    }
}

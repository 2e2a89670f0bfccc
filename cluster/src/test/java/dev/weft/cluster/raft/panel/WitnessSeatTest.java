package dev.weft.cluster.raft.panel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.raft.FailingDisk;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.WitnessSeat.Answer;
import dev.weft.cluster.raft.panel.WitnessSeat.CatchingUp;
import dev.weft.cluster.raft.panel.WitnessSeat.Promise;
import dev.weft.cluster.raft.panel.WitnessSeat.Showing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WitnessSeatTest {
    private static final EntryId SHOWN = new EntryId(new LogPosition(2, 10), 77);
    private static final EntryId NEXT = new EntryId(new LogPosition(2, 11), 78);

    private Path file;
    private WitnessSeat seat;
    private long token;

    @BeforeEach
    void witness(@TempDir Path directory) throws IOException {
        file = directory.resolve("witnessed");
        seat = seatAt(file, "node");
        token = seat.enrol().token();
        seat.record(new Showing("cluster", token, EntryId.NONE, SHOWN));
    }

    @Test
    void whatWasWitnessedAndPromisedOutlastsARestart() throws IOException {
        seat.promise(promise(token, 5));
        WitnessSeat restarted = seatAt(file, "node");
        assertThat(restarted.enrol().token()).isEqualTo(token);
        assertThat(restarted
                        .record(new Showing("cluster", token, SHOWN, new EntryId(new LogPosition(4, 11), 78)))
                        .witnessed())
                .isEqualTo(new Witnessed(5, SHOWN));
    }

    @Test
    void aRestartedWitnessIsCurrentOnlyOnceALeaderThatKnowsOfThisStartHasCaughtItUp() throws IOException {
        Showing commit = new Showing("cluster", token, SHOWN, new EntryId(new LogPosition(2, 11), 78));
        long earlierStart = seat.enrol().start();
        WitnessSeat restarted = seatAt(file, "node");
        assertThat(restarted.catchUp(new CatchingUp(earlierStart, commit))).isFalse();
        assertThat(restarted.catchUp(new CatchingUp(restarted.enrol().start(), commit)))
                .isTrue();
    }

    @Test
    void aSlowWitnessSyncsOnceForManyPromisesAndKeepsThemAllAfterARestart() throws IOException {
        var disk = new FailingDisk(Integer.MAX_VALUE);
        disk.slowDown(PanelCaller.PATIENCE);
        var slow = seatAt(disk.at(file), "node");
        slow.promise(promise(token, 5));
        byte[] afterTheFirst = Files.readAllBytes(file);

        assertThat(slow.promise(promise(token, 6)).witnessed()).isEqualTo(new Witnessed(5, SHOWN));
        assertThat(file).hasBinaryContent(afterTheFirst);
        assertThat(seatAt(file, "node").promise(promise(token, 6)).witnessed().term())
                .isGreaterThanOrEqualTo(6);
    }

    @Test
    void aLeaderMustNameTheEntryThatItReplaces() throws IOException {
        EntryId next = new EntryId(new LogPosition(2, 11), 78);
        assertThat(seat.record(new Showing("cluster", token, EntryId.NONE, next))
                        .witnessed()
                        .last())
                .isEqualTo(SHOWN);
        assertThat(seat.record(new Showing("cluster", token, SHOWN, next))
                        .witnessed()
                        .last())
                .isEqualTo(next);
    }

    @Test
    void aFileWithAnyByteChangedOrOfAnotherNodeLosesItsSeat() throws IOException {
        byte[] sound = Files.readAllBytes(file);
        assertThatTheSeatIsLost(seatAt(file, "another node"));
        for (int offset = 0; offset < sound.length; offset++) {
            byte[] damaged = sound.clone();
            damaged[offset] ^= 1;
            Files.write(file, damaged);
            assertThatTheSeatIsLost(seatAt(file, "node"));
        }
    }

    private void assertThatTheSeatIsLost(WitnessSeat restarted) throws IOException {
        assertThat(restarted.enrol().token()).isNotEqualTo(token);
        assertThat(restarted.promise(promise(token, 5))).isEqualTo(Answer.ofVacancy(Witnessed.NOTHING, EntryId.NONE));
    }

    @Test
    void aVacantSeatTellsWhatItsNodeHasSeen() throws IOException {
        assertThat(new WitnessSeat(file, () -> "cluster", "node", () -> NEXT).promise(promise(token + 1, 5)))
                .isEqualTo(Answer.ofVacancy(new Witnessed(2, SHOWN), NEXT));
    }

    @Test
    void aVacantSeatSavesEntriesAndPromisesInItsNodesOwnMemory() throws IOException {
        assertThat(seat.record(new Showing("cluster", token + 1, SHOWN, NEXT)))
                .isEqualTo(Answer.ofVacancy(new Witnessed(2, NEXT), EntryId.NONE));
        seat.promise(promise(token + 1, 5));
        assertThat(seatAt(file, "node").promise(promise(token, 0)))
                .isEqualTo(Answer.ofSeat(new Witnessed(5, NEXT), false));
    }

    @ParameterizedTest
    @ValueSource(strings = {"another cluster", ""})
    void aVacantSeatTakesNothingFromACallerThatDoesNotNameItsCluster(String cluster) throws IOException {
        seat.record(new Showing(cluster, token + 1, SHOWN, NEXT));
        seat.promise(new Promise(cluster, token + 1, 5, Promise.NO_BALLOT, List.of()));
        assertThat(seatAt(file, "node").enrol().state().witnessed()).isEqualTo(new Witnessed(2, SHOWN));
    }

    @Test
    void aNewcomerKeepsWhatItSavedBeforeItJoinedOnlyInThatCluster() throws IOException {
        Files.delete(file);
        newcomerIn("").record(new Showing("cluster", token, EntryId.NONE, NEXT));
        newcomerIn("").promise(new Promise("", token, 9, Promise.NO_BALLOT, List.of()));
        Witnessed saved = new Witnessed(2, NEXT);
        assertThat(newcomerIn("").promise(promise(token, 0))).isEqualTo(Answer.ofVacancy(saved, EntryId.NONE));
        assertThat(newcomerIn("cluster").enrol().state().witnessed()).isEqualTo(saved);
        assertThat(newcomerIn("another cluster").enrol().state().witnessed()).isEqualTo(Witnessed.NOTHING);
    }

    @Test
    void oneElectionMayAskANodeForTwoSeatsAndItsRivalForNone() throws IOException {
        seat.promise(new Promise("cluster", token + 1, 5, 71, List.of()));
        assertThat(seat.promise(new Promise("cluster", token, 5, 71, List.of()))
                        .witnessed()
                        .term())
                .isLessThan(5);
        assertThat(seat.promise(new Promise("cluster", token, 5, 72, List.of()))
                        .witnessed()
                        .term())
                .isEqualTo(5);
    }

    private WitnessSeat newcomerIn(String cluster) {
        return new WitnessSeat(file, () -> cluster, "newcomer", () -> EntryId.NONE);
    }

    private static Promise promise(long token, long term) {
        return new Promise("cluster", token, term, Promise.NO_BALLOT, List.of());
    }

    private static WitnessSeat seatAt(Path file, String node) {
        return new WitnessSeat(file, () -> "cluster", node, () -> EntryId.NONE);
    }

    @Test
    void whatCouldNotBeWrittenIsNotClaimed() throws IOException {
        Files.delete(file);
        Files.createDirectory(file);
        Showing next = new Showing("cluster", token, SHOWN, new EntryId(new LogPosition(2, 11), 78));
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> seat.record(next)).isInstanceOf(IOException.class);
        }
    }
}

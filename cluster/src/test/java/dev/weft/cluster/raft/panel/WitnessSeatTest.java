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

final class WitnessSeatTest {
    private static final EntryId SHOWN = new EntryId(new LogPosition(2, 10), 77);

    private Path file;
    private WitnessSeat seat;
    private long token;

    @BeforeEach
    void witness(@TempDir Path directory) throws IOException {
        file = directory.resolve("witnessed");
        seat = seatAt(file, "node");
        token = seat.enrol().token();
        seat.record(new Showing(token, EntryId.NONE, SHOWN));
    }

    @Test
    void whatWasWitnessedAndPromisedOutlastsARestart() throws IOException {
        seat.promise(new Promise(token, 5, List.of()));
        WitnessSeat restarted = seatAt(file, "node");
        assertThat(restarted.enrol().token()).isEqualTo(token);
        assertThat(restarted
                        .record(new Showing(token, SHOWN, new EntryId(new LogPosition(4, 11), 78)))
                        .witnessed())
                .isEqualTo(new Witnessed(5, SHOWN));
    }

    @Test
    void aRestartedWitnessIsCurrentOnlyOnceALeaderThatKnowsOfThisStartHasCaughtItUp() throws IOException {
        Showing commit = new Showing(token, SHOWN, new EntryId(new LogPosition(2, 11), 78));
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
        slow.promise(new Promise(token, 5, List.of()));
        byte[] afterTheFirst = Files.readAllBytes(file);

        assertThat(slow.promise(new Promise(token, 6, List.of())).witnessed()).isEqualTo(new Witnessed(5, SHOWN));
        assertThat(file).hasBinaryContent(afterTheFirst);
        assertThat(seatAt(file, "node")
                        .promise(new Promise(token, 6, List.of()))
                        .witnessed()
                        .term())
                .isGreaterThanOrEqualTo(6);
    }

    @Test
    void aLeaderMustNameTheEntryThatItReplaces() throws IOException {
        EntryId next = new EntryId(new LogPosition(2, 11), 78);
        assertThat(seat.record(new Showing(token, EntryId.NONE, next))
                        .witnessed()
                        .last())
                .isEqualTo(SHOWN);
        assertThat(seat.record(new Showing(token, SHOWN, next)).witnessed().last())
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
        assertThat(restarted.promise(new Promise(token, 5, List.of())))
                .isEqualTo(Answer.ofVacancy(Witnessed.NOTHING, EntryId.NONE));
    }

    @Test
    void aVacantSeatTellsWhatItsNodeHasSeenAndTakesNothing() throws IOException {
        EntryId next = new EntryId(new LogPosition(2, 11), 78);
        assertThat(seat.record(new Showing(token + 1, SHOWN, next)))
                .isEqualTo(Answer.ofVacancy(new Witnessed(2, SHOWN), EntryId.NONE));
        assertThat(new WitnessSeat(file, () -> "cluster", "node", () -> next)
                        .promise(new Promise(token + 1, 5, List.of())))
                .isEqualTo(Answer.ofVacancy(new Witnessed(2, SHOWN), next));
        assertThat(seatAt(file, "node").enrol().state().witnessed()).isEqualTo(new Witnessed(2, SHOWN));
    }

    private static WitnessSeat seatAt(Path file, String node) {
        return new WitnessSeat(file, () -> "cluster", node, () -> EntryId.NONE);
    }

    @Test
    void whatCouldNotBeWrittenIsNotClaimed() throws IOException {
        Files.delete(file);
        Files.createDirectory(file);
        Showing next = new Showing(token, SHOWN, new EntryId(new LogPosition(2, 11), 78));
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> seat.record(next)).isInstanceOf(IOException.class);
        }
    }
}

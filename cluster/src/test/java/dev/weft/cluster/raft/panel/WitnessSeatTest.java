package dev.weft.cluster.raft.panel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.raft.FailingDisk;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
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
        seat = new WitnessSeat(file, () -> "node");
        token = seat.enrol().token();
        seat.record(new Showing(token, EntryId.NONE, SHOWN));
    }

    @Test
    void whatWasWitnessedAndPromisedOutlastsARestart() throws IOException {
        seat.promise(new Promise(token, 5, List.of()));
        WitnessSeat restarted = new WitnessSeat(file, () -> "node");
        assertThat(restarted.enrol().token()).isEqualTo(token);
        assertThat(restarted.record(new Showing(token, SHOWN, new EntryId(new LogPosition(4, 11), 78))))
                .isEqualTo(new Witnessed(5, SHOWN));
    }

    @Test
    void aRestartedWitnessIsCurrentOnlyOnceALeaderThatKnowsOfThisStartHasCaughtItUp() throws IOException {
        Showing commit = new Showing(token, SHOWN, new EntryId(new LogPosition(2, 11), 78));
        long earlierStart = seat.enrol().start();
        WitnessSeat restarted = new WitnessSeat(file, () -> "node");
        assertThat(restarted.catchUp(new CatchingUp(earlierStart, commit))).isFalse();
        assertThat(restarted.catchUp(new CatchingUp(restarted.enrol().start(), commit)))
                .isTrue();
    }

    @Test
    void aSlowWitnessSyncsOnceForManyPromisesAndKeepsThemAllAfterARestart() throws IOException {
        var disk = new FailingDisk(Integer.MAX_VALUE);
        disk.slowDown(PanelCaller.PATIENCE);
        var slow = new WitnessSeat(disk.at(file), () -> "node");
        slow.promise(new Promise(token, 5, List.of()));
        byte[] afterTheFirst = Files.readAllBytes(file);

        assertThat(slow.promise(new Promise(token, 6, List.of()))).isEqualTo(new Witnessed(5, SHOWN));
        assertThat(file).hasBinaryContent(afterTheFirst);
        assertThat(new WitnessSeat(file, () -> "node")
                        .promise(new Promise(token, 6, List.of()))
                        .term())
                .isGreaterThanOrEqualTo(6);
    }

    @Test
    void aLeaderMustNameTheEntryThatItReplaces() throws IOException {
        EntryId next = new EntryId(new LogPosition(2, 11), 78);
        assertThat(seat.record(new Showing(token, EntryId.NONE, next)).last()).isEqualTo(SHOWN);
        assertThat(seat.record(new Showing(token, SHOWN, next)).last()).isEqualTo(next);
    }

    @Test
    void aFileWithAnyByteChangedOrOfAnotherNodeLosesItsSeat() throws IOException {
        byte[] sound = Files.readAllBytes(file);
        assertThatTheSeatIsLost(new WitnessSeat(file, () -> "another node"));
        for (int offset = 0; offset < sound.length; offset++) {
            byte[] damaged = sound.clone();
            damaged[offset] ^= 1;
            Files.write(file, damaged);
            assertThatTheSeatIsLost(new WitnessSeat(file, () -> "node"));
        }
    }

    private void assertThatTheSeatIsLost(WitnessSeat restarted) throws IOException {
        assertThat(restarted.enrol().token()).isNotEqualTo(token);
        assertThatThrownBy(() -> restarted.promise(new Promise(token, 5, List.of())))
                .hasMessageContaining("has lost");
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

package dev.weft.faults.check;

import static dev.weft.faults.record.Event.Call.LAST;
import static dev.weft.faults.record.Event.Call.NO_ARGUMENT;
import static dev.weft.faults.record.Event.Call.REFERENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Effect;
import dev.weft.faults.record.Event;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Event.Fault;
import dev.weft.faults.record.Event.Setup;
import dev.weft.faults.record.Event.Trouble;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test adds a lie to an honest record. Exactly the promises that the lie breaks must notice. */
final class PromiseTest {
    private static final List<String> GATEWAYS = List.of("node-0", "node-1", "node-2");

    private final List<Event> events = new ArrayList<>();

    /** Version 10 of model m is committed in second 10, and version 20 in second 100. */
    @BeforeEach
    void recordAnHonestRun() {
        events.add(new Setup(Setup.FORMAT, 1, 7, GATEWAYS, 20));
        answer(REFERENCE, 1, Ask.BLOCKS, "r", 10, blocks(10));
        answer(REFERENCE, 1, Ask.BLOCKS, "r", 20, blocks(20));
        answer(REFERENCE, 1, Ask.LOSSES, "r", NO_ARGUMENT, "1 0.9", "2 0.8");
        answer("writer", 2, Ask.APPEND, "t", 0);
        answer("writer", 20, Ask.APPEND, "t", 1);
        fail(21, Ask.APPEND, "t", 2, "Connection reset");
        read(11, Ask.BLOCKS, blocks(10));
        read(101, Ask.VERSIONS, "10 f10 2 10000", "20 f20 2 100000");
        answer(LAST, 200, Ask.BLOCKS, "m", NO_ARGUMENT, blocks(20));
        answer(LAST, 201, Ask.LOSSES, "m", NO_ARGUMENT, "1 0.9", "2 0.8");
        answer(LAST, 202, Ask.BATCHES, "t", 0, "0 2000 2000 2000", "1 3 3 3");
    }

    @Test
    void acceptsTheHonestRun() {
        assertBroken();
    }

    @Test
    void rejectsACommitWithOneCopy() {
        read(102, Ask.VERSIONS, "20 f20 1 100000");
        assertBroken(Promise.TWO_COPIES);
    }

    @Test
    void rejectsACopyThatAPowerLossTook() {
        events.add(new Fault("power-loss", Effect.DOWN, List.of("node-4"), 103_000, 104_000));
        read(110, Ask.DISKS, "20 1");
        assertBroken(Promise.TWO_COPIES);
    }

    @Test
    void letsAWipedDiskTakeOneCopyButNotTwo() {
        events.add(new Fault("wipe", Effect.ERASED, List.of("node-4"), 103_000, 104_000));
        read(110, Ask.DISKS, "20 1");
        assertBroken();
        read(111, Ask.DISKS, "20 0");
        assertBroken(Promise.TWO_COPIES);
    }

    @Test
    void rejectsAReadOfTwoVersions() {
        read(102, Ask.BLOCKS, "20 weights 4 w20", "10 biases 2 b10", "20 optimizer_state 12 o20");
        assertBroken(Promise.ONE_VERSION_TO_A_READ);
    }

    @Test
    void rejectsAReadThatLacksABlock() {
        answer("analyst", 150, Ask.BLOCKS, "m", 15, "15 weights 3 w", "15 biases 2 b", "15 optimizer_state 12 o");
        assertBroken(Promise.ONE_VERSION_TO_A_READ);
    }

    @Test
    void rejectsAnOlderVersionThanAnotherClientHasSeen() {
        answer("newcomer", 102, Ask.BLOCKS, "m", NO_ARGUMENT, blocks(10));
        assertBroken(Promise.NEVER_BACKWARDS);
    }

    @Test
    void acceptsAnOlderVersionFromAReadThatOverlaps() {
        answer("newcomer", 101, Ask.BLOCKS, "m", NO_ARGUMENT, blocks(10));
        assertBroken();
    }

    @Test
    void rejectsAModelThatIsEmptyAgain() {
        read(102, Ask.BLOCKS);
        assertBroken(Promise.NEVER_BACKWARDS);
    }

    @Test
    void rejectsAModelThatVanishes() {
        fail(102, Ask.BLOCKS, "m", NO_ARGUMENT, "line 1:15: Schema 'm' does not exist");
        assertBroken(Promise.NEVER_BACKWARDS);
    }

    @Test
    void rejectsTwoFingerprintsForOneVersion() {
        read(102, Ask.VERSIONS, "20 other 2 100000");
        assertBroken(Promise.NO_FORK);
    }

    @Test
    void rejectsAVersionThatIsCommittedTwice() {
        read(120, Ask.VERSIONS, "20 f20 2 119000");
        assertBroken(Promise.NO_FORK);
    }

    @Test
    void rejectsOtherWeightsThanWithoutFaults() {
        answer(
                "analyst",
                300,
                Ask.BLOCKS,
                "n",
                NO_ARGUMENT,
                "20 weights 4 other",
                "20 biases 2 b20",
                "20 optimizer_state 12 o20");
        assertBroken(Promise.SAME_BITS);
    }

    @Test
    void rejectsAnIterationThatRanTwice() {
        read(102, Ask.LOSSES, "1 0.9", "1 0.9", "2 0.8");
        assertBroken(Promise.SAME_BITS);
    }

    @Test
    void rejectsACommitByGatewaysCutOffFromMostNodes() {
        events.add(new Fault("partition", Effect.CUT_OFF, GATEWAYS, 90_000, 110_000));
        assertBroken(Promise.NO_MINORITY_COMMIT);
    }

    @Test
    void acceptsACommitByGatewaysWithMostNodes() {
        events.add(new Fault(
                "partition", Effect.CUT_OFF, List.of("node-0", "node-1", "node-3", "node-4"), 90_000, 110_000));
        assertBroken();
    }

    @Test
    void rejectsAChangedSourceRow() {
        answer("analyst", 50, Ask.BATCHES, "t", 5, "0 2000 2000 1999");
        assertBroken(Promise.SOURCE_UNCHANGED);
    }

    @Test
    void rejectsRowsThatNobodyWrote() {
        answer("analyst", 300, Ask.BATCHES, "t", 5, "0 2000 2000 2000", "9 3 3 3");
        assertBroken(Promise.SOURCE_UNCHANGED);
    }

    @Test
    void rejectsALookupThatFindsNothing() {
        answer("analyst", 50, Ask.LOOKUP, "t", 5);
        assertBroken(Promise.SOURCE_UNCHANGED);
    }

    @Test
    void rejectsALostWrite() {
        answer("analyst", 50, Ask.BATCHES, "t", 0, "0 2000 2000 2000");
        assertBroken(Promise.WRITES_KEPT);
    }

    @Test
    void rejectsADoubledWrite() {
        answer("analyst", 50, Ask.BATCHES, "t", 0, "0 2000 2000 2000", "1 6 3 6");
        assertBroken(Promise.WRITES_KEPT);
    }

    @Test
    void letsAFailedWriteAppearButNotVanishAgain() {
        answer("analyst", 300, Ask.BATCHES, "t", 1, "0 2000 2000 2000", "2 3 3 3");
        assertBroken();
        answer("analyst", 301, Ask.BATCHES, "t", 1, "0 2000 2000 2000");
        assertBroken(Promise.WRITES_KEPT);
    }

    @Test
    void rejectsALostFile() {
        fail(50, Ask.BLOCKS, "m", NO_ARGUMENT, "File x is lost (machine node-3 has no good copy)");
        assertBroken(Promise.NOTHING_LOST);
    }

    @Test
    void rejectsAStallWithoutAReason() {
        read(50, Ask.JOBS, "1 stalled NULL NULL 10 10 1 NULL");
        assertBroken(Promise.STALLS_EXPLAINED);
    }

    @Test
    void rejectsAStallThatClaimsToRun() {
        for (int second = 20; second < 60; second += 2) {
            read(second, Ask.JOBS, "1 running NULL NULL 12 10 1 NULL");
        }
        assertBroken(Promise.STALLS_EXPLAINED);
    }

    @Test
    void rejectsANodeThatExits() {
        events.add(new Trouble(50_000, "node-3 exited by itself"));
        assertBroken(Promise.RECOVERS);
    }

    @Test
    void timesRecoveryFromTheFaultToTheNextCommit() {
        events.add(new Fault("kill", Effect.DOWN, List.of("node-4"), 80_000, 82_000));
        var recovery = Recoveries.in(History.of(events)).getFirst();
        assertThat(recovery.trainingMillis()).isEqualTo(20_000);
        assertThat(recovery.missesTarget()).isTrue();
    }

    private void assertBroken(Promise... expected) {
        History history = History.of(events);
        assertThat(Stream.of(Promise.values())
                        .filter(promise -> !promise.violationsIn(history).isEmpty()))
                .containsExactly(expected);
    }

    private static String[] blocks(int version) {
        return "V weights 4 wV,V biases 2 bV,V optimizer_state 12 oV"
                .replace("V", String.valueOf(version))
                .split(",");
    }

    private void read(long second, Ask ask, String... rows) {
        answer("analyst", second, ask, "m", NO_ARGUMENT, rows);
    }

    private void answer(String client, long second, Ask ask, String subject, long argument, String... rows) {
        List<List<String>> table = Stream.of(rows)
                .map(row -> Stream.of(row.split(" "))
                        .map(cell -> cell.equals("NULL") ? null : cell)
                        .toList())
                .toList();
        events.add(new Call(
                client, "node-0", ask, subject, argument, "", second * 1000, second * 1000 + 100, table, null));
    }

    private void fail(long second, Ask ask, String subject, long argument, String error) {
        events.add(new Call(
                "unlucky", "node-0", ask, subject, argument, "", second * 1000, second * 1000 + 100, List.of(), error));
    }
}

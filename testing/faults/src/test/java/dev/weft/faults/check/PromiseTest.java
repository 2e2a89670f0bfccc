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
import dev.weft.faults.record.Parts;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test adds a lie to an honest record. Exactly the promises that the lie breaks must notice. */
final class PromiseTest {
    private static final List<String> GATEWAYS = List.of("node-0", "node-1", "node-2");

    private static final String NIGHTLY = "t_nightly1";
    private static final String RELEASED = "t_released";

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
        fail(21, Ask.APPEND, "t", 2, "Error fetching results");
        read(11, Ask.BLOCKS, blocks(10));
        read(101, Ask.VERSIONS, "10 f10 2 10000", "20 f20 2 100000");
        answer(LAST, 200, Ask.BLOCKS, "m", NO_ARGUMENT, blocks(20));
        answer(LAST, 201, Ask.LOSSES, "m", NO_ARGUMENT, "1 0.9", "2 0.8");
        answer(LAST, 202, Ask.BATCHES, "t", 0, "0 2000 2000 2000", "1 3 3 3");

        answer("marker", 30, Ask.MARK, "k", 1);
        answer("marker", 31, Ask.MARK, "k", 2);
        fail(32, Ask.MARK, "k", 3, "Error fetching results");
        marks(33, "1 2");

        // The held-out loss is lowest at the second check, so patience runs out at the sixth.
        String[] losses = IntStream.rangeClosed(1, 60)
                .mapToObj(n -> n + " 0.9 " + (n % 10 != 0 ? "NULL" : n == 20 ? "0.5" : "0.6"))
                .toArray(String[]::new);
        answer(REFERENCE, 1, Ask.LOSSES, "t_nightly0", NO_ARGUMENT, losses);
        nightly(40, Ask.VERSIONS, "20 n20 2 39000 20 false", "27 n27 2 39500 20 false");
        nightly(40, Ask.SCHEDULES, NIGHTLY + " cron UTC trains 42000 39000 7 NULL");
        runs("7 finished 39 0 27", "8 stopped 42 27 33", "9 finished 45 33 60");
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
    void rejectsACopyThatIsNeverMadeAgain() {
        events.add(new Fault("wipe", Effect.ERASED, List.of("node-4"), 103_000, 104_000));
        answer(LAST, 210, Ask.DISKS, "m", NO_ARGUMENT, "20 1");
        assertBroken(Promise.TWO_COPIES);
    }

    @Test
    void rejectsAThirdCopyThatIsOnlyClaimed() {
        read(110, Ask.DISKS, "20 2");
        read(111, Ask.VERSIONS, "20 f20 3 100000");
        assertBroken();
        read(112, Ask.DISKS, "20 2");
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
    void rejectsAModelThatIsUntrainedAgain() {
        fail(102, Ask.PREDICT, "m", NO_ARGUMENT, "Model 'm' has no version yet; TRAIN MODEL makes the first");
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

    @ParameterizedTest
    @ValueSource(strings = {"Nothing was committed: …", "Node 3 failed; the statement can be retried", "…; try again"})
    void rejectsAnInsertThatWasRefusedButMade(String error) {
        fail(22, Ask.APPEND, "t", 4, error);
        assertBroken();
        answer("analyst", 300, Ask.BATCHES, "t", 3, "0 2000 2000 2000", "4 3 3 3");
        assertBroken(Promise.REFUSALS_CHANGE_NOTHING);
    }

    @Test
    void rejectsRowsThatOutliveTheirDeletion() {
        answer("deleter", 300, Ask.DELETE, "t", 1);
        answer("analyst", 300, Ask.BATCHES, "t", 0, "0 2000 2000 2000", "1 3 3 3");
        assertBroken();
        answer("analyst", 301, Ask.BATCHES, "t", 0, "0 2000 2000 2000", "1 3 3 3");
        assertBroken(Promise.DELETES_KEPT);
    }

    @Test
    void letsAFailedDeletionHappenButNotBeUndone() {
        fail(300, Ask.DELETE, "t", 1, "Error fetching results");
        answer("analyst", 301, Ask.BATCHES, "t", 0, "0 2000 2000 2000");
        assertBroken();
        answer("analyst", 302, Ask.BATCHES, "t", 0, "0 2000 2000 2000", "1 3 3 3");
        assertBroken(Promise.DELETES_KEPT);
    }

    @ParameterizedTest
    @CsvSource({"300, nothing was changed", "302, Error fetching results"})
    void rejectsRowsThatGoThoughTheirDeletionWasRefusedOrNotYetSent(int second, String error) {
        fail(second, Ask.DELETE, "t", 1, error);
        answer("analyst", 301, Ask.BATCHES, "t", 0, "0 2000 2000 2000");
        assertBroken(Promise.WRITES_KEPT);
    }

    @Test
    void rejectsAReadByAUserWhoHasLostTheRight() {
        answer("host", 50, Ask.ADMIT, "ann", NO_ARGUMENT);
        answer("host", 60, Ask.EXPEL, "ann", NO_ARGUMENT);
        answer("visitor", 60, Ask.VISIT, "ann", NO_ARGUMENT, "0 0");
        fail(61, Ask.VISIT, "ann", NO_ARGUMENT, "Access Denied");
        assertBroken();
        answer("visitor", 62, Ask.VISIT, "ann", NO_ARGUMENT, "0 0");
        assertBroken(Promise.GRANTS_HOLD);
    }

    @Test
    void rejectsAWriteByAUserWhoHasLostTheRightEvenIfItWasNotConfirmed() {
        answer("host", 60, Ask.EXPEL, "ann", NO_ARGUMENT);
        fail(59, Ask.VISIT, "ann", 1, "Authentication failed");
        fail(61, Ask.VISIT, "ann", 2, "Authentication failed");
        answer(LAST, 200, Ask.SIGNATURES, "book", NO_ARGUMENT, "1");
        assertBroken();
        answer(LAST, 201, Ask.SIGNATURES, "book", NO_ARGUMENT, "1", "2");
        assertBroken(Promise.GRANTS_HOLD);
    }

    @ParameterizedTest
    @CsvSource({"56, Access Denied", "90, Authentication failed"})
    void letsOnlyAGatewayInTroubleNotKnowAUser(int second, String error) {
        answer("host", 50, Ask.ADMIT, "ann", NO_ARGUMENT);
        events.add(new Fault("partition", Effect.CUT_OFF, List.of("node-0"), 49_000, 57_000));
        fail(55, Ask.VISIT, "ann", NO_ARGUMENT, "Authentication failed");
        assertBroken();
        fail(second, Ask.VISIT, "ann", NO_ARGUMENT, error);
        assertBroken(Promise.GRANTS_HOLD);
    }

    @Test
    void rejectsAnUpdateThatWasRefusedButMade() {
        fail(34, Ask.MARK, "k", 4, "The change may or may not have been made: no majority; try again");
        marks(35, "1 2 4");
        assertBroken();
        fail(36, Ask.MARK, "k", 5, "Another statement wrote meanwhile; nothing was changed");
        marks(37, "1 2 4 5");
        assertBroken(Promise.REFUSALS_CHANGE_NOTHING);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Trino server is still initializing", "Error executing query: an invalid response: 404"})
    void rejectsAFailedQueryThatGivesNoAdvice(String error) {
        fail(50, Ask.LOOKUP, "t", 5, "Node 3 failed; the statement can be retried");
        assertBroken();
        fail(51, Ask.LOOKUP, "t", 5, error);
        assertBroken(Promise.FAILURES_SAY_RETRY);
    }

    @Test
    void rejectsALookupThatLacksAConfirmedUpdate() {
        marks(31, "1");
        assertBroken();
        marks(32, "1");
        assertBroken(Promise.LOOKUPS_FRESH);
    }

    @Test
    void rejectsALookupThatLacksWhatAnotherHasSeen() {
        marks(34, "1 2 3");
        marks(35, "1 2");
        assertBroken(Promise.LOOKUPS_FRESH);
    }

    @ParameterizedTest
    @ValueSource(strings = {"2 1", "1 2 3 3", "1 2 9", "1 2,1 2"})
    void rejectsUpdatesThatAreSwappedDoubledMadeUpOrInTwoRows(String rows) {
        marks(34, rows.split(","));
        assertBroken(Promise.UPDATES_IN_ORDER);
    }

    @Test
    void letsARecoveryLoseOnlyWhatItsGatewayMissed() {
        events.add(new Fault("forgotten", Effect.FORGOTTEN, List.of("node-2"), 34_000, 36_000));
        answer("marker", 35, Ask.MARK, "k", 4);
        marks(37, "1 2");
        assertBroken();
        answer("marker", 38, Ask.MARK, "k", 5);
        marks(39, "1 2");
        assertBroken(Promise.LOOKUPS_FRESH);
    }

    @ParameterizedTest
    @EnumSource(names = {"BLOCK", "EXPORT"})
    void rejectsAStaleOrWrongBlockOrExport(Ask ask) {
        answer(REFERENCE, 1, ask, "r", 10, "10 part 1 right");
        read(102, ask, "10 part 1 wrong");
        assertBroken(Promise.NEVER_BACKWARDS, Promise.SAME_BITS);
    }

    @Test
    void rejectsAnotherHeldOutLoss() {
        nightly(50, Ask.LOSSES, "1 0.9 0.7");
        assertBroken(Promise.SAME_BITS);
    }

    @ParameterizedTest
    @CsvSource({"50, 20, true", "60, 20, false", "70, 20, false", "60, 60, true"})
    void rejectsAnotherEndOrAnotherBestVersion(int version, int best, boolean stopped) {
        nightly(50, Ask.VERSIONS, "20 n20 2 39000 20 false", "%d n 2 49000 %d %b".formatted(version, best, stopped));
        assertBroken(Promise.STOPS_ALIKE);
    }

    @Test
    void rejectsARestoreOfAnythingButTheBestVersion() {
        nightly(50, Ask.VERSIONS, "20 n20 2 39000 20 false", "61 n20 2 49000 20 true");
        assertBroken();
        answer(
                "night-shift",
                51,
                Ask.VERSIONS,
                "t_nightly2",
                NO_ARGUMENT,
                "20 n20 2 39000 20 false",
                "61 n60 2 49000 20 true");
        assertBroken(Promise.STOPS_ALIKE);
    }

    @Test
    void rejectsABestVersionThatIsNotKept() {
        nightly(50, Ask.VERSIONS, "20 n20 2 39000 20 false", "60 n60 2 49000 20 true");
        assertBroken();
        nightly(51, Ask.VERSIONS, "60 n60 2 49000 20 true");
        assertBroken(Promise.STOPS_ALIKE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "9 finished 45 33 60,10 finished 45 60 61",
                "10 finished 49 33 60",
                "7 finished 39 0 27,10 finished 48 0 27",
                "10 finished 48 0 54"
            })
    void rejectsARunThatIsDoubledUntimelyRepeatedOrTooLong(String jobs) {
        runs(jobs.split(","));
        assertBroken(Promise.FIRES_ONCE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"45000 39000 7 NULL", "51000 48000 NULL NULL", "45000 42000 NULL busy", "39000 NULL NULL NULL"})
    void rejectsATimeThatIsPassedOverUnexplainedDeniedOrDueAgain(String state) {
        nightly(50, Ask.SCHEDULES, NIGHTLY + " cron UTC trains " + state);
        assertBroken(Promise.FIRES_ONCE);
    }

    @Test
    void rejectsALostFile() {
        fail(50, Ask.BLOCKS, "m", NO_ARGUMENT, "File x is lost (machine node-3 has no good copy)");
        assertBroken(Promise.FAILURES_SAY_RETRY, Promise.NOTHING_LOST);
    }

    @Test
    void rejectsFilesThatAreNeverDeleted() {
        read(0, Ask.FILES, "4");
        read(300, Ask.FILES, "5");
        assertBroken(Promise.SPACE_RETURNS);
        read(301, Ask.FILES, "4");
        assertBroken();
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

    @Test
    void doesNotTimeTheWaitForAJobThatNobodyHasAskedFor() {
        events.add(new Fault("kill", Effect.DOWN, List.of("node-4"), 101_000, 102_000));
        answer("trainer", 130, Ask.START, "n", NO_ARGUMENT);
        answer("analyst", 140, Ask.VERSIONS, "n", NO_ARGUMENT, "10 f10 2 133000");
        assertThat(Recoveries.in(History.of(events)).getFirst().trainingMillis())
                .isEqualTo(3_000);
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

    @ParameterizedTest
    @ValueSource(longs = {60, 67, 120})
    void rejectsAPublishedVersionThatGoesBackOrEndsNoGoodNight(long version) {
        answer("releaser", 50, Ask.GOOD_NIGHT, RELEASED, 60, "m 60 60 1 1 1 f60 1 1 1 true NULL");
        answer("releaser", 51, Ask.BAD_NIGHT, RELEASED, 120, "m 120 60 1 1 1 f120 2 1 1 false worse");
        answer("production", 52, Ask.PUBLISHED, RELEASED, NO_ARGUMENT, "60 c60");
        assertBroken();
        if (version == 60) {
            answer("releaser", 53, Ask.RESTORE, RELEASED, 60);
        }
        answer("production", 55, Ask.PUBLISHED, RELEASED, NO_ARGUMENT, version + " c" + version);
        assertBroken(Promise.PUBLISHED_HOLDS);
    }

    @ParameterizedTest
    @CsvSource({"other, c60, v60", "f60, other, v60", "f60, c60, none"})
    void rejectsARestoreOfOtherBitsAndATagThatVanishes(String fingerprint, String checksum, String tag) {
        answer("releaser", 50, Ask.GOOD_NIGHT, RELEASED, 60, "m 60 60 1 1 1 f60 1 1 1 true NULL");
        answer("releaser", 51, Ask.TAG, RELEASED, 60);
        answer("production", 52, Ask.PUBLISHED, RELEASED, NO_ARGUMENT, "60 c60");
        answer("production", 53, Ask.RELEASES, RELEASED, NO_ARGUMENT, "60 f60 2 50000 NULL false published+v60");
        assertBroken();
        answer(
                "production",
                55,
                Ask.RELEASES,
                RELEASED,
                NO_ARGUMENT,
                "60 f60 2 50000 NULL false " + tag,
                "61 %s 2 54000 60 false published".formatted(fingerprint));
        answer("production", 56, Ask.PUBLISHED, RELEASED, NO_ARGUMENT, "61 " + checksum);
        assertBroken(Promise.COPIES_ALIKE);
    }

    /** Batch 1 is written in second 20 and deleted in second 300. The write of batch 2 got no answer. */
    @ParameterizedTest
    @CsvSource({
        "10, , false",
        "10, 1 3 3 3, true",
        "25, 1 3 3 3, false",
        "25, , true",
        "25, 1 6 3 6, true",
        "310, 2 3 3 3, false",
        "310, 1 3 3 3, true"
    })
    void holdsAReadOfThePastToItsMoment(long second, String batch, boolean broken) {
        answer("changer", 300, Ask.DELETE, "t", 1);
        String[] rows = Stream.concat(Stream.of("0 2000 2000 2000"), Stream.ofNullable(batch))
                .toArray(String[]::new);
        answer("historian", 320, Ask.PAST, "t", second * 1000, rows);
        assertBroken(broken ? new Promise[] {Promise.HISTORY_HOLDS} : new Promise[0]);
    }

    @Test
    void rejectsAPastThatIsGone() {
        fail(50, Ask.PAST, "t", 25_000, "Table 'main.t' has no version of that time");
        assertBroken(Promise.HISTORY_HOLDS);
    }

    @Test
    void rejectsADroppedTableThatDoesNotComeBack() {
        fail(50, Ask.UNDROP, "p", NO_ARGUMENT, "No dropped table 'main.p' can be brought back");
        fail(51, Ask.BATCHES, "p", 0, "line 1:1: Table 'weft.main.p' does not exist");
        assertBroken(Promise.HISTORY_HOLDS);
    }

    @Test
    void rejectsAMergeThatMakesAVersion() {
        answer("inspector", 50, Ask.MERGES, "t", NO_ARGUMENT, "4 1 2006 2");
        assertBroken();
        answer("inspector", 51, Ask.MERGES, "t", NO_ARGUMENT, "5 1 2006 2");
        assertBroken(Promise.MERGES_UNNOTICED);
    }

    @Test
    void rejectsAConflictWithAMerge() {
        answer("inspector", 50, Ask.MERGES, "t", NO_ARGUMENT, "3 1 2003 2");
        fail(51, Ask.DELETE, "t", 1, "Another statement changed the same files; nothing was changed, try again");
        assertBroken(Promise.MERGES_UNNOTICED);
    }

    @Test
    void rejectsATableThatChangesAsItMoves() {
        answer(REFERENCE, 1, Ask.CHECKSUM, "b", NO_ARGUMENT, "9 AB");
        answer("analyst", 50, Ask.CHECKSUM, "b", NO_ARGUMENT, "9 AC");
        assertBroken(Promise.SOURCE_UNCHANGED);
    }

    @Test
    void rejectsAConflictBetweenDifferentRows() {
        String conflict = "Another statement changed or added matching rows; nothing was changed, try again";
        fail(50, Ask.CORRECT, "c", 0, "Error fetching results");
        fail(51, Ask.CORRECT, "c", 0, conflict);
        assertBroken();
        fail(52, Ask.CORRECT, "c", 1, conflict);
        assertBroken(Promise.ROWS_CHANGE_APART);
    }

    /** Parts 0 to 2 are corrected in second 50, and 3 is sent then and never answered. The others are not sent. */
    @ParameterizedTest
    @CsvSource({
        "0, 0 0 0, false",
        "0, 400 400 0, true",
        "0, 1 1 0, true",
        "1, 400 400 0, true",
        "1, 800 400 400, true",
        "2, 600 400 600, true",
        "3, 0 0 0, false",
        "4, 400 400 400, true"
    })
    void rejectsACorrectionThatIsUndoneHalfMadeOrDoubled(int part, String counts, boolean broken) {
        correctThreeParts();
        parts(51, part, counts);
        assertBroken(broken ? new Promise[] {Promise.CORRECTIONS_HOLD} : new Promise[0]);
    }

    @Test
    void rejectsRowsThatComeBackAfterAnUnansweredDeletionHasShown() {
        correctThreeParts();
        parts(51, 3, "400 400 0");
        parts(52, 3, "0 0 0");
        assertBroken();
        parts(53, 3, "400 400 0");
        assertBroken(Promise.CORRECTIONS_HOLD);
    }

    @ParameterizedTest
    @ValueSource(strings = {"other NULL", "NULL NULL", "clean failure"})
    void rejectsAModelOfACorrectedTableThatDiffersOrFails(String result) {
        answer(REFERENCE, 1, Ask.RETRAINED, "c0", NO_ARGUMENT, "clean NULL");
        answer("retrainer", 50, Ask.RETRAINED, "c1", NO_ARGUMENT, "clean NULL");
        assertBroken();
        answer("retrainer", 60, Ask.RETRAINED, "c2", NO_ARGUMENT, result);
        assertBroken(Promise.TRAINS_ON_LIVE_ROWS);
    }

    /** The client uses node-0. A restart is announced in second 50 and made in second 60, and all is well in second 70. */
    @ParameterizedTest
    @CsvSource({
        "announced-rack, node-1, 55, true",
        "announced-rack, node-1, 65, true",
        "announced-gateway, node-0, 45, true",
        "announced-gateway, node-0, 55, false",
        "announced-gateway, node-0, 65, false",
        "kill-gateway, node-1, 55, false"
    })
    void rejectsAStatementThatAnAnnouncedRestartFails(String kind, String node, long sent, boolean broken) {
        answer("operator", 50, Ask.ANNOUNCE, node, NO_ARGUMENT);
        events.add(new Fault(kind, Effect.DOWN, List.of(node), 60_000, 62_000));
        answer("operator", 63, Ask.HEALTH, "nodes", NO_ARGUMENT, "6 7 0");
        answer("operator", 70, Ask.HEALTH, "nodes", NO_ARGUMENT, "7 7 0");
        events.add(new Call(
                "reader", "node-0", Ask.LONG_READ, "t", NO_ARGUMENT, "", sent * 1000, 66_000, List.of(), "No answer"));
        assertBroken(broken ? new Promise[] {Promise.RESTARTS_UNNOTICED} : new Promise[0]);
    }

    @ParameterizedTest
    @CsvSource({"a b c d, a b, true", "a b c d, a, false", "a b c, a b, true", "a b, a b, true", "a b, a, false"})
    void rejectsAWriteThatTooFewWitnessed(String witnesses, String dead, boolean broken) {
        answer("operator", 49, Ask.WITNESSES, "nodes", NO_ARGUMENT, witnesses.split(" "));
        events.add(new Fault("kill-witnesses", Effect.DOWN, List.of(dead.split(" ")), 50_000, 60_000));
        answer("marker", 61, Ask.MARK, "k", 4);
        assertBroken();
        answer("marker", 55, Ask.MARK, "k", 5);
        assertBroken(broken ? new Promise[] {Promise.WITNESSES_NEEDED} : new Promise[0]);
    }

    private void correctThreeParts() {
        IntStream.range(0, 3).forEach(part -> answer("corrector", 50, Ask.CORRECT, "c", part));
        fail(50, Ask.CORRECT, "c", 3, "Error fetching results");
    }

    /** A read that finds the first three parts corrected, and these counts in one part. */
    private void parts(long second, int part, String counts) {
        String[] rows = IntStream.range(0, Parts.MISTAKEN)
                .mapToObj(each -> each + " "
                        + (each == part
                                ? counts
                                : Parts.Mistake.in(each).counts(each < 3).stream()
                                        .map(String::valueOf)
                                        .collect(Collectors.joining(" "))))
                .toArray(String[]::new);
        answer("analyst", second, Ask.PARTS, "c", NO_ARGUMENT, rows);
    }

    private void nightly(long second, Ask ask, String... rows) {
        answer("night-shift", second, ask, NIGHTLY, NO_ARGUMENT, rows);
    }

    /** Each job is its id, its state, the second at which it was due, and its first and last versions. */
    private void runs(String... jobs) {
        add(
                "night-shift",
                60,
                Ask.RUNS,
                NIGHTLY,
                NO_ARGUMENT,
                Stream.of(jobs)
                        .map(job -> job.split(" "))
                        .map(job -> Arrays.asList(
                                job[0],
                                job[1],
                                "schedule " + Instant.ofEpochSecond(Long.parseLong(job[2])),
                                job[3],
                                job[4],
                                null))
                        .toList());
    }

    private void marks(long second, String... rows) {
        add(
                "crowd",
                second,
                Ask.MARKS,
                "k",
                0,
                Stream.of(rows).map(marks -> List.of("0", marks)).toList());
    }

    private void answer(String client, long second, Ask ask, String subject, long argument, String... rows) {
        List<List<String>> table = Stream.of(rows)
                .map(row -> Stream.of(row.split(" "))
                        .map(cell -> cell.equals("NULL") ? null : cell)
                        .toList())
                .toList();
        add(client, second, ask, subject, argument, table);
    }

    private void add(String client, long second, Ask ask, String subject, long argument, List<List<String>> table) {
        events.add(new Call(
                client, "node-0", ask, subject, argument, "", second * 1000, second * 1000 + 100, table, null));
    }

    private void fail(long second, Ask ask, String subject, long argument, String error) {
        events.add(new Call(
                "unlucky", "node-0", ask, subject, argument, "", second * 1000, second * 1000 + 100, List.of(), error));
    }
}

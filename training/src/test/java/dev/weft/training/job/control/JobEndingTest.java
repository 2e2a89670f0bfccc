package dev.weft.training.job.control;

import static dev.weft.training.job.control.JobGoal.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stop, the end of the interval and a failure that recurs, in each state of a job. All times are simulated. */
final class JobEndingTest {
    private static final long FOR_EVER = 100_000_000;
    private static final long SETTLED_MILLIS = 30_000;
    private static final long CHECK_EVERY = 500;
    private static final long SELDOM = 1_000_003;

    /** A state in which a job would stay for good. Each is reached within {@link #SETTLED_MILLIS}. */
    enum State {
        BACKING_OFF(world -> world.alive.clear()),
        OPENING(world -> world.openMillis = FOR_EVER),
        WAITING_FOR_THE_FIRST_SPOOL(world -> world.scanMillis = FOR_EVER),
        WAITING_FOR_THE_NEXT_SPOOL(world -> {
            world.spoolIterations = 100;
            world.runUntil(() -> world.iteration > 0);
            world.scanMillis = FOR_EVER;
        }),
        FAILING_TO_SAMPLE(world ->
                world.failure = command -> setbackOf(command).filter(_ -> command instanceof DriverCommand.Sample)),
        WAITING_FOR_THE_NODES_TO_START(world -> {
            world.runUntil(() -> world.attempt > 0);
            world.iterationMillis = FOR_EVER;
        }),
        COMPUTING(_ -> {}),
        WAITING_FOR_A_NODE(world -> {
            world.runUntil(() -> world.iteration > 5);
            world.iterationMillis = FOR_EVER;
        }),
        SAVING(world -> world.saveMillis = FOR_EVER),
        COMMITTING(world -> world.commitMillis = FOR_EVER),
        SCANNING_FOR_HELD_OUT_ROWS(world -> {
            world.endlessCheck = CHECK_EVERY;
            world.runUntil(() -> world.iteration > CHECK_EVERY + 5);
            world.watched = Optional.of(new DriverEvent.Watched(true, true));
        }),
        COMPUTING_A_LOST_VERSION(world -> world.restoring = OptionalLong.of(FOR_EVER));

        private final Consumer<World> setUp;

        State(Consumer<World> setUp) {
            this.setUp = setUp;
        }

        /** Whether the nodes have gone on while a version is not committed, so that all their work is unsaved. */
        boolean leavesWorkUnsaved() {
            return this == SAVING || this == COMMITTING;
        }

        /** Ends the state with a failure of what it waits for, if it waits for anything. */
        Optional<DriverEvent> setbackIn(World world) {
            return switch (this) {
                case BACKING_OFF, FAILING_TO_SAMPLE -> Optional.empty();
                case OPENING -> Optional.of(new DriverEvent.NotOpened("a bug"));
                case WAITING_FOR_THE_FIRST_SPOOL, WAITING_FOR_THE_NEXT_SPOOL ->
                    Optional.of(new DriverEvent.NotFed(world.attempt, "a bug"));
                case WAITING_FOR_THE_NODES_TO_START, WAITING_FOR_A_NODE, COMPUTING, COMPUTING_A_LOST_VERSION, SAVING ->
                    Optional.of(new DriverEvent.NodeDroppedOut(world.attempt, "n0", "a bug"));
                case COMMITTING, SCANNING_FOR_HELD_OUT_ROWS ->
                    Optional.of(new DriverEvent.NotCommitted(world.attempt, "a bug"));
            };
        }

        World reached(long deadline) {
            long checkEvery = this == SCANNING_FOR_HELD_OUT_ROWS ? CHECK_EVERY : NONE;
            World world = new World(3, new JobGoal(NONE, deadline, SELDOM, checkEvery));
            setUp.accept(world);
            world.runUntil(() -> world.now >= SETTLED_MILLIS);
            assertThat(world.end).isEmpty();
            assertThat(world.attempt).isEqualTo(this == BACKING_OFF || this == OPENING ? 0 : 1);
            return world;
        }
    }

    /** A save or a commit that hangs is waited for a little. */
    @ParameterizedTest
    @EnumSource
    void aStopEndsAJobWithinSeconds(State state) {
        World world = state.reached(NONE);
        world.tell(new DriverEvent.StopRequested());
        world.runFor(
                switch (state) {
                    case SAVING -> 12_000;
                    case COMMITTING -> 8_000;
                    default -> 2_000;
                });
        assertThat(world.end).contains(new DriverCommand.End(Optional.empty()));
        assertThat(world.unjudged).isEqualTo(state == State.SCANNING_FOR_HELD_OUT_ROWS);
    }

    /** A job that has not trained yet gets twenty seconds more. */
    @ParameterizedTest
    @EnumSource
    void theEndOfItsIntervalEndsAJobWithinSeconds(State state) {
        World world = state.reached(SETTLED_MILLIS + 3_000);
        boolean hasTrained = world.iteration > 0 && world.restoring.isEmpty();
        world.runFor(3_000 + (hasTrained && !state.leavesWorkUnsaved() ? 2_000 : 21_000));
        assertThat(world.end).contains(new DriverCommand.End(Optional.empty()));
    }

    @ParameterizedTest
    @EnumSource
    void aFailureThatIsFinalEndsAJobAtOnce(State state) {
        World world = state.reached(NONE);
        world.tell(new DriverEvent.FailedForGood("the source is lost"));
        assertThat(world.end).contains(new DriverCommand.End(Optional.of("the source is lost")));
    }

    @ParameterizedTest
    @EnumSource
    void aFailureThatRecursFailsAJobTheFifthTime(State state) {
        World world = state.reached(NONE);
        var failures = new AtomicInteger();
        Function<DriverEvent, DriverEvent> suspect = setback -> {
            failures.incrementAndGet();
            return new DriverEvent.Suspect(setback, "a bug");
        };
        world.failure = command -> setbackOf(command)
                .filter(_ -> !(command instanceof DriverCommand.End))
                .map(suspect);
        state.setbackIn(world).map(suspect).ifPresent(world::tell);
        world.runFor(20_000);
        assertThat(world.end).contains(new DriverCommand.End(Optional.of("a bug")));
        assertThat(failures).hasValue(5);
    }

    @ParameterizedTest
    @ValueSource(classes = {DriverCommand.Open.class, DriverCommand.Sample.class, DriverCommand.Commit.class})
    void aCommandThatKeepsFailingThoughTheClusterIsWellFailsTheJob(Class<?> failing) {
        World world = new World(0, new JobGoal(10, NONE, 0));
        world.failure = failing(failing, setback -> new DriverEvent.Suspect(setback, "a bug"));
        world.alive.add(new NodeProcessId("n", "first", "node"));
        world.runFor(20_000);
        assertThat(world.end).contains(new DriverCommand.End(Optional.of("a bug")));
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                DriverCommand.Open.class,
                DriverCommand.Sample.class,
                DriverCommand.Commit.class,
                DriverCommand.End.class
            })
    void aFaultOfTheClusterIsWaitedOutAndNamedHoweverLongItLasts(Class<?> failing) {
        World world = new World(0, new JobGoal(10, NONE, 0));
        world.failure = failing(failing, setback -> setback);
        world.alive.add(new NodeProcessId("n", "first", "node"));
        world.runFor(3_000_000);
        assertThat(world.end).isEmpty();
        assertThat(world.status().stalledBecause()).get().asString().contains("a node is down");

        world.failure = _ -> Optional.empty();
        world.runToTheEnd();
        assertThat(world.end).contains(new DriverCommand.End(Optional.empty()));
        assertThat(world.committed()).isEqualTo(10);
        assertThat(world.unjudged).isFalse();
    }

    @Test
    void aJudgingThatKeepsFailingThoughTheClusterIsWellIsGivenUp() {
        World world = new World(2, new JobGoal(10, NONE, 0));
        world.failure = failing(DriverCommand.End.class, setback -> new DriverEvent.Suspect(setback, "a bug"));
        world.runFor(5_000);
        assertThat(world.end).contains(new DriverCommand.End(Optional.empty()));
        assertThat(world.unjudged).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"true, 5", "false, 600"})
    void aJudgingThatWaitsOutAFaultIsGivenUpByAJobThatMustEnd(boolean stopped, long seconds) {
        World world = new World(2, new JobGoal(10, stopped ? NONE : 1_000, 0));
        world.failure = failing(DriverCommand.End.class, setback -> setback);
        world.runFor(1_000);
        if (stopped) {
            world.tell(new DriverEvent.StopRequested());
        }
        world.runToTheEnd();
        assertThat(world.unjudged).isTrue();
        assertThat(world.now / 1_000).isEqualTo(seconds);
    }

    /** The first version was saved at once, so each of these saves takes far longer than expected. */
    @ParameterizedTest
    @CsvSource({
        "a save that moves for minutes, 0, 200000, 200000, 20",
        "the sync of a small file, 0, 9000, 0, 20",
        "the sync of a gigabyte, 1000, 100000, 1000, 20",
        "a commit on the disks of a slow save, 0, 4000, 4000, 10000"
    })
    void aStopWaitsForASlowSaveAndLosesNothing(
            String slowPart, long megabytes, long saveMillis, long movesMillis, long commitMillis) {
        World world = new World(3, new JobGoal(NONE, NONE, SELDOM));
        world.bytesPerNode = megabytes << 20;
        world.runFor(1_000);
        world.saveMillis = saveMillis;
        world.saveMovesMillis = movesMillis;
        world.commitMillis = commitMillis;
        world.tell(new DriverEvent.StopRequested());
        world.runToTheEnd();
        assertThat(world.committed()).as(slowPart).isPositive().isEqualTo(world.iteration);
    }

    @Test
    void aSaveThatStandsStillEndsTheAttemptAndIsNamedThoughTheIterationsGoOn() {
        World world = new World(1, new JobGoal(NONE, NONE, SELDOM));
        world.saveMillis = FOR_EVER;
        world.runFor(59_000);
        assertThat(world.attempt).isEqualTo(1);
        world.saveMillis = 0;
        world.openMillis = 5_000;
        world.runFor(3_000);
        assertThat(world.status().stalledBecause())
                .contains("Recovering: node 0 makes no progress in saving a version");
    }

    @Test
    void aShortIntervalTrainsAlsoIfTheNodesTakeNearlyTwentySecondsToStart() {
        World world = new World(3, new JobGoal(NONE, 1_000, 0));
        world.runUntil(() -> world.attempt > 0);
        world.iterationMillis = 19_000;
        world.runFor(1_000);
        world.iterationMillis = 10;
        world.runToTheEnd();
        assertThat(world.committed()).isPositive();
    }

    @Test
    void aStopWaitsForScoringButNotForALongScanOrAStandstill() {
        assertThat(secondsOfJudging(new DriverEvent.Watched(false, false), true))
                .isEmpty();
        assertThat(secondsOfJudging(new DriverEvent.Watched(true, false), true)).hasValue(16);
        assertThat(secondsOfJudging(new DriverEvent.Watched(false, true), true)).hasValue(0);
    }

    @ParameterizedTest
    @CsvSource({"true, 15", "false, 600"})
    void aJobThatMustEndDuringALongScanForHeldOutRowsLosesNoIteration(boolean stopped, long seconds) {
        World world = new World(3, new JobGoal(NONE, stopped ? NONE : SETTLED_MILLIS, SELDOM, CHECK_EVERY));
        world.endlessCheck = CHECK_EVERY;
        world.runFor(SETTLED_MILLIS);
        world.watched = Optional.of(new DriverEvent.Watched(true, false));
        if (stopped) {
            world.tell(new DriverEvent.StopRequested());
        }
        world.runToTheEnd();

        assertThat(world.committed()).isGreaterThan(CHECK_EVERY).isEqualTo(world.iteration);
        assertThat(world.unjudged).isTrue();
        assertThat((world.now - SETTLED_MILLIS) / 1_000).isEqualTo(seconds);
    }

    @ParameterizedTest
    @CsvSource({"false, 100, 100, 1", "false, 5000, 630, 0", "true, 100, 30, 0"})
    void owedChecksAreWaitedForLikeOthersUnlessTheJobIsStopped(
            boolean stopped, long checkSeconds, long endsAtSecond, long attempts) {
        World world = new World(3, new JobGoal(NONE, SETTLED_MILLIS, SELDOM, CHECK_EVERY));
        world.openMillis = 1_000 * checkSeconds;
        world.runFor(SETTLED_MILLIS);
        world.tell(new DriverEvent.MakingUpChecks());
        world.watched = Optional.of(new DriverEvent.Watched(true, false));
        if (stopped) {
            world.tell(new DriverEvent.StopRequested());
        }
        world.runToTheEnd();

        assertThat(world.now / 1_000).isEqualTo(endsAtSecond);
        assertThat(world.attempt).isEqualTo(attempts);
    }

    @Test
    void nodesStayOnlyForTheFirstTryToScoreTheResult() {
        for (DriverEvent last : List.of(
                new DriverEvent.Judged(),
                new DriverEvent.NotEnded(Optional.of("no quorum"), true),
                new DriverEvent.FailedForGood("unreadable"))) {
            World world = new World(3, new JobGoal(CHECK_EVERY + 2, NONE, SELDOM, CHECK_EVERY));
            world.runToTheEnd();
            world.runFor(SETTLED_MILLIS);
            assertThat(world.crew).hasSize(3);

            world.tell(last);
            assertThat(world.crew).as("after %s", last).isEmpty();
        }
        World withoutHoldout = new World(3, new JobGoal(CHECK_EVERY, NONE, SELDOM));
        withoutHoldout.runToTheEnd();
        assertThat(withoutHoldout.crew).isEmpty();
    }

    @Test
    void nothingIsComputedBeyondACheckThatMayStopTheTraining() {
        World world = new World(3, new JobGoal(NONE, NONE, SELDOM, CHECK_EVERY));
        world.earliestStop = committed -> Math.max(0, committed) + 2 * CHECK_EVERY;
        world.endlessCheck = 2 * CHECK_EVERY;
        world.runFor(10 * SETTLED_MILLIS);

        assertThat(world.iteration).isEqualTo(3 * CHECK_EVERY);
        assertThat(world.attempt).isEqualTo(1);
    }

    @Test
    void theEndOfAnIntervalWaitsTenMinutesForAScanUnlessItStandsStill() {
        assertThat(secondsOfJudging(new DriverEvent.Watched(false, false), false))
                .isEmpty();
        assertThat(secondsOfJudging(new DriverEvent.Watched(true, false), false))
                .hasValue(601);
        assertThat(secondsOfJudging(new DriverEvent.Watched(true, true), false)).hasValue(0);
    }

    /** How long the judging of a job goes on, after a stop or its interval's end, or nothing if it is never cut short. */
    private static OptionalLong secondsOfJudging(DriverEvent.Watched judging, boolean stopped) {
        World world = new World(2, new JobGoal(10, stopped ? NONE : 5_000, 0));
        world.runFor(5_000);
        assertThat(world.end).isPresent();
        if (stopped) {
            world.tell(new DriverEvent.StopRequested());
        }
        for (long second = 0; second < 1_000; second++) {
            world.tell(judging);
            if (world.unjudged) {
                return OptionalLong.of(second);
            }
            world.runFor(1_000);
        }
        return OptionalLong.empty();
    }

    @Test
    void aStopSavesAllThatWasComputedFromTheLastSpoolAndCancelsTheNextScan() {
        World world = State.WAITING_FOR_THE_NEXT_SPOOL.reached(NONE);
        assertThat(world.status().activity()).contains("sampling the source");
        world.tell(new DriverEvent.StopRequested());
        assertThat(world.samplingCancelled).isTrue();
        world.runToTheEnd();
        assertThat(world.versions()).containsExactly(0L, 101L);
    }

    @Test
    void spoolsOfOneIterationDoNotHoldUpAJobThatSeldomCommits() {
        World world = new World(2, new JobGoal(20, NONE, 7));
        world.spoolIterations = 0;
        world.runToTheEnd();
        assertThat(world.versions()).containsExactly(0L, 7L, 14L, 20L);
    }

    @Test
    void theDriverNeverHoldsTheLossesOfMoreThanAHundredThousandIterations() {
        World world = new World(1, new JobGoal(250_000, NONE, 1_000_000_000));
        world.iterationMillis = 1;
        world.runToTheEnd();
        assertThat(world.versions()).containsExactly(0L, 100_000L, 200_000L, 250_000L);
    }

    /** {@link World} checks that the pieces and the commit together hold each iteration's loss once. */
    @Test
    void norDoesItWhileALostVersionIsComputedAgain() {
        World world = new World(1, new JobGoal(NONE, NONE, 0));
        world.iterationMillis = 1;
        world.restoring = OptionalLong.of(250_000);
        world.runUntil(() -> world.committed() == 250_000);
        assertThat(world.versions()).containsExactly(0L, 250_000L);
        assertThat(world.writtenLosses).hasSize(200_000);
    }

    private static Function<DriverCommand, Optional<DriverEvent>> failing(
            Class<?> kind, Function<DriverEvent, DriverEvent> as) {
        return command ->
                setbackOf(command).filter(_ -> kind.isInstance(command)).map(as);
    }

    private static Optional<DriverEvent> setbackOf(DriverCommand command) {
        String reason = "a node is down";
        return Optional.ofNullable(
                switch (command) {
                    case DriverCommand.Open _ -> new DriverEvent.NotOpened(reason);
                    case DriverCommand.Sample sample -> new DriverEvent.NotFed(sample.attempt(), reason);
                    case DriverCommand.Commit commit -> new DriverEvent.NotCommitted(commit.attempt(), reason);
                    case DriverCommand.End _ -> new DriverEvent.NotEnded(Optional.of(reason), false);
                    default -> null;
                });
    }
}

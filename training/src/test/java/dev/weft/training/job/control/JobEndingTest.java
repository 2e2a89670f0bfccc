package dev.weft.training.job.control;

import static dev.weft.training.job.control.JobGoal.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
        COMPUTING(_ -> {}),
        WAITING_FOR_A_NODE(world -> {
            world.runUntil(() -> world.iteration > 5);
            world.iterationMillis = FOR_EVER;
        }),
        COMMITTING(world -> world.commitMillis = FOR_EVER),
        SCANNING_FOR_HELD_OUT_ROWS(world -> {
            world.runUntil(() -> world.iteration > 5);
            world.commitMillis = FOR_EVER;
            world.runUntil(() -> world.iteration > CHECK_EVERY + 5);
            world.watched = Optional.of(new DriverEvent.Watched(true, true));
        }),
        COMPUTING_A_LOST_VERSION(world -> world.restoring = OptionalLong.of(FOR_EVER));

        private final Consumer<World> setUp;

        State(Consumer<World> setUp) {
            this.setUp = setUp;
        }

        World reached(long deadline) {
            long checkEvery = this == SCANNING_FOR_HELD_OUT_ROWS ? CHECK_EVERY : NONE;
            World world = new World(3, new JobGoal(NONE, deadline, SELDOM, checkEvery));
            setUp.accept(world);
            world.runUntil(() -> world.now >= SETTLED_MILLIS);
            assertThat(world.end).isEmpty();
            return world;
        }
    }

    /** A commit that hangs is waited for a little, since the nodes have gone on and all their work is unsaved. */
    @ParameterizedTest
    @EnumSource
    void aStopEndsAJobWithinSeconds(State state) {
        World world = state.reached(NONE);
        world.tell(new DriverEvent.StopRequested());
        world.runFor(state == State.COMMITTING ? 8_000 : 2_000);
        assertThat(world.end).contains(new DriverCommand.End(Optional.empty()));
        assertThat(world.unjudged).isEqualTo(state == State.SCANNING_FOR_HELD_OUT_ROWS);
    }

    /** A job that has not trained yet gets twenty seconds more. */
    @ParameterizedTest
    @EnumSource
    void theEndOfItsIntervalEndsAJobWithinSeconds(State state) {
        World world = state.reached(SETTLED_MILLIS + 3_000);
        boolean hasTrained = world.iteration > 0 && world.restoring.isEmpty();
        world.runFor(3_000 + (hasTrained && state != State.COMMITTING ? 2_000 : 21_000));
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

    @Test
    void aStopWaitsForScoringButNotForALongScanOrAStandstill() {
        assertThat(secondsOfJudging(new DriverEvent.Watched(false, false), true))
                .isEmpty();
        assertThat(secondsOfJudging(new DriverEvent.Watched(true, false), true)).hasValue(16);
        assertThat(secondsOfJudging(new DriverEvent.Watched(false, true), true)).hasValue(0);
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

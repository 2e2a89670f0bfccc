package dev.weft.training.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.cluster.base.ProgressWatch.Reading;
import dev.weft.training.input.FeedException;
import dev.weft.training.job.control.Diagnosis;
import dev.weft.training.job.control.JobStatus;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.job.search.SearchDriver;
import dev.weft.training.version.Version;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What {@code JobEndingTest} asks of a job, in the states that a search has of its own. Its trials are ordinary jobs. */
final class SearchCurfewTest {
    private static final TrainRequest.Extent UNTIMED = new TrainRequest.Iterations(10);

    enum State {
        SAMPLING,
        JUDGING
    }

    /** The jobs that a search waits for. */
    enum Awaited {
        A_TRIAL,
        THE_REPEAT_OF_THE_LEADER,
        THE_REPLAY_OF_THE_MODEL;

        Job reachedIn(StagedModel staged) throws InterruptedException {
            var days = new TrainRequest.For(Duration.ofHours(100));
            switch (this) {
                case A_TRIAL -> staged.beginSearch(days, 1);
                case THE_REPEAT_OF_THE_LEADER ->
                    staged.lose(staged.search(days, 0.3f).getFirst());
                case THE_REPLAY_OF_THE_MODEL -> {
                    Version own = staged.train(0.3f);
                    staged.search(days, 0.5f);
                    staged.lose(own);
                }
            }
            staged.drive(2000);
            return staged.awaitJobOfSearch();
        }
    }

    private final CountDownLatch cancelled = new CountDownLatch(1);
    private StagedModel staged;

    @BeforeEach
    void start(@TempDir Path directory) {
        staged = new StagedModel(directory);
    }

    @AfterEach
    void close() {
        staged.close();
    }

    @ParameterizedTest
    @EnumSource
    void aStopEndsASearchAndCancelsItsScan(State state) throws InterruptedException {
        drive(state, UNTIMED, () -> {
            staged.stop();
            scanForEver();
        });
        assertThatItEndsWithWhatItHas(state);
        assertThat(cancelled.await(30, TimeUnit.SECONDS)).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void theEndOfItsIntervalDoesTheSame(State state) throws InterruptedException {
        drive(state, new TrainRequest.For(Duration.ofMinutes(-1)), this::scanForEver);
        assertThatItEndsWithWhatItHas(state);
    }

    @ParameterizedTest
    @EnumSource
    void aFailureThatIsFinalEndsASearch(State state) throws InterruptedException {
        drive(state, UNTIMED, () -> {
            throw new FeedException("a bad row");
        });
        assertThatItGivesUp(state, "a bad row");
    }

    @ParameterizedTest
    @EnumSource
    void aFailureThatRecursEndsASearchTheFifthTime(State state) throws InterruptedException {
        var failures = new AtomicInteger();
        drive(state, UNTIMED, () -> {
            failures.incrementAndGet();
            throw new IllegalStateException("a bug");
        });
        assertThatItGivesUp(state, "a bug");
        assertThat(failures).hasValue(5);
    }

    @ParameterizedTest
    @EnumSource
    void aFaultOfTheClusterIsWaitedOutAndNamedUntilAStop(State state) throws InterruptedException {
        var failures = new CountDownLatch(Diagnosis.RECURRENCES_MAX + 1);
        SearchDriver driver = drive(state, UNTIMED, () -> {
            failures.countDown();
            throw new ClusterException("a node is down");
        });
        assertThat(failures.await(60, TimeUnit.SECONDS)).isTrue();
        assertThat(driver.status(Map.of()).stalledBecause()).contains("a node is down");

        staged.stop();
        assertThatItEndsWithWhatItHas(state);
    }

    @ParameterizedTest
    @EnumSource
    void aSearchGoesOnOnceAFaultHasPassed(State state) throws InterruptedException {
        var failures = new AtomicInteger();
        drive(state, UNTIMED, () -> {
            if (failures.incrementAndGet() <= Diagnosis.RECURRENCES_MAX + 1) {
                throw new ClusterException("a node is down");
            }
        });
        if (state == State.SAMPLING) {
            staged.endAt(staged.awaitJobOfSearch(), 10, 0.5f);
        }
        assertThat(staged.awaitEnd().published()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"true, 5", "false, 600"})
    void aJudgingThatWaitsOutAFaultIsGivenUpByASearchThatMustEnd(boolean stopped, long seconds)
            throws InterruptedException {
        judgeWhileItMustEnd(stopped, seconds, () -> {
            throw new ClusterException("a node is down");
        });
        assertThatItEndsWithWhatItHas(State.JUDGING);
        assertThat(secondsPassed()).isGreaterThanOrEqualTo(seconds);
    }

    @ParameterizedTest
    @CsvSource({"true, 15", "false, 600"})
    void aSearchThatMustEndDuringALongScanForHeldOutRowsKeepsItsTrial(boolean stopped, long seconds)
            throws InterruptedException {
        judgeWhileItMustEnd(stopped, seconds, () -> workForEver(() -> Reading.ofQuery(System.nanoTime(), "rows")));
        assertThatItEndsWithWhatItHas(State.JUDGING);
        assertThat(secondsPassed()).isGreaterThanOrEqualTo(seconds);
    }

    @ParameterizedTest
    @CsvSource({"true, 15", "false, 600"})
    void scoringThatGetsOnIsWaitedForLongerThanAnyScan(boolean stopped, long seconds) throws InterruptedException {
        judgeWhileItMustEnd(stopped, seconds, () -> {
            try (var _ = ProgressWatch.follow(() -> new Reading(System.nanoTime(), "scores", false))) {
                staged.clock.sleep(Duration.ofSeconds(2 * seconds));
            } catch (InterruptedException _) {
                throw new CancellationException();
            }
        });
        assertThat(staged.awaitEnd().published()).isTrue();
    }

    @Test
    void aStopDoesNotWaitForScoringThatStandsStill() throws InterruptedException {
        judgeWhileItMustEnd(true, 20, () -> workForEver(() -> new Reading(0, "scores", false)));
        assertThatItEndsWithWhatItHas(State.JUDGING);
    }

    /** The job of its own is stopped as any job is, and the search waits for its last commit however long that takes. */
    @ParameterizedTest
    @EnumSource
    void aStopIsHandedOnAndLosesNothing(Awaited awaited) throws InterruptedException {
        Job job = awaited.reachedIn(staged);
        staged.stop();
        staged.await(() -> staged.jobsOfSearch().getLast().stopping());
        staged.clock.sleep(Duration.ofMinutes(15));
        assertThat(staged.job().isActive()).isTrue();

        if (awaited == Awaited.THE_REPLAY_OF_THE_MODEL) {
            staged.computeAgain(job, staged.latest());
        } else {
            staged.endAt(job, 5, 0.3f);
        }
        assertThat(staged.awaitEnd().error()).isEmpty();
        assertThat(staged.latest().fingerprint()).isEqualTo("0.3");
    }

    @ParameterizedTest
    @EnumSource
    void theEndOfItsIntervalBindsEveryJobOfASearch(Awaited awaited) throws InterruptedException {
        Job job = awaited.reachedIn(staged);
        assertThat(job.terms().deadline().orElseThrow())
                .isBeforeOrEqualTo(staged.job().terms().deadline().orElseThrow());
    }

    @ParameterizedTest
    @EnumSource
    void theFailureOfItsOnlyJobFailsASearch(Awaited awaited) throws InterruptedException {
        staged.end(awaited.reachedIn(staged), Optional.of("the source is lost"));
        assertThat(staged.awaitEnd().error()).get().asString().contains("the source is lost");
    }

    @ParameterizedTest
    @EnumSource
    void theStallOfItsOnlyJobIsNamed(Awaited awaited) throws InterruptedException {
        Job job = awaited.reachedIn(staged);
        String stall = "node 0 makes no progress in saving a version";
        assertThat(staged.drive(1)
                        .status(Map.of(job.id(), JobStatus.stalled(stall)))
                        .stalledBecause())
                .contains(stall);
    }

    @Test
    void aShortIntervalTrainsAllTheSame() throws InterruptedException {
        staged.beginSearch(new TrainRequest.For(Duration.ofMinutes(-1)), 1);
        staged.noteHeldOutRows();
        staged.drive(1);
        staged.endAt(staged.awaitJobOfSearch(), 1, 0.5f);
        assertThat(staged.awaitEnd().published()).isTrue();
    }

    /** @param seconds of the search's clock, which are to pass in about one */
    private void judgeWhileItMustEnd(boolean stopped, long seconds, Runnable work) {
        staged.search(stopped ? UNTIMED : new TrainRequest.For(Duration.ofMinutes(-1)), 0.5f);
        if (stopped) {
            staged.stop();
        }
        staged.whileJudging = work;
        staged.drive(Math.toIntExact(seconds));
    }

    private long secondsPassed() {
        return TimeUnit.NANOSECONDS.toSeconds(staged.clock.nanos());
    }

    private SearchDriver drive(State state, TrainRequest.Extent extent, Runnable work) {
        if (state == State.SAMPLING) {
            staged.beginSearch(extent, 1);
            staged.whileSampling = work;
        } else {
            staged.search(extent, 0.5f);
            staged.whileJudging = work;
        }
        return staged.drive(50);
    }

    private void scanForEver() {
        workForEver(() -> Reading.ofQuery(0, "rows"));
    }

    private void workForEver(Supplier<Reading> progress) {
        try (var _ = ProgressWatch.follow(progress)) {
            cancelled.await();
        } catch (InterruptedException _) {
            cancelled.countDown();
            throw new CancellationException();
        }
    }

    /** A result that cannot be judged is kept, as a job's is. */
    private void assertThatItGivesUp(State state, String reason) throws InterruptedException {
        if (state == State.SAMPLING) {
            assertThat(staged.awaitEnd().error()).contains(reason);
        } else {
            assertThatItEndsWithWhatItHas(state);
        }
    }

    private void assertThatItEndsWithWhatItHas(State state) throws InterruptedException {
        Job.Ending ending = staged.awaitEnd();
        assertThat(ending.error()).isEmpty();
        assertThat(ending.published()).isFalse();
        assertThat(ending.version().isPresent()).isEqualTo(state == State.JUDGING);
    }
}

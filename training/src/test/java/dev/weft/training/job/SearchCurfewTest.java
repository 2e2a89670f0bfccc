package dev.weft.training.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.training.input.FeedException;
import dev.weft.training.job.control.Diagnosis;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.job.search.SearchDriver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What {@code JobEndingTest} asks of a job, in the states that a search has of its own. Its trials are ordinary jobs. */
final class SearchCurfewTest {
    private static final TrainRequest.Extent UNTIMED = new TrainRequest.Iterations(10);

    enum State {
        SAMPLING,
        JUDGING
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
        try (var _ = ProgressWatch.follow(() -> ProgressWatch.Reading.ofQuery(0, "rows"))) {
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

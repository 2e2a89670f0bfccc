package dev.weft.training.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.membership.Member;
import dev.weft.knownbugs.KnownBug;
import dev.weft.store.FileRef;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Searches;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.job.records.Trial;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.Models;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SearchEndingTest {
    private static final TrainRequest.Extent UNTIMED = new TrainRequest.Iterations(10);

    private StagedModel staged;

    @BeforeEach
    void start(@TempDir Path directory) {
        staged = new StagedModel(directory);
    }

    @AfterEach
    void close() {
        staged.close();
    }

    @Test
    void aStopBesideAnAbsentHolderCommitsTwoCopies() throws Exception {
        byte[] bits =
                staged.store.readAll(staged.fileOf(staged.search(UNTIMED, 0.5f).getFirst()));
        staged.nodes.getLast().close();
        staged.stop();
        staged.drive(1);

        assertThat(staged.awaitEnd().published()).isTrue();
        assertThat(staged.copiesOf(staged.latest())).hasSize(2);
        assertThat(staged.store.readAll(staged.fileOf(staged.latest()))).isEqualTo(bits);
    }

    @Test
    void aHolderThatGoesWhileTheTrialIsJudgedDoesNotCount() throws Exception {
        staged.search(UNTIMED, 0.5f);
        staged.whileJudging = staged.nodes.getLast()::close;
        staged.drive(1);

        assertThat(staged.awaitEnd().published()).isTrue();
        assertThat(staged.copiesOf(staged.latest())).hasSize(2);
    }

    @Test
    void aStopBesideAnAbsentHolderKeepsATrialThatHasNotWon() throws Exception {
        staged.train(0.4f);
        staged.search(UNTIMED, 0.5f);
        staged.nodes.getLast().close();
        staged.stop();
        staged.drive(1);

        assertThatTheTrialIsKeptAndUndone("0.5");
        assertThat(staged.copiesOf(staged.latest())).hasSize(2);
    }

    @Test
    void aStopDuringAnOutageDoesNotFailTheSearch() throws Exception {
        Version own = staged.train(0.4f);
        staged.search(UNTIMED, 0.3f);
        staged.nodes.stream().skip(1).forEach(ClusterNode::close);
        staged.stop();
        staged.drive(1000);

        Job.Ending ending = staged.awaitEnd();
        assertThat(ending.error()).as("the error of the stopped search").isEmpty();
        assertThat(ending.version()).contains(own);
        assertThat(ending.unpublishedBecause().orElseThrow())
                .contains("Trial 1 was the best", "VERSION 5", "SHOW CREATE MODEL")
                .doesNotContain("retried");
        assertThat(staged.job().search().orElseThrow().leader().flatMap(Trial::best))
                .contains(new Trial.Score(5, 0.3f, "0.3"));
    }

    @Test
    @KnownBug(value = "stop-during-an-outage-lets-go-of-the-best-trial", failsWith = "the files that the catalog keeps")
    void aStopDuringAnOutageKeepsTheBestTrialsWeights() throws Exception {
        staged.train(0.4f);
        Version best = staged.search(UNTIMED, 0.3f).getFirst();
        staged.nodes.stream().skip(1).forEach(ClusterNode::close);
        staged.stop();
        staged.drive(1000);
        staged.awaitEnd();

        assertThat(staged.now().scan("").stream().flatMap(entry -> entry.roots().stream()))
                .as("the files that the catalog keeps")
                .contains(best.manifest().toString());
    }

    @Test
    void aTimedSearchDoesNotWaitForAnAbsentHolder() throws Exception {
        Version best =
                staged.search(new TrainRequest.For(Duration.ofMillis(1)), 0.5f).getFirst();
        FileRef original = staged.fileOf(best);
        staged.nodes.getLast().close();
        staged.drive(1);

        assertThat(staged.awaitEnd().published()).isTrue();
        assertThat(staged.fileOf(staged.latest())).isNotEqualTo(original);
    }

    @Test
    void aTimedSearchGivesUpJudgingThatKeepsFailing() throws Exception {
        staged.train(0.4f);
        staged.search(new TrainRequest.For(Duration.ofMillis(1)), 0.3f);
        staged.whileJudging = () -> {
            throw new ClusterException("a node is down");
        };
        staged.drive(1000);

        assertThatTheTrialIsKeptAndUndone("0.3");
    }

    @Test
    void aStopCancelsTheScansOfTheJudging() throws Exception {
        staged.train(0.4f);
        staged.search(UNTIMED, 0.3f);
        var cancelled = new CountDownLatch(1);
        staged.whileJudging = () -> {
            staged.stop();
            try (Registration _ =
                    ProgressWatch.follow(() -> ProgressWatch.Reading.ofQuery(System.nanoTime(), "rows"))) {
                cancelled.await();
            } catch (InterruptedException _) {
                cancelled.countDown();
                throw new CancellationException();
            }
        };
        staged.drive(20);

        assertThatTheTrialIsKeptAndUndone("0.3");
        assertThat(cancelled.await(30, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void aLostLatestVersionIsComputedAgainAndBeatsTheTrial() throws Exception {
        Version own = staged.train(0.4f);
        staged.search(UNTIMED, 0.5f);
        staged.lose(own);
        staged.drive(1);

        Job replay = staged.awaitJobOfSearch();
        assertThat(replay.terms().target()).hasValue(own.number());
        staged.computeAgain(replay, own);
        assertThatTheTrialIsKeptAndUndone("0.5");
    }

    @Test
    void aLatestVersionThatCannotBeComputedAgainFailsTheSearch() throws Exception {
        Version own = staged.train(0.4f);
        staged.search(UNTIMED, 0.5f);
        staged.corrupt(own);
        staged.drive(1);
        staged.end(staged.awaitJobOfSearch(), Optional.of("Version 1 is lost"));

        assertThat(staged.awaitEnd().error()).contains("Version 1 is lost");
        assertThat(staged.latest()).isEqualTo(own);
    }

    @Test
    void aTimedSearchThatHasTimeLeftComputesItsLostLeaderAgain() throws Exception {
        staged.lose(
                staged.search(new TrainRequest.For(Duration.ofHours(1)), 0.5f).getFirst());
        staged.drive(1);
        Job repeat = staged.awaitJobOfSearch();
        assertThat(repeat.terms().target()).hasValue(5);
        staged.endAt(repeat, 5, 0.5f);

        assertThat(staged.awaitEnd().published()).isTrue();
    }

    @Test
    void aStopWhileTheLeaderIsRepeatedNamesTheLoss() throws Exception {
        staged.search(UNTIMED, 0.5f, 0.6f).forEach(staged::lose);
        staged.drive(1);
        staged.endAt(staged.awaitJobOfSearch(), 10, 0.55f);
        Job repeat = staged.awaitJobOfSearch();
        staged.stop();
        staged.endAt(repeat, 2, 0.9f);

        assertThat(staged.awaitEnd().error()).get().asString().contains("Version 5 of trial 1 lost every copy");
    }

    @Test
    void aStopBeforeAnyTrialNamesALostLatestVersion() throws Exception {
        staged.lose(staged.train(0.4f));
        staged.search(UNTIMED);
        staged.stop();
        staged.drive(1);

        assertThat(staged.awaitEnd().unpublishedBecause()).get().asString().contains("Version 1 has lost every copy");
    }

    @Test
    void aModelIsTooLargeOnlyIfAllNodesAreUp() {
        Model wide = Searches.withOptionsOf(
                staged.model,
                StagedModel.ENCODING,
                Trial.of(1, Map.of("hidden", List.of(16_384, 16_384)), Trial.State.WAITING));
        assertThatThrownBy(() -> staged.planner.checkTrainable(wide, 0)).isInstanceOf(ModelException.class);

        Member absent = staged.nodes.getLast().self();
        staged.nodes.getLast().close();
        assertThatThrownBy(() -> staged.planner.checkTrainable(wide, 0)).isInstanceOf(ClusterException.class);

        try (ClusterNode back = staged.cluster.start(absent)) {
            StagedModel.offer(back, 1L << 36);
            staged.planner.checkTrainable(wide, 0);
        }
    }

    private void assertThatTheTrialIsKeptAndUndone(String trial) throws InterruptedException {
        assertThat(staged.awaitEnd().error()).isEmpty();
        assertThat(Versions.all(staged.now(), staged.model))
                .map(Version::fingerprint)
                .containsExactly("0.4", trial, "0.4");
        assertThat(staged.published()).contains(1L);
        assertThat(Models.get(staged.now(), "m")).isEqualTo(staged.model);
    }
}

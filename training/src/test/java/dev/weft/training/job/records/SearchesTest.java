package dev.weft.training.job.records;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.testkit.MemoryCatalog;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.job.StagedModel;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.job.records.Trial.State;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.model.Models;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.version.Tags;
import dev.weft.training.version.Version;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SearchesTest {
    private static final Lease LEASE = new Lease("lease/1", 1);
    private static final FileRef FILE = new FileRef(new FileId(1, 1), 0, 4, 0, true);
    private static final SourceQuery QUERY = new SourceQuery("SELECT 1", "weft", "main", "test");
    private static final Model MODEL = new Model(
            "m",
            "id",
            Instant.EPOCH,
            ModelDefinition.of(Map.of("label", "y", "holdout", 0.1), QUERY, Optional.empty()),
            new Model.Inputs(FILE, 1, 2, 10, 0));

    private final MemoryCatalog catalog = new MemoryCatalog();
    private Instant time = Instant.EPOCH;

    @Test
    void theBestThirdGoesOnWithTwiceTheRowsAndNothingIsLeft() {
        begin(new TrainRequest.Iterations(80), 12, 0);
        List<List<Long>> targets = new ArrayList<>();
        for (List<Job> round = settle(); !round.isEmpty(); round = settle()) {
            targets.add(round.stream()
                    .map(job -> job.terms().target().orElseThrow())
                    .toList());
            round.forEach(job -> finish(job, job.terms().target().orElseThrow()));
        }
        assertThat(targets)
                .containsExactly(
                        Collections.nCopies(12, 10L), Collections.nCopies(4, 20L), List.of(40L, 40L), List.of(80L));
        assertThat(now().scan("version/")).allMatch(entry -> entry.key().contains("/12/"));

        var verdict = new HoldoutVerdict(Optional.of(version(80, 0)), Optional.empty());
        apply(Searches.end(
                Transaction.on(now()),
                Searches.decided(search(), StagedModel.ENCODING),
                verdict,
                Optional.empty(),
                time));
        assertThat(Models.get(now(), "m").options().values()).containsEntry("hidden", List.of(12L));
        assertThat(Tags.of(now(), MODEL).published()).contains(80L);
        assertNoTrialIsLeft();
    }

    @Test
    void aLeaderWhoseBestVersionIsLostTrainsUpToItAgain() {
        begin(new TrainRequest.Iterations(80), 1, 0);
        finish(settle().getFirst(), 30);
        assertThat(settle()).isEmpty();
        Optional<Search> finished = search().search();

        apply(Searches.repeatLeader(now(), search()));
        Job again = settle().getFirst();
        assertThat(again.terms().startVersion()).isEqualTo(-1);
        assertThat(again.terms().target()).hasValue(30);
        finish(again, 30);
        assertThat(settle()).isEmpty();
        assertThat(search().search()).isEqualTo(finished);
    }

    @Test
    void aSearchThatFailsTakesItsRunningTrialsWithIt() {
        begin(new TrainRequest.Iterations(80), 3, 0);
        var run = new RunId(settle().getFirst().id(), 0);
        apply(Jobs.commit(now(), run, -1, version(1, 1), LEASE, Optional.empty()));
        Transaction late = Jobs.commit(now(), run, 1, version(2, 1), LEASE, Optional.empty());
        apply(Jobs.end(now(), new RunId(search().id(), 0), Optional.of("failed"), time));

        assertThat(catalog.commit(late).committed()).isFalse();
        assertNoTrialIsLeft();
    }

    @Test
    void twoGatewaysDoNotStartOneTrialTwice() {
        begin(new TrainRequest.Iterations(80), 3, 0);
        apply(next().orElseThrow());
        Transaction rival = next().orElseThrow();
        apply(Transaction.on(now()).put("other", "so that the jobs' ids differ").build());
        apply(next().orElseThrow());

        assertThat(catalog.commit(rival).committed()).isFalse();
    }

    @Test
    void timeIsSharedAmongRoundsAndWavesAndWhatIsSpareGoesToTheReserve() {
        begin(new TrainRequest.For(Duration.ofSeconds(80)), 14, 20);
        List<Job> round = settle();
        assertThat(round)
                .hasSize(Search.PLACES)
                .allMatch(job -> job.terms().deadline().equals(Optional.of(time.plusSeconds(10))));
        for (; round.getFirst().trial().orElseThrow().number() <= 14; round = settle()) {
            round.forEach(job -> finish(job, job.terms().startVersion() + 5));
        }

        time = time.plusSeconds(80);
        round.forEach(job -> finish(job, 5));
        assertThat(settle()).isEmpty();
        assertThat(search().search().flatMap(Search::leader).map(Trial::number)).contains(26);
    }

    private void begin(TrainRequest.Extent extent, int trials, int reserve) {
        apply(ModelChanges.create(now(), MODEL).put(LEASE.key(), "held").build());
        Job job = Jobs.draft(
                now(),
                MODEL,
                new TrainRequest(extent, 0, 0, false, "test", "query", time),
                new FrozenQuery(QUERY, "", List.of(), List.of(), 0));
        Search search = Search.of(IntStream.rangeClosed(1, trials + reserve)
                .mapToObj(number -> Trial.of(
                        number, Map.of("hidden", List.of(number)), number <= trials ? State.WAITING : State.RESERVE))
                .toList());
        apply(Jobs.submit(now(), job.searching(search, job.recipe().orElseThrow()))
                .build());
    }

    /** Makes every change that is due, and returns the trials' jobs. */
    private List<Job> settle() {
        for (Optional<Transaction> change = next(); change.isPresent(); change = next()) {
            apply(change.get());
        }
        return Searches.jobsOf(now(), search());
    }

    private Optional<Transaction> next() {
        return Searches.next(now(), search(), () -> StagedModel.ENCODING, time, UnaryOperator.identity());
    }

    /** Later trials, and later versions, have lower losses. */
    private void finish(Job job, long version) {
        var run = new RunId(job.id(), 0);
        apply(Jobs.commit(
                now(),
                run,
                job.terms().startVersion(),
                version(version, 100 - job.trial().orElseThrow().number() - version / 100f),
                LEASE,
                Optional.empty()));
        apply(Jobs.end(now(), run, Optional.empty(), time));
    }

    private static Version version(long number, float loss) {
        return new Version(number, Instant.EPOCH, "bits " + number, 2, 4, Optional.empty(), 1, FILE)
                .measured(Optional.empty(), Optional.empty(), Optional.of(new Version.HeldOut(FILE, Optional.of(loss))))
                .judged(standing -> standing.counted(RowCounts.NONE));
    }

    private void assertNoTrialIsLeft() {
        assertThat(now().scan("")).noneMatch(entry -> entry.key().contains("trial"));
        assertThat(Jobs.withTrials(now())).hasSize(1);
    }

    private Job search() {
        return Jobs.all(now()).getFirst();
    }

    private void apply(Transaction transaction) {
        assertThat(catalog.commit(transaction).committed()).isTrue();
    }

    private Snapshot now() {
        return catalog.snapshot();
    }
}

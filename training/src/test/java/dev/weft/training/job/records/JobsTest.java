package dev.weft.training.job.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Migration;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.testkit.MemoryCatalog;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.version.HoldoutTrend;
import dev.weft.training.version.Standing;
import dev.weft.training.version.Tags;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionEdit;
import dev.weft.training.version.VersionSelector;
import dev.weft.training.version.Versions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each race is played by making a transaction from one snapshot, and committing it after its rival. */
final class JobsTest {
    private static final SourceQuery QUERY = new SourceQuery("SELECT 1", "weft", "main", "test");
    private static final Lease LEASE = new Lease("lease/1", 1);
    private static final Model MODEL = new Model(
            "m",
            "id",
            Instant.EPOCH,
            ModelDefinition.of(Map.of("label", "y", "keep_versions", 2L, "keep_jobs", 0L), QUERY, Optional.empty()),
            new Model.Inputs(file(0), 1, 2, 10, 0));

    private final MemoryCatalog catalog = new MemoryCatalog();

    @BeforeEach
    void createModel() {
        apply(ModelChanges.create(now(), MODEL).put(LEASE.key(), "held").build());
    }

    @Test
    void aNewAttemptFencesACommitThatIsOnItsWay() {
        RunId old = startJob();
        Transaction late = Jobs.commit(now(), old, -1, version(0), LEASE, Optional.empty());
        openAttempt(old.job());

        assertRefused(late);
        assertThatThrownBy(() -> Jobs.commit(now(), old, -1, version(0), LEASE, Optional.empty()))
                .isInstanceOf(FencedException.class);
        assertThatThrownBy(() -> Jobs.end(now(), old, Optional.of("stale"), Instant.EPOCH))
                .isInstanceOf(FencedException.class);
    }

    @Test
    void noAttemptIsUsedAgainAfterTheCatalogIsRecovered() {
        RunId run = startJob();
        Job job = Jobs.find(now(), run.job()).orElseThrow();
        Snapshot recovered = now().advance(Lineage.after(0, Instant.EPOCH), List.of(), List.of());

        assertThat(job.nextAttempt(now())).isEqualTo(run.attempt() + 1);
        assertThat(job.nextAttempt(recovered)).isGreaterThan(Integer.MAX_VALUE);
    }

    @Test
    void anAttemptDoesNotOpenOnAVersionThatHasBeenOvertaken() {
        RunId run = startJob();
        Transaction opening =
                Jobs.openNextAttempt(now(), Jobs.find(now(), run.job()).orElseThrow());
        commit(run, -1, 0);
        assertRefused(opening);
    }

    @Test
    void aVersionFromAnotherClusterDoesNotNameTheJobThatHasItsIdHere() {
        RunId run = startJob();
        Instant started = Jobs.find(now(), run.job()).orElseThrow().terms().startedAt();
        Model restored = new Model("restored", "other", Instant.EPOCH, MODEL.definition(), MODEL.inputs());
        Version earlier = new Version(5, started.minusSeconds(1), "bits", 2, 4, Optional.empty(), run.job(), file(1));
        Version meanwhile = new Version(5, started.plusSeconds(1), "bits", 2, 4, Optional.empty(), run.job(), file(1));

        assertThat(Jobs.idOfMaker(now(), restored, earlier)).isEmpty();
        Model namesake = new Model(MODEL.name(), "other", Instant.EPOCH, MODEL.definition(), MODEL.inputs());
        assertThat(Jobs.idOfMaker(now(), namesake, earlier)).isEmpty();
        assertThat(Jobs.idOfMaker(now(), restored, meanwhile)).contains(run.job());
        assertThat(Jobs.idOfMaker(now(), MODEL, earlier))
                .as("with a slow clock")
                .contains(run.job());
    }

    @Test
    void aPieceOfAScanIsKeptThroughAShortOutage() {
        RunId run = startJob();
        Job job = Jobs.find(now(), run.job()).orElseThrow();
        var refusals = new AtomicInteger(2);

        new JobDrawings(catalog, job).change(Optional.of(LEASE), kept -> {
            if (refusals.getAndDecrement() > 0) {
                throw new CatalogUnavailable("No majority answers");
            }
            kept.put("piece", file(3));
        });

        assertThat(new JobDrawings(catalog, job).all()).containsOnlyKeys("piece");
    }

    @Test
    void aVersionHasOneChild() {
        RunId run = startJob();
        commit(run, -1, 0);
        Transaction rival = Jobs.commit(now(), run, 0, version(7), LEASE, Optional.empty());
        commit(run, 0, 5);

        assertRefused(rival);
        assertThatThrownBy(() -> Jobs.commit(now(), run, 0, version(7), LEASE, Optional.empty()))
                .isInstanceOf(FencedException.class);
    }

    @Test
    void aCommitNeedsItsLeaseItsMajorityAndTwoCopies() {
        RunId run = startJob();
        Version single = new Version(0, Instant.EPOCH, "bits", 1, 4, Optional.empty(), 1, file(1));
        assertThatThrownBy(() -> Jobs.commit(now(), run, -1, single, LEASE, Optional.empty()))
                .hasMessageContaining("one copy");

        Transaction probedFewer = Jobs.commit(now(), run, -1, version(0), LEASE, Optional.empty());
        apply(Transaction.on(now()).put(Member.key("newcomer"), "joined").build());
        assertRefused(probedFewer);

        Transaction outlivedItsFiles = Jobs.commit(now(), run, -1, version(0), LEASE, Optional.empty());
        apply(Transaction.on(now()).delete(LEASE.key()).build());
        assertRefused(outlivedItsFiles);
    }

    @Test
    void aJobShutsOutWhoeverSawTheModelIdle() {
        Transaction drop = ModelChanges.drop(now(), MODEL).build();
        Transaction alter = ModelChanges.alter(now(), MODEL).build();
        apply(Transaction.on(now()).put("other", "so that the jobs' ids differ").build());
        Transaction second = submission();
        apply(Transaction.on(now()).delete("other").build());
        startJob();
        List.of(drop, alter, second).forEach(this::assertRefused);
    }

    @Test
    void aRestoredVersionMustHaveTheSameBits() {
        RunId run = startJob();
        commit(run, -1, 0);
        Version other = new Version(0, Instant.EPOCH, "other bits", 2, 4, Optional.empty(), 1, file(9));
        assertThatThrownBy(() -> Jobs.replaceLost(now(), run, other, LEASE)).hasMessageContaining("other weights");

        apply(Jobs.replaceLost(now(), run, version(0).withFiles(file(9), 2), LEASE));
        assertThat(Versions.all(now(), MODEL)).extracting(Version::manifest).containsExactly(file(9));
    }

    @Test
    void droppingATagTakesNoVersionFromUnderAJob() {
        RunId run = startJob();
        commit(run, -1, 0);
        apply(ModelChanges.retag(now(), MODEL, edit -> edit.tag("first", 0)));
        for (long number = 1; number <= 10; number++) {
            commit(run, number - 1, number);
        }
        apply(ModelChanges.retag(now(), MODEL, edit -> edit.untag("first")));
        assertThat(Versions.find(now(), MODEL, 0)).isPresent();

        commit(run, 10, 11);
        assertThat(Versions.find(now(), MODEL, 0)).isEmpty();
    }

    @Test
    void aKeptVersionKeepsTheRecipeOfItsRunsLaterIterations() {
        RunId first = startJob();
        commit(first, -1, 0);
        commit(first, 0, 5);
        apply(new VersionEdit(Transaction.on(now()), MODEL)
                .tag("audit", 5)
                .apply()
                .build());
        commit(first, 5, 10);
        apply(Jobs.end(now(), first, Optional.empty(), Instant.EPOCH));
        RunId second = startJob();
        commit(second, 10, 20);
        commit(second, 20, 30);
        assertThat(Versions.all(now(), MODEL)).extracting(Version::number).containsExactly(5L, 20L, 30L);

        assertThat(Versions.recipe(now(), MODEL, 7))
                .as("the recipe of iteration 7")
                .isPresent();
    }

    @Test
    void aRecipeLastsAsLongAsAVersionThatItMade() {
        RunId first = startJob();
        commit(first, -1, 0);
        commit(first, 0, 10);
        apply(Jobs.end(now(), first, Optional.empty(), Instant.EPOCH));
        RunId second = startJob();
        commit(second, 10, 20);
        assertThat(Versions.recipe(now(), MODEL, 10).map(TrainingRecipe::after)).contains(-1L);
        assertThat(Versions.recipe(now(), MODEL, 11).map(TrainingRecipe::after)).contains(10L);
        assertThat(Versions.recipe(now(), MODEL, 21)).isEmpty();

        commit(second, 20, 30);
        assertThat(Versions.all(now(), MODEL)).extracting(Version::number).containsExactly(20L, 30L);
        assertThat(Versions.recipe(now(), MODEL, 10)).isEmpty();

        apply(Jobs.end(now(), second, Optional.empty(), Instant.EPOCH));
        apply(ModelChanges.drop(now(), MODEL).build());
        assertThat(now().scan("")).allMatch(entry -> entry.roots().isEmpty());
    }

    @Test
    void aVersionIsKeptWhileItIsCopiedAndThenUntilANewerOneIsSafe() {
        RunId first = startJob();
        commit(first, -1, 0);
        commit(first, 0, 10);
        Lease copying = beginCopy();
        apply(Jobs.end(now(), first, Optional.empty(), Instant.EPOCH));
        RunId second = startJob();
        commit(second, 10, 20);
        commit(second, 20, 30);
        finishCopy(10, copying);
        commit(second, 30, 40);
        assertThat(Versions.all(now(), MODEL)).extracting(Version::number).containsExactly(10L, 30L, 40L);
        assertThat(Versions.recipe(now(), MODEL, 10).map(TrainingRecipe::after)).contains(-1L);

        finishCopy(40, beginCopy());
        assertThat(Versions.all(now(), MODEL)).extracting(Version::number).containsExactly(30L, 40L);
    }

    @Test
    void aCopyThatIsGivenUpKeepsNothingAndCannotBeRecorded() {
        RunId run = startJob();
        commit(run, -1, 0);
        Lease copying = beginCopy();
        commit(run, 0, 10);
        apply(Transaction.on(now()).delete(copying.key()).build());
        commit(run, 10, 20);

        assertThat(Versions.all(now(), MODEL)).extracting(Version::number).containsExactly(10L, 20L);
        assertThatThrownBy(() -> finishCopy(0, copying)).hasMessageContaining("dropped");
    }

    @Test
    void aCommitThatDidNotKnowOfACopyIsRefused() {
        RunId run = startJob();
        commit(run, -1, 0);
        Transaction unaware = Jobs.commit(now(), run, 0, version(10), LEASE, Optional.empty());
        beginCopy();
        assertRefused(unaware);
    }

    @Test
    void aTagAndTheCommitThatWouldDropItsVersionExcludeEachOther() {
        RunId run = startJob();
        commit(run, -1, 0);
        commit(run, 0, 10);
        Transaction unaware = Jobs.commit(now(), run, 10, version(20), LEASE, Optional.empty());
        apply(ModelChanges.retag(now(), MODEL, edit -> edit.tag("first", 0)));
        assertRefused(unaware);

        commit(run, 10, 20);
        Transaction tooLate = ModelChanges.retag(now(), MODEL, edit -> edit.tag("second", 10));
        commit(run, 20, 30);
        assertRefused(tooLate);
        assertThat(Versions.all(now(), MODEL)).extracting(Version::number).containsExactly(0L, 20L, 30L);
    }

    @Test
    void aRestoreAndAJobFromTheSameVersionExcludeEachOther() {
        RunId run = startJob();
        commit(run, -1, 10);
        apply(Jobs.end(now(), run, Optional.empty(), Instant.EPOCH));
        Transaction job = submission();
        apply(restoration());
        assertRefused(job);

        Transaction restore = restoration();
        startJob();
        assertRefused(restore);
    }

    @Test
    void theLatestVersionOfAModelFromBeforeTagsIsPublishedAndStaysSo() {
        RunId first = startJob();
        commit(first, -1, 0);
        commit(first, 0, 10);
        apply(Jobs.end(now(), first, Optional.empty(), Instant.EPOCH));
        assertThat(Tags.of(now(), MODEL).published())
                .as("the jobs of this test do not publish")
                .isEmpty();
        apply(Transaction.on(now()).delete(now().scan("tags/").getFirst().key()).build());
        assertThat(Tags.of(now(), MODEL).published()).contains(10L);

        RunId second = startJob();
        commit(second, 10, 20);
        commit(second, 20, 30);
        commit(second, 30, 40);
        assertThat(Versions.published(now(), MODEL)).map(Version::number).contains(10L);
    }

    /** A backup holds no jobs, and only the last 200 that have ended are kept. */
    @Test
    void aResultCountsAsWithheldWithoutItsJobUntilOneIsPublished() {
        RunId byHand = startJob();
        commit(byHand, -1, 0);
        commit(byHand, 0, 10);
        apply(Jobs.end(now(), byHand, Optional.empty(), Instant.EPOCH));
        forgetJobs();
        assertThat(Tags.of(now(), MODEL).withholds()).as("with publish = false").isFalse();

        apply(submission(false));
        RunId bad = openAttempt(Jobs.activeOn(now(), MODEL).orElseThrow().id());
        commit(bad, 10, 20);
        var worse = new HoldoutVerdict(Optional.empty(), Optional.of("It is worse"));
        apply(Jobs.end(Transaction.on(now()), bad, Optional.empty(), worse, Instant.EPOCH));
        forgetJobs();
        assertThat(Tags.of(now(), MODEL).withholds()).isTrue();

        apply(restoration());
        assertThat(Tags.of(now(), MODEL).withholds()).isFalse();
    }

    @Test
    void initialWeightsAreNotPublishedByAJobOrByHand() {
        RunId run = startJobToPublish();
        commit(run, -1, 0);
        apply(Jobs.end(now(), run, Optional.empty(), Instant.EPOCH));

        assertThat(reasonOf(run)).contains("initial weights");
        assertThat(Tags.of(now(), MODEL).published()).isEmpty();
        assertThatThrownBy(() -> ModelChanges.retag(now(), MODEL, edit -> edit.publish(0)))
                .hasMessageContaining("cannot be published");
    }

    @Test
    void theCountsOfTheSourceOutlastAnAttempt() {
        RunId first = startJobToPublish();
        var counts = new RowCounts(100, 0, 3, new TreeMap<>(Map.of("carrier", 7L)));
        apply(Jobs.commit(now(), first, -1, version(10), LEASE, Optional.of(counts)));

        RunId second = openAttempt(first.job());
        apply(Jobs.end(now(), second, Optional.empty(), Instant.EPOCH));

        assertThat(Jobs.find(now(), first.job()).flatMap(Job::counts)).contains(counts);
        assertThat(reasonOf(second)).contains("skipped 3.0% of the labelled rows");
    }

    @Test
    void nullLabelsWithholdANightOnlyIfTheyAreFarMoreThanUsual() {
        assertThat(nightWithNullLabels(10, 8)).isEmpty();
        assertThat(nightWithNullLabels(20, 17)).isEmpty();
        assertThat(nightWithNullLabels(30, 60)).contains("60.0% of the rows for a NULL label, where 17.0% is usual");

        apply(ModelChanges.retag(now(), MODEL, edit -> edit.publish(30)));
        assertThat(nightWithNullLabels(40, 65)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theMigrationFindsAWithheldResultByItsJob(boolean jobsAreKept) {
        nightWithNullLabels(10, 0);
        RunId bad = startJobToPublish();
        var result = new Version(20, Instant.EPOCH, "bits", 2, 4, Optional.empty(), bad.job(), file(120));
        apply(Jobs.commit(now(), bad, 10, result, LEASE, Optional.empty()));
        apply(Jobs.end(now(), bad, Optional.of("It failed"), Instant.EPOCH));
        if (!jobsAreKept) {
            forgetJobs();
        }
        var ofFormat1 = new Tags(Tags.of(now(), MODEL).versions(), Optional.empty(), Set.of(), Set.of());
        apply(Transaction.on(now())
                .put(now().scan("tags/").getFirst().key(), ofFormat1)
                .build());

        new Migration(List.of(PublishingMigration::noteNextWithheld)).bringUpToDate(catalog);

        assertThat(Tags.of(now(), MODEL).withheld()).contains(20L);
    }

    @Test
    void aResultWhoseRowsWereNotCountedIsWithheld() {
        RunId run = startJobToPublish();
        apply(Jobs.commit(now(), run, -1, version(10), LEASE, Optional.empty()));
        apply(Jobs.end(now(), run, Optional.empty(), Instant.EPOCH));
        assertThat(reasonOf(run)).contains("not known how many rows were skipped");
        assertThat(Tags.of(now(), MODEL).published()).isEmpty();
    }

    @Test
    void theMigrationRecallsLapsedVerdictsAndTheRowsFromBeforeARefit() {
        RunId bad = startJobToPublish();
        var worse = new Version(10, Instant.EPOCH, "bits", 2, 4, Optional.empty(), bad.job(), file(110)).endingJob();
        apply(Jobs.commit(now(), bad, -1, worse, LEASE, Optional.empty()));
        apply(Jobs.end(now(), bad, Optional.of("It failed"), Instant.EPOCH));
        var rows = new Version.HeldOut(file(7), Optional.empty());
        Version refitted = version(20).copiedAs(21, Version.NO_JOB, "m", Version.Origin.Kind.REFITTED);
        Transaction.Builder ofFormat3 = Transaction.on(now())
                .put(
                        now().scan("tags/").getFirst().key(),
                        Map.of("versions", Map.of("published", 22), "withheld", 10, "accepted", List.of()));
        List.of(
                        worse,
                        version(20).measured(Optional.empty(), Optional.empty(), Optional.of(rows)),
                        refitted,
                        refitted.copiedAs(22, Version.NO_JOB, "m", Version.Origin.Kind.WIDENED))
                .forEach(version -> Versions.put(ofFormat3, MODEL, version));
        apply(ofFormat3.build());

        for (int round = 0; round < 3; round++) {
            Transaction.Builder change = Transaction.on(now());
            PublishingMigration.noteNextPassedOver(change);
            PublishingMigration.handOnNextHeldOutRows(change);
            apply(change.build());
        }

        assertThat(Versions.get(now(), MODEL, new VersionSelector.Numbered(10))
                        .standing()
                        .flaw())
                .contains(Standing.Flaw.WITHHELD);
        assertThat(Tags.of(now(), MODEL).published()).contains(22L);
        assertThat(Versions.all(now(), MODEL)).hasSize(4);
        assertThat(Versions.published(now(), MODEL).flatMap(Version::heldOut)).contains(rows);
    }

    @Test
    void afterTheMigrationAWeightedLossIsNotComparedWithAnUnweightedOne() {
        Map<String, Object> options =
                Map.of("label", "y", "holdout", 0.1, "patience", 2L, "class_weights", Map.of(true, 70L));
        Model weighted = MODEL.withDefinition(ModelDefinition.of(options, QUERY, Optional.empty()));
        var unweighted = new HoldoutTrend(200, 0.07f, 100, 0.06f, 1, false);
        Transaction.Builder stored = ModelChanges.create(now(), weighted);
        Versions.put(
                stored, weighted, version(200).measured(Optional.empty(), Optional.of(unweighted), Optional.empty()));
        apply(stored.build());

        new Migration(List.of(PublishingMigration::forgetNextBestLosses)).bringUpToDate(catalog);

        Version migrated = Versions.latest(now(), weighted).orElseThrow();
        assertThat(migrated.heldOutLoss()).contains(0.07f);
        assertThat(HoldoutTrend.after(
                        migrated.trend(),
                        300,
                        0.6f,
                        weighted.options().validation().orElseThrow()))
                .isEqualTo(new HoldoutTrend(300, 0.6f, 300, 0.6f, 0, false));
    }

    /** Only a sample of a classifier's rows is drawn otherwise since format 5. */
    @ParameterizedTest
    @CsvSource({"2, 4096, true", "2, 0, false", "1, 4096, false"})
    void afterTheMigrationALossOnRowsDrawnByClassIsNotComparedWithOneOnUniformRows(
            int labelWidth, long heldOutRows, boolean forgotten) {
        Map<String, Object> options = Map.of("label", "y", "holdout", 0.1, "patience", 2L, "holdout_rows", heldOutRows);
        var model = new Model(
                MODEL.name(),
                MODEL.id(),
                MODEL.createdAt(),
                ModelDefinition.of(options, QUERY, Optional.empty()),
                new Model.Inputs(MODEL.inputs().encoding(), 1, labelWidth, 1000, 0));
        var uniform = new HoldoutTrend(200, 0.07f, 100, 0.06f, 1, false);
        Transaction.Builder stored = ModelChanges.create(now(), model);
        Versions.put(stored, model, version(200).measured(Optional.empty(), Optional.of(uniform), Optional.empty()));
        apply(stored.build());

        new Migration(List.of(PublishingMigration::forgetNextBestLossesOfClassifiers)).bringUpToDate(catalog);

        Version migrated = Versions.latest(now(), model).orElseThrow();
        assertThat(migrated.heldOutLoss()).contains(0.07f);
        assertThat(HoldoutTrend.after(
                        migrated.trend(),
                        300,
                        0.08f,
                        model.options().validation().orElseThrow()))
                .isEqualTo(
                        forgotten
                                ? new HoldoutTrend(300, 0.08f, 300, 0.08f, 0, false)
                                : new HoldoutTrend(300, 0.08f, 100, 0.06f, 2, true));
    }

    /** Returns why a night on a hundred rows is withheld, or an empty text. */
    private String nightWithNullLabels(long version, long unlabelled) {
        RunId run = startJobToPublish();
        var counts = new RowCounts(100, unlabelled, 0, new TreeMap<>());
        apply(Jobs.commit(
                now(), run, Versions.latestNumber(now(), MODEL), version(version), LEASE, Optional.of(counts)));
        apply(Jobs.end(now(), run, Optional.empty(), Instant.EPOCH));
        return reasonOf(run);
    }

    private String reasonOf(RunId run) {
        return Jobs.find(now(), run.job())
                .flatMap(Job::ending)
                .orElseThrow()
                .unpublishedBecause()
                .orElse("");
    }

    private RunId startJobToPublish() {
        apply(submission(false));
        return openAttempt(Jobs.activeOn(now(), MODEL).orElseThrow().id());
    }

    private void forgetJobs() {
        apply(Transaction.on(now()).deleteUnder(Jobs.PREFIX).build());
    }

    private Transaction restoration() {
        Version latest = Versions.latest(now(), MODEL).orElseThrow();
        return ModelChanges.restore(
                        now(),
                        MODEL,
                        Versions.recipeOf(now(), MODEL, latest),
                        latest.number(),
                        latest.copiedAs(latest.number() + 1, Version.NO_JOB, MODEL.name(), Version.Origin.Kind.COPIED))
                .build();
    }

    private Lease beginCopy() {
        Lease lease = new Lease("lease/" + now().revision() + "/copy", 1);
        apply(Transaction.on(now()).put(lease.key(), "held").build());
        apply(ThirdCopyRecord.begin(now(), MODEL, OptionalLong.empty(), lease));
        return lease;
    }

    private void finishCopy(long number, Lease lease) {
        apply(ThirdCopyRecord.record(now(), MODEL, version(number), file(200 + number), lease));
        catalog.update(snapshot -> ThirdCopyRecord.dropOlder(snapshot, MODEL));
    }

    private Transaction submission() {
        return submission(true);
    }

    private Transaction submission(boolean unpublished) {
        TrainRequest trainRequest =
                new TrainRequest(new TrainRequest.Iterations(100), 0, 0, unpublished, "test", "query", Instant.EPOCH);
        FrozenQuery source = new FrozenQuery(QUERY, "", List.of(file(2).toString()), List.of(), 0);
        return Jobs.submit(now(), Jobs.draft(now(), MODEL, trainRequest, source))
                .build();
    }

    private RunId startJob() {
        apply(submission());
        return openAttempt(Jobs.activeOn(now(), MODEL).orElseThrow().id());
    }

    private RunId openAttempt(long job) {
        apply(Jobs.openNextAttempt(now(), Jobs.find(now(), job).orElseThrow()));
        return new RunId(job, Jobs.find(now(), job).orElseThrow().attempt());
    }

    private void commit(RunId run, long parent, long number) {
        apply(Jobs.commit(now(), run, parent, version(number), LEASE, Optional.of(RowCounts.NONE)));
    }

    private void apply(Transaction transaction) {
        assertThat(catalog.commit(transaction).committed()).isTrue();
    }

    private void assertRefused(Transaction transaction) {
        assertThat(catalog.commit(transaction).committed()).isFalse();
    }

    private Snapshot now() {
        return catalog.snapshot();
    }

    private static Version version(long number) {
        return new Version(number, Instant.EPOCH, "bits " + number, 2, 4, Optional.empty(), 1, file(100 + number));
    }

    private static FileRef file(long serial) {
        return new FileRef(new FileId(1, serial), 0, 4, 0, true);
    }
}

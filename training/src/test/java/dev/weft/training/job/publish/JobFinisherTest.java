package dev.weft.training.job.publish;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.language.ExtraInputs;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import dev.weft.testkit.MemoryCluster;
import dev.weft.training.encoding.ConstantLoss;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.ModelChanges;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.scoring.Validator;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.version.LossHistory;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionManifest;
import dev.weft.training.version.Versions;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The end of a job whose model has no holdout, so that nothing else reads its result before it is published. */
final class JobFinisherTest {
    private static final SourceQuery QUERY = new SourceQuery("SELECT 1", "weft", "main", "test");

    private static final RowCounts COUNTS = RowCounts.NONE.withConstantLoss(Optional.of(new ConstantLoss(0.7f, 0)));

    private ClusterNode node;
    private Store store;
    private Model model;
    private FileRef manifest;
    private RunId run;
    private JobFinisher finisher;

    @BeforeEach
    void commitAVersion(@TempDir Path directory) {
        node = new MemoryCluster().addNode();
        store = StoreNode.start(node, directory);
        finisher = new JobFinisher(node, store, null);
        try (OpenLease open = store.openLease("test")) {
            manifest = store.writeManifest(
                            open.lease(),
                            CopyPlacement.table(),
                            VersionManifest.of(List.of(), LossHistory.EMPTY).toManifest())
                    .ref();
            model = new Model(
                    "m",
                    "id",
                    Instant.EPOCH,
                    ModelDefinition.of(Map.of("label", "y"), QUERY, Optional.empty()),
                    new Model.Inputs(
                            manifest, 1, 2, 10, 0, ExtraInputs.NONE, 1e6, Optional.empty(), 0, Optional.empty()));
            node.catalog()
                    .update(snapshot -> ModelChanges.create(snapshot, model).build());
            var request = new TrainRequest(new TrainRequest.Iterations(2), 0, 0, false, "test", "query", Instant.EPOCH);
            var source = new FrozenQuery(QUERY, "", List.of(), List.of(), 0);
            node.catalog()
                    .update(snapshot -> Jobs.submit(snapshot, Jobs.draft(snapshot, model, request, source))
                            .build());
            node.catalog().update(snapshot -> Jobs.openNextAttempt(snapshot, job()));
            run = new RunId(job().id(), job().attempt());
            var version = new Version(1, Instant.EPOCH, "bits", 2, 0, Optional.empty(), run.job(), manifest);
            node.catalog()
                    .update(snapshot -> Jobs.commit(snapshot, run, -1, version, open.lease(), Optional.of(COUNTS)));
        }
    }

    @AfterEach
    void stop() {
        store.close();
        node.close();
    }

    @Test
    void aWholeResultIsPublished() {
        assertThat(finisher.finish(run, Optional.empty())).isEqualTo(JobFinisher.Outcome.ENDED);
        assertThat(Versions.published(now(), model)).isPresent();
    }

    @Test
    void aLostResultIsComputedAgainOrAfterAStopWithheld() {
        store.discard(manifest);
        assertThat(finisher.finish(run, Optional.empty())).isEqualTo(JobFinisher.Outcome.RESULT_LOST);

        node.catalog().update(snapshot -> Jobs.askToStop(snapshot, run.job()));
        assertThat(finisher.finish(run, Optional.empty())).isEqualTo(JobFinisher.Outcome.ENDED);
        assertThat(Versions.published(now(), model)).isEmpty();
        assertThat(job().ending().flatMap(Job.Ending::unpublishedBecause))
                .get()
                .asString()
                .contains("Version 1 has lost every copy");
    }

    @Test
    void aConstantIsWithheldHoweverLongItsSourceTakesToScan() {
        var version = new Version(2, Instant.EPOCH, "other bits", 2, 0, Optional.empty(), run.job(), manifest)
                .measured(Optional.of(0.7), Optional.empty(), Optional.empty());
        try (OpenLease open = store.openLease("test")) {
            node.catalog()
                    .update(snapshot -> Jobs.commit(snapshot, run, 1, version, open.lease(), Optional.of(COUNTS)));
        }
        node.catalog().update(snapshot -> Jobs.askToStop(snapshot, run.job()));

        new JobFinisher(node, store, Reflection.newProxy(Validator.class, (_, _, _) -> true))
                .finish(run, Optional.empty());

        assertThat(job().ending().flatMap(Job.Ending::unpublishedBecause))
                .get()
                .asString()
                .contains("predicts nearly the same");
    }

    @Test
    void aResultThatNobodyCouldLookAtIsWithheld() {
        assertThat(finisher.finishUnjudged(run, Optional.empty())).isEqualTo(JobFinisher.Outcome.ENDED);
        assertThat(Versions.published(now(), model)).isEmpty();
    }

    private Job job() {
        return Jobs.all(now()).getLast();
    }

    private Snapshot now() {
        return node.catalog().snapshot();
    }
}

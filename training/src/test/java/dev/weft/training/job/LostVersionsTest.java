package dev.weft.training.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import dev.weft.store.Store;
import dev.weft.training.job.protocol.RunId;
import dev.weft.training.job.publish.VersionCommands;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelRef;
import dev.weft.training.model.Provenance;
import dev.weft.training.reshaping.Redefinition;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionSelector;
import dev.weft.training.version.Versions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LostVersionsTest {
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
    void aCorruptVersionIsNotRestored() throws IOException {
        Version first = staged.train(0.5f);
        staged.train(0.4f);
        staged.corrupt(first);

        assertThatThrownBy(() -> commands().restore(ModelRef.to(staged.model), new VersionSelector.Numbered(1)))
                .hasMessageContaining("Version 1 has lost every copy");
        assertThat(staged.published()).contains(2L);
    }

    @Test
    void aCorruptVersionIsNotPublished() throws IOException {
        staged.train(0.4f);
        staged.corrupt(staged.train(0.5f));

        assertThatThrownBy(() -> commands().publish(ModelRef.to(staged.model), VersionSelector.LATEST))
                .hasMessageContaining("Version 2 has lost every copy");
        assertThat(staged.published()).contains(1L);
    }

    @Test
    void laterJobsAreJudgedByTheLossThatALostPublishedVersionRecorded() {
        staged.lose(staged.train(0.5f));
        staged.train(0.6f);
        assertThat(staged.published()).contains(1L);
        staged.train(0.4f);
        assertThat(staged.published()).contains(3L);
    }

    @Test
    void aJobWhoseTimeEndsBeforeALostVersionIsComputedFails() throws InterruptedException {
        staged.lose(staged.train(0.5f));
        staged.finish(staged.submit(new TrainRequest.For(Duration.ofMillis(1)), UnaryOperator.identity()));

        assertThat(staged.awaitEnd().error())
                .get()
                .asString()
                .contains("Version 1 has lost every copy", "TO VERSION 0");
    }

    @Test
    void aJobThatIsStoppedBeforeThatNamesTheLoss() throws InterruptedException {
        staged.lose(staged.train(0.5f));
        RunId run = staged.submit(new TrainRequest.Iterations(1), UnaryOperator.identity());
        staged.stop();
        staged.finish(run);

        assertThat(staged.awaitEnd().unpublishedBecause()).get().asString().contains("Version 1 has lost every copy");
    }

    @Test
    void toVersionWaitsForTheJobThatComputesALostVersion(@TempDir Path scratch) {
        staged.lose(staged.train(0.5f));
        staged.submit(new TrainRequest.Iterations(0), UnaryOperator.identity());
        var idle = new Member(
                "idle", new Address("127.0.0.1", 1), "idle", "default", false, false, 1, 1, Member.State.ACTIVE);

        try (ClusterNode node = staged.cluster.start(idle);
                var service = new TrainingService(node, staged.store, null, staged, 1, null, scratch)) {
            assertThat(service.submit(ModelRef.to(staged.model), StagedModel.request(new TrainRequest.ToVersion(0))))
                    .isEqualTo(new TrainingService.Accepted(staged.job()));
        }
    }

    /** A backup that is restored on one machine records one copy, and repair does not raise that. */
    @Test
    void aHolderThatGoesLateInARedefinitionDoesNotFailIt() throws IOException {
        Version trained = staged.train(0.5f);
        var withDigits = new Version(
                trained.number(),
                Instant.EPOCH,
                "0",
                2,
                trained.bytes(),
                Optional.empty(),
                trained.job(),
                trained.manifest());
        var holderIsUp = new AtomicBoolean(true);
        Store losingAHolder = Reflection.newProxy(Store.class, (_, method, arguments) -> {
            Object result = method.invoke(staged.store, arguments);
            if (method.getName().equals("writeManifest") && holderIsUp.getAndSet(false)) {
                staged.nodes.getLast().close();
            }
            return result;
        });

        try (var change = new Redefinition(staged.gateway, losingAHolder, null, staged.model)) {
            change.promote(staged.model, withDigits, staged.model.inputs(), UnaryOperator.identity());
        }

        assertThat(staged.latest().number()).isGreaterThan(trained.number());
        assertThat(staged.copiesOf(staged.latest())).hasSize(2);
    }

    @Test
    void aVersionThatHasItsSecondCopyBackIsCloned() {
        Version trained = staged.train(0.5f);
        Model model = staged.model;
        staged.gateway.catalog().update(snapshot -> {
            Transaction.Builder change = Transaction.on(snapshot);
            Versions.put(change, model, trained.withFiles(trained.manifest(), 1));
            return change.build();
        });
        var clone = new Model("clone", "other", Instant.EPOCH, model.definition(), model.inputs());

        commands()
                .clone(
                        model,
                        VersionSelector.LATEST,
                        clone,
                        snapshot -> Provenance.of(snapshot, model),
                        UnaryOperator.identity());

        assertThat(Versions.latest(staged.now(), clone).map(Version::minCopies)).contains(2);
    }

    private VersionCommands commands() {
        return new VersionCommands(staged.gateway, staged.store);
    }
}

package dev.weft.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.simulation.time.InSimulatedTime;
import dev.weft.simulation.training.world.Plant;
import dev.weft.simulation.training.world.Server;
import dev.weft.simulation.training.world.Taps;
import dev.weft.simulation.training.world.World;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.TrainRequest;
import dev.weft.training.model.Models;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A job that an older release began goes on only if today's release would have made the same versions. */
@InSimulatedTime(standIns = {Taps.class, Plant.class})
final class OlderJobTest {
    private static final long TARGET = 200;
    private static final long UPGRADED_AFTER = 100;

    @Test
    void itGoesOnToTheBitsOfItsDefinitionIfItsRowsAreTheSame() {
        String undisturbed =
                new Cluster().train(0, _ -> {}).version().orElseThrow().fingerprint();
        for (long start : List.of(0L, 10L)) {
            Job.Ending ending = new Cluster().train(start, Cluster::upgrade);
            assertThat(ending.error()).isEmpty();
            assertThat(ending.version()).map(Version::fingerprint).contains(undisturbed);
        }
    }

    /** The one wrong batch lies before all of the job's versions that are still kept. */
    @Test
    void itFailsAndSaysWhyIfOneOfItsBatchesHadOtherRows() {
        for (long start : List.of(0L, 10L)) {
            var cluster = new Cluster();
            cluster.world.wrongBatchOfOlderRelease = OptionalLong.of(15);
            Job.Ending ending = cluster.train(start, Cluster::upgrade);
            assertThat(ending.error()).get().asString().contains("An older release began this job", "other weights");
            assertThat(ending.version()).map(Version::number).contains(cluster.versionAtUpgrade);
        }
    }

    @Test
    void itFailsAlsoIfTheVersionThatItStartedWithIsNoLongerKept() {
        var cluster = new Cluster();
        cluster.keepsFirstResult = false;
        cluster.world.wrongBatchOfOlderRelease = OptionalLong.of(15);
        assertThat(cluster.train(10, Cluster::upgrade).error())
                .as("the job's error")
                .get()
                .asString()
                .contains("An older release began this job", "cannot be checked before version");
    }

    @Test
    void withAPlainQueryItGoesOnWithoutThatVersion() {
        var cluster = new Cluster();
        cluster.keepsFirstResult = false;
        cluster.world.plainQuery = true;
        Job.Ending ending = cluster.train(10, Cluster::upgrade);
        assertThat(ending.error()).isEmpty();
        assertThat(ending.version()).map(Version::number).contains(TARGET);
    }

    private static final class Cluster {
        final World world = new World(1);
        boolean keepsFirstResult = true;
        long versionAtUpgrade;

        /** @param start the version that an earlier job makes first, or 0 for no such job */
        Job.Ending train(long start, Consumer<Cluster> halfway) {
            world.olderRelease = true;
            world.run(() -> {
                for (int index = 0; index < 3; index++) {
                    world.add("machine-" + index, true, true);
                }
                startAll();
                insist(Statements::rewriteSource);
                insist(statements -> statements.createOrReplace(
                        Map.of(
                                "label",
                                "y",
                                "hidden",
                                List.of(4L),
                                "batch_size",
                                8L,
                                "keep_jobs",
                                keepsFirstResult ? 1L : 0L),
                        4,
                        2));
                if (start > 0) {
                    insist(statements -> statements.train(new TrainRequest.ToVersion(start), 5, 0, keepsFirstResult));
                    await(() -> !lastJob().isActive());
                }
                insist(statements -> statements.train(new TrainRequest.ToVersion(TARGET), 5, 0));
                await(() -> latestVersion() >= UPGRADED_AFTER);
                halfway.accept(this);
                await(() -> !lastJob().isActive());
            });
            return lastJob().ending().orElseThrow();
        }

        void upgrade() {
            world.servers.forEach(Server::kill);
            world.olderRelease = false;
            startAll();
            versionAtUpgrade = latestVersion();
        }

        private void startAll() {
            world.servers.forEach(Server::start);
            await(() -> world.servers.stream().allMatch(Server::isReady));
        }

        private void insist(Consumer<Statements> statement) {
            var clients = new Clients(world, new Referee(world), false);
            await(() -> clients.send("statement", statement));
        }

        private void await(BooleanSupplier condition) {
            world.check(world.within(Duration.ofMinutes(10), condition), "The cluster does not get on");
        }

        private Job lastJob() {
            return Jobs.all(world.consensus.truth()).getLast();
        }

        private long latestVersion() {
            return Versions.latestNumber(
                    world.consensus.truth(), Models.get(world.consensus.truth(), Statements.MODEL));
        }
    }
}

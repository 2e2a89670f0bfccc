package dev.weft.trainer.job.driver;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.cluster.ClusterNode;
import dev.weft.planner.cost.NodeLoad;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.testkit.MemoryCluster;
import dev.weft.trainer.exec.Activity;
import dev.weft.trainer.exec.Profile;
import dev.weft.trainer.feed.SourceQuery;
import dev.weft.trainer.job.driver.Observations.Finding;
import dev.weft.trainer.job.ledger.Job;
import dev.weft.trainer.job.protocol.Capacity;
import dev.weft.trainer.job.steering.Worker;
import dev.weft.trainer.model.Definition;
import dev.weft.trainer.model.Model;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** From the nodes' profiles to new shares, with the real planner. Of six equal nodes, one is made to run slowly. */
final class RebalancingTest {
    private static final int NODES = 6;
    private static final int SLOW = 2;
    private static final double FLOPS = 100e9;
    private static final double HOUR = 3600;
    private static final long AMPLE_BYTES = 16L << 30;
    private static final Model MODEL = new Model(
            "m",
            "id",
            Instant.EPOCH,
            Definition.of(
                    Map.of(
                            "label",
                            "y",
                            "hidden",
                            Collections.nCopies(4, 8192L),
                            "batch_size",
                            4096L,
                            "optimizer",
                            "sgd"),
                    new SourceQuery("SELECT 1", "weft", "main", "test"),
                    Optional.empty()),
            new Model.Inputs(new FileRef(new FileId(1, 1), 0, 4, 0, false), 1024, 10, 10, 0));
    private static final Job JOB = jobOn(0);

    private final MemoryCluster cluster = new MemoryCluster();
    private final List<ClusterNode> nodes =
            IntStream.range(0, NODES).mapToObj(_ -> cluster.addNode()).toList();
    private final Layouts layouts = new Layouts(nodes.getFirst().membership(), cluster.catalog());
    private final Speeds speeds = new Speeds(nodes.getFirst());

    @Test
    void aNodeAtHalfSpeedGetsAboutHalfTheShareAfterTwoWindows() {
        Run run = new Run();
        assertThat(run.window(2)).isEmpty();
        Finding finding = run.window(2).orElseThrow();

        Seating better = run.rebalance(finding, HOUR).orElseThrow();
        assertThat(better.workers()).isEqualTo(run.seating.workers());
        assertThat(relativeShare(run.seating)).isCloseTo(1, within(0.1));
        assertThat(relativeShare(better)).isCloseTo(0.5, within(0.12));
        assertThat(run.learnedSpeed(finding)).isCloseTo(0.5, within(0.02));
    }

    @Test
    void aJobThatIsNearlyOverKeepsItsShares() {
        Run run = new Run();
        assertThat(run.rebalance(run.windows(2, 2), 5)).isEmpty();
    }

    @Test
    void nodesThatKeepToThePlanKeepTheirShares() {
        Run run = new Run();
        assertThat(run.rebalance(run.windows(3, 1), HOUR)).isEmpty();
    }

    @Test
    void oneBurstInASettledRunChangesNothing() {
        Run run = new Run();
        run.windows(4, 1);
        for (double slowdown : new double[] {4, 1, 1}) {
            Finding finding = run.window(slowdown).orElseThrow();
            assertThat(run.rebalance(finding, HOUR)).isEmpty();
            assertThat(run.learnedSpeed(finding)).isCloseTo(1, within(0.02));
        }
    }

    @Test
    void anEarlyBurstMakesNoLaggardAndIsSoonForgotten() {
        Run run = new Run();
        run.window(1);
        run.learnedSpeed(run.windows(1, 4));
        assertThat(Layouts.withoutLaggards(JOB, MODEL, run.seating.workers(), speeds.of(0)))
                .hasSize(NODES);
        assertThat(run.learnedSpeed(run.windows(3, 1))).isCloseTo(1, within(0.02));
    }

    @Test
    void twoSlowWindowsOutweighALongGoodRecord() {
        Run run = new Run();
        run.windows(12, 1);
        Finding finding = run.windows(2, 2);
        assertThat(run.learnedSpeed(finding)).isCloseTo(0.5, within(0.02));
        assertThat(run.rebalance(finding, HOUR)).isPresent();
    }

    @Test
    void aNodeCountsAsFastOnlyAfterTwelveWindows() {
        Run run = new Run();
        assertThat(run.learnedSpeed(run.windows(11, 0.5))).isCloseTo(1, within(0.02));
        assertThat(run.learnedSpeed(run.windows(1, 0.5))).isCloseTo(2, within(0.04));
    }

    @Test
    void aLaggardIsLeftOutAndStaysOut() {
        Run run = new Run();
        Worker laggard = run.seating.workers().get(SLOW);
        run.learnedSpeed(run.windows(2, 5));

        Run next = new Run();
        assertThat(next.seating.workers()).hasSize(NODES - 1).doesNotContain(laggard);
        next.learnedSpeed(next.windows(2, 1));
        assertThat(seat(AMPLE_BYTES, speeds.of(0)).workers()).doesNotContain(laggard);
    }

    @Test
    void aLaggardIsSeatedIfTheModelNeedsItsMemory() {
        long bytes = 2 * seat(AMPLE_BYTES, Map.of()).stateBytes();
        Map<String, Double> shown = layouts.workers().stream().collect(toMap(Worker::id, _ -> FLOPS));
        Worker laggard = layouts.workers().get(SLOW);
        shown.put(laggard.id(), FLOPS / 5);
        assertThat(seat(bytes, shown).workers()).doesNotContain(laggard);

        // Memory shrinks until the others cannot hold the model. Were the laggard never seated, this would throw.
        while (!seat(bytes, shown).workers().contains(laggard)) {
            bytes -= bytes / 20;
        }
        assertThat(seat(bytes, shown).workers()).hasSize(NODES);
    }

    @Test
    void aLaggardIsSeatedIfItIsNeededToMakeUpTheNodesAskedFor() {
        Run run = new Run();
        Worker laggard = run.seating.workers().get(SLOW);
        run.learnedSpeed(run.windows(2, 5));

        assertThat(layouts.seat(jobOn(NODES), MODEL, layouts.workers(), List.of(), speeds.of(0))
                        .workers())
                .hasSize(NODES);
        assertThat(layouts.seat(jobOn(NODES - 1), MODEL, layouts.workers(), List.of(), speeds.of(0))
                        .workers())
                .hasSize(NODES - 1)
                .doesNotContain(laggard);
    }

    /** @param nodes 0 for as many as help */
    private static Job jobOn(int nodes) {
        var terms = new Job.Terms(
                "m", 4096, -1, OptionalLong.of(1000), Optional.empty(), 0, nodes, "test", "q", Instant.EPOCH);
        return new Job(1, terms, 1, false, Optional.empty(), Optional.empty());
    }

    private Seating seat(long memoryBytes, Map<String, Double> shown) {
        nodes.forEach(node -> offer(node, memoryBytes));
        return layouts.seat(JOB, MODEL, layouts.workers(), List.of(), shown);
    }

    private static void offer(ClusterNode node, long memoryBytes) {
        node.membership().publish(Capacity.NAME, () -> new Capacity(FLOPS, 1, memoryBytes, Map.of()));
    }

    /** The slow node's arithmetic, as a multiple of the others' mean. */
    private static double relativeShare(Seating seating) {
        double[] flops = IntStream.range(0, NODES)
                .mapToDouble(
                        place -> seating.plan().estimate().nodes().get(place).arithmeticSeconds()
                                * seating.machines()
                                        .get(seating.plan().layout().machines().get(place))
                                        .flops())
                .toArray();
        double others = IntStream.range(0, NODES)
                .filter(place -> place != SLOW)
                .mapToDouble(place -> flops[place])
                .average()
                .orElseThrow();
        return flops[SLOW] / others;
    }

    /** An epoch in which every node takes just the time that was planned, but for the slow one. */
    private final class Run {
        private static final int WINDOW_ITERATIONS = 10;

        private final Seating seating = seat(AMPLE_BYTES, speeds.of(0));
        private final Observations observations = new Observations(seating);
        private final List<NodeLoad> loads = seating.plan().estimate().nodes();
        private final double[] computing = new double[loads.size()];
        private final double[] waiting = new double[loads.size()];
        private double elapsed;
        private long iterations;

        Run() {
            // The warm-up is slow, and must not count.
            window(10);
        }

        Finding windows(int count, double slowdown) {
            IntStream.range(1, count).forEach(_ -> window(slowdown));
            return window(slowdown).orElseThrow();
        }

        Optional<Finding> window(double slowdown) {
            double[] factors = IntStream.range(0, loads.size())
                    .mapToDouble(place -> WINDOW_ITERATIONS * (place == SLOW ? slowdown : 1))
                    .toArray();
            double seconds = IntStream.range(0, loads.size())
                    .mapToDouble(place -> factors[place] * loads.get(place).busySeconds())
                    .max()
                    .orElseThrow();
            elapsed += seconds;
            iterations += WINDOW_ITERATIONS;
            Optional<Finding> finding = Optional.empty();
            for (int place = 0; place < loads.size(); place++) {
                computing[place] += factors[place] * loads.get(place).computeSeconds();
                waiting[place] += seconds - factors[place] * loads.get(place).busySeconds();
                var spent = Map.of(Activity.PRODUCTS, computing[place], Activity.WAITING, waiting[place]);
                finding = observations.add(
                        seating.workers().get(place).id(),
                        new Profile(elapsed, 1, iterations, spent, 0, Map.of(), 0, 0, Profile.Spills.NONE, 0));
            }
            return finding;
        }

        Optional<Seating> rebalance(Finding finding, double secondsLeft) {
            return Layouts.rebalance(JOB, MODEL, seating, finding, secondsLeft, 2);
        }

        /** What later epochs will assume of the slow node, as a multiple of its first reading. */
        double learnedSpeed(Finding finding) {
            speeds.learn(seating, finding.machines());
            return speeds.of(0).get(seating.workers().get(SLOW).id()) / FLOPS;
        }
    }
}

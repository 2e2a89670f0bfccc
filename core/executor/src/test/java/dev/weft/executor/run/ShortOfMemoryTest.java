package dev.weft.executor.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weft.executor.NodeMemory;
import dev.weft.executor.Retiling;
import dev.weft.executor.RunProfile;
import dev.weft.executor.ScratchException;
import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.language.network.StandardNetwork;
import dev.weft.language.network.StandardNetwork.Activation;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.language.network.StandardNetwork.Options;
import dev.weft.language.network.StandardNetwork.Task;
import dev.weft.planner.ModelTooLargeException;
import dev.weft.planner.Plan;
import dev.weft.planner.Planner;
import dev.weft.planner.explain.Explanation;
import dev.weft.planner.explain.MemoryShortage;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LayoutSkeleton;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.MemoryPolicy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a run gives up for lack of memory, it has the bits that the reference interpreter gives. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ShortOfMemoryTest {
    private static final int LAST_VERSION = 4;

    /** The errors wait for a sum over the whole batch, so no window can keep the activations from piling up. */
    private static final String CENTRED = """
            w[0][l:1...%1$d] AS (
                SELECT r, c, m FROM TABLE(random_blocks(if(l = 1, feature_width, %2$d), %2$d, stream => l, scale => 0.1))),
            a[i:1...][0] AS (SELECT r, c, m FROM features[i]),
            a[i:1...][l:1...%1$d] AS (SELECT r, c, tanh(m) AS m FROM z[i][l]),
            z[i:1...][l:1...%1$d] AS (
                SELECT a.r, w.c, sum(matmul(a.m, w.m)) AS m FROM a[i][l-1] a JOIN w[i-1][l] w ON a.c = w.r GROUP BY a.r, w.c),
            mean[i:1...] AS (SELECT 0 AS r, c, sum(col_sums(m)) / batch_size AS m FROM a[i][%1$d] GROUP BY c),
            off[i:1...] AS (SELECT a.r, a.c, a.m - u.m AS m FROM a[i][%1$d] a JOIN mean[i] u ON a.c = u.c),
            cost[i:1...] AS (SELECT sum(total(m * m)) / batch_size FROM off[i]),
            back[i:1...][%1$d] AS (SELECT r, c, m / batch_size AS m FROM off[i]),
            back[i:1...][l:1...%1$d-1] AS (
                SELECT e.r, w.r AS c, sum(matmul(e.m, transpose(w.m))) AS m
                FROM e[i][l+1] e JOIN w[i-1][l+1] w ON e.c = w.c GROUP BY e.r, w.r),
            e[i:1...][l:1...%1$d] AS (
                SELECT r, c, b.m * (1 - a.m * a.m) AS m FROM back[i][l] b JOIN a[i][l] a USING (r, c)),
            g[i:1...][l:1...%1$d] AS (
                SELECT a.c AS r, e.c, sum(matmul(transpose(a.m), e.m)) AS m
                FROM a[i][l-1] a JOIN e[i][l] e ON a.r = e.r GROUP BY a.c, e.c),
            w[i:1...][l:1...%1$d] AS (SELECT r, c, w.m - 0.01 * g.m AS m FROM w[i-1][l] w JOIN g[i][l] g USING (r, c))
            LOSS cost[i]""";

    @TempDir
    Path scratch;

    /** Seed 64 has slices so thin that their packed copies are mostly padding. */
    static IntStream seeds() {
        return IntStream.concat(IntStream.range(0, Integer.getInteger("executor.seeds", 22)), IntStream.of(64));
    }

    /** In 5181 two phases pack the same rows. In 5812 a gradient's copy is made from rows that are packed already. */
    static IntStream programSeeds() {
        return IntStream.concat(seeds(), IntStream.of(5181, 5812));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void anyWindowAndAnyRecomputingOnAnyLayoutGiveTheReferenceBits(int seed) throws IOException {
        Random random = new Random(seed * 7919L);
        checkAnyThrift(anyProgram(random), random);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("programSeeds")
    void soDoTheyForAProgramThatIsNoNetwork(int seed) throws IOException {
        Random random = new Random(seed * 15_485_863L);
        checkAnyThrift(new RandomProgram(random).bind(), random);
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void soDoTheyForChainsThatMeet(int seed) throws IOException {
        Random random = new Random(seed * 2_750_159L);
        Program program = network(List.of(128, 4200, 130), Optimizer.SGD, 70);
        checkAnyThrift(Precision.MIXED.applyTo(program), random);
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void soDoTheyForIntegerProductsWhichAlsoKeepToTheirBudget(int seed) throws IOException {
        Random random = new Random(seed * 3_497_861L);
        var options = new Options(
                Task.CLASSIFICATION,
                seed % 4 == 0 ? List.of(128, 4200, 130) : List.of(300, 530, 257),
                pick(random, Activation.values()),
                pick(random, Optimizer.SGD, Optimizer.ADAM),
                0,
                pick(random, 0.0, 0.2),
                false);
        Program program = Precision.INT8.applyTo(bind(StandardNetwork.text(options), pick(random, 70, 600), 130, 3));
        checkAnyThrift(program, random);
        checkAnyAcceptedBudget(program, random);
    }

    static IntStream fewSeeds() {
        return IntStream.range(0, Integer.getInteger("executor.seeds", 4));
    }

    /** Rounded rows with a NaN or a huge value need floats as well, for which the planner has left no room. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("fewSeeds")
    void soDoTheyForIntegerProductsThatDiverge(int seed) throws IOException {
        Random random = new Random(seed * 5_915_587L);
        String activation = seed % 2 == 0 ? "z[i] + 1e31 * step(z[i] - 3)" : "sqrt(3 - z[i]) - 1.7";
        String text = RoundOnceTest.PROGRAM.replace("#", activation) + " PREDICT c[i]";
        Program program = Precision.INT8.applyTo(bind(text, pick(random, 300, 1100), 13, 5));
        checkAnyThrift(program, random);
        checkAnyAcceptedBudget(program, random);
        checkRetilingWithinTheLeastBudget(program, random);
    }

    static void checkAnyThrift(Program program, Random random) throws IOException {
        int nodes = pick(random, 1, 2, 3, 4, 7);
        Layout layout = Planner.plan(program, anyGeometry(random, nodes), machines(nodes, 1L << 30), LinkCosts.LOOPBACK)
                .layout();
        double share = pick(random, 0.3, 1.0);
        List<MemoryPolicy.Recomputed> recomputed = IntStream.range(0, nodes * 60)
                .filter(_ -> random.nextDouble() < share)
                .mapToObj(index -> new MemoryPolicy.Recomputed(index % nodes, index / nodes))
                .toList();
        MemoryPolicy memoryPolicy =
                new MemoryPolicy(pick(random, 0, 1, 100, 400), random.nextBoolean(), random.nextBoolean(), recomputed);
        long fromVersion = pick(random, -1L, 1L);
        Rehearsal rehearsal = new Rehearsal(program, LAST_VERSION);
        assertThat(rehearsal.run(layout.with(memoryPolicy), fromVersion, pick(random, 1, 3)))
                .isEqualTo(rehearsal.expected(fromVersion));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void whatThePlannerAcceptsRunsWithinItsBudget(int seed) throws IOException {
        Random random = new Random(seed * 104_729L);
        checkAnyAcceptedBudget(anyProgram(random), random);
    }

    private void checkAnyAcceptedBudget(Program program, Random random) throws IOException {
        int nodes = pick(random, 1, 2, 3, 4, 7);
        int threads = pick(random, 1, 3);
        Geometry geometry = anyGeometry(random, nodes);
        List<Long> accepted = new ArrayList<>();
        try {
            long budget = plan(program, geometry, threads, 1L << 30).estimate().maxMemoryBytes();
            for (; ; budget = budget * 3 / 4) {
                plan(program, geometry, threads, budget);
                accepted.add(budget);
            }
        } catch (ModelTooLargeException _) {
            // That was the least.
        }
        long budget = random.nextBoolean() ? accepted.getLast() : accepted.get(random.nextInt(accepted.size()));
        Layout layout = plan(program, geometry, threads, budget).layout();
        long fromVersion = pick(random, -1L, 1L);
        Rehearsal rehearsal = new Rehearsal(program, LAST_VERSION);
        rehearsal.predictMeanwhile(150, List.of(layout));
        assertThat(rehearsal.run(layout, fromVersion, threads, _ -> budget, scratch))
                .isEqualTo(rehearsal.expected(fromVersion));
        assertThat(scratch).isEmptyDirectory();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void tilesChangeHandsWithinTheLeastBudgetThatIsAccepted(int seed) throws IOException {
        Random random = new Random(seed * 611_953L);
        checkRetilingWithinTheLeastBudget(anyProgram(random), random);
    }

    private void checkRetilingWithinTheLeastBudget(Program program, Random random) throws IOException {
        Geometry geometry = anyGeometry(random, pick(random, 2, 3, 4));
        double[] speeds = random.doubles(geometry.nodes(), 5e10, 2e11).toArray();
        NavigableMap<Long, List<Layout>> accepted = new TreeMap<>();
        try {
            for (long budget =
                            4 * plan(program, geometry, 1, 1L << 30).estimate().maxMemoryBytes();
                    ;
                    budget = budget * 3 / 4) {
                long each = budget;
                List<Machine> uneven = DoubleStream.of(speeds)
                        .mapToObj(flops -> new Machine(flops, 1, each))
                        .toList();
                Layout before = plan(program, geometry, 1, budget).layout();
                var skeleton = new LayoutSkeleton(before.strategy(), before.replicas(), before.machines());
                Layout after = Planner.rebalance(program, geometry, uneven, LinkCosts.LOOPBACK, skeleton)
                        .layout();
                if (Retiling.canFollow(before, after)) {
                    accepted.put(budget, List.of(before, after));
                }
            }
        } catch (ModelTooLargeException _) {
            // That was the least.
        }
        List<Layout> layouts = accepted.firstEntry().getValue();
        Rehearsal rehearsal = new Rehearsal(program, 6);

        assertThat(rehearsal.run(
                        layouts.getFirst(),
                        0,
                        1,
                        _ -> accepted.firstKey(),
                        scratch,
                        new Retiling(2, layouts.getLast())))
                .isEqualTo(rehearsal.expected(0));
    }

    /** The formula reads a transpose, whose pieces make a node's buffers larger than its tiles. */
    @Test
    void theLeastBudgetThatIsAcceptedHoldsAllOperandsOfAFormula() throws IOException {
        Program program = bind("""
                s[0][k:0...2] AS (random_blocks(900, 900, stream => k, scale => 0.01)),
                a[0] AS (random_blocks(feature_width, 900, stream => 9, scale => 0.1)),
                t[i:1...] AS (transpose(s[i-1][0]) + s[i-1][1]),
                s[i:1...][k:0...2] AS (0.9 * s[i-1][k] + 0.01 * tanh(t[i])),
                a[i:1...] AS (0.9 * a[i-1] + 0.001 * matmul(transpose(features[i]), tanh(matmul(features[i], a[i-1])))),
                cost[i:1...] AS (mean(matmul(features[i], a[i-1])) + mean(t[i])) LOSS cost[i]""", 16, 16, 0);
        Geometry geometry = Geometry.parse("nodes = 3");
        long budget = plan(program, geometry, 1, 1L << 30).estimate().maxMemoryBytes();
        while (isAccepted(program, geometry, budget * 97 / 100)) {
            budget = budget * 97 / 100;
        }
        long least = budget;
        Rehearsal rehearsal = new Rehearsal(program, 2);

        assertThat(rehearsal.run(plan(program, geometry, 1, least).layout(), -1, 1, _ -> least, scratch))
                .isEqualTo(rehearsal.expected(-1));
    }

    /** Only the first iteration has a matrix of 20,000 columns for each example. */
    @Test
    void anEarlyIterationWithWideExamplesRunsWithinAnyBudgetThatIsAccepted() throws IOException {
        Program program = bind("""
                w[0] AS (random_blocks(feature_width, 8, stream => 1)),
                w[1] AS (w[0] + mean(tanh(matmul(features[1], random_blocks(feature_width, 20000, stream => 2))))),
                w[i:2...] AS (0.9 * w[i-1]),
                cost[i:1...] AS (mean(matmul(features[i], w[i-1]))) LOSS cost[i]""", 256, 2, 0);
        Geometry geometry = Geometry.parse("nodes = 1");
        Rehearsal rehearsal = new Rehearsal(program, 2);
        List<Long> refused = new ArrayList<>();
        for (long budget : List.of(8L << 20, 32L << 20, 64L << 20)) {
            try {
                Layout layout = Planner.planFrom(0, program, geometry, machines(1, budget), LinkCosts.LOOPBACK)
                        .layout();
                assertThat(rehearsal.run(layout, -1, 1, _ -> budget, scratch)).isEqualTo(rehearsal.expected(-1));
            } catch (ModelTooLargeException e) {
                assertThat(e).hasMessageContaining("one operation of iteration 1");
                refused.add(budget);
            }
        }
        assertThat(refused).contains(8L << 20).doesNotContain(64L << 20);
    }

    @Test
    void anEarlyIterationThatCannotFitIsRefusedUnlessItIsPast() throws IOException {
        Program program = bind("""
                w[0] AS (matmul(random_blocks(feature_width, 100000, stream => 1), random_blocks(100000, 8, stream => 2))),
                w[i:1...] AS (0.9 * w[i-1]),
                cost[i:1...] AS (mean(matmul(features[i], w[i-1]))) LOSS cost[i]""", 16, 64, 0);
        Geometry any = Geometry.parse("");
        long small = 8 << 20;
        long enough = 80 << 20;

        assertThatThrownBy(() -> Planner.requireFitFrom(0, program, any, machines(2, small), LinkCosts.LOOPBACK))
                .hasMessageContaining("one operation of iteration 0");
        Planner.requireFitFrom(1, program, any, machines(2, small), LinkCosts.LOOPBACK);

        Layout layout = Planner.planFrom(0, program, any, machines(2, enough), LinkCosts.LOOPBACK)
                .layout();
        Rehearsal rehearsal = new Rehearsal(program, 1);
        assertThat(rehearsal.run(layout, -1, 1, _ -> enough, scratch)).isEqualTo(rehearsal.expected(-1));
    }

    /** The run began on an empty node, and could do with its booking. Then another job was given all the rest. */
    @Test
    void aRunThatOutgrowsItsBookingSpillsRatherThanTakeAnothersMemory() throws IOException {
        Program program = bind("""
                s[0][k:0...19] AS (random_blocks(500, 500, stream => k, scale => 0.01)),
                s[i:1...][k:0...19] AS (0.9 * s[i-1][k]),
                cost[i:1...] AS (mean(features[i]) + mean(s[i-1][0])) LOSS cost[i]""", 16, 16, 0);
        long budget = 1L << 28;
        long booked = 12 << 20;
        NodeMemory node = new NodeMemory(budget);
        NodeMemory.Account account = node.open(booked);
        node.open(budget - booked);
        Rehearsal rehearsal = new Rehearsal(program, 2);
        rehearsal.accounts = _ -> account;
        Layout layout = plan(program, Geometry.parse("nodes = 1"), 1, booked).layout();

        assertThat(rehearsal.run(layout, -1, 1, _ -> budget, scratch)).isEqualTo(rehearsal.expected(-1));
        assertThat(account.heldBytes()).as("what the run has touched").isLessThanOrEqualTo(booked);
    }

    private static boolean isAccepted(Program program, Geometry geometry, long budget) {
        try {
            plan(program, geometry, 1, budget);
            return true;
        } catch (ModelTooLargeException _) {
            return false;
        }
    }

    @Test
    void aWindowIsEnoughForALargeBatchAndTheDiskIsNotTouched() throws IOException {
        Program program = network(Collections.nCopies(6, 128), Optimizer.SGD, 8192);
        Geometry geometry = Geometry.parse("nodes = 3, layout = pipeline");
        long budget = plan(program, geometry, 1, 1L << 30).estimate().maxMemoryBytes() / 2;
        Plan plan = plan(program, geometry, 1, budget);
        assertThat(plan.layout().thrift().window()).isPositive();

        Rehearsal rehearsal = new Rehearsal(program, 2);
        assertThat(rehearsal.run(plan.layout(), 0, 1, _ -> budget, Rehearsal.NO_DISK))
                .isEqualTo(rehearsal.expected(0));
    }

    @Test
    void asMuchIsRecomputedAsWasPlanned() throws IOException {
        Program program = bind(CENTRED.formatted(8, 64), 8192, 16, 0);
        Geometry geometry = Geometry.parse("nodes = 1");
        long budget = plan(program, geometry, 1, 1L << 30).estimate().maxMemoryBytes() / 3;
        Plan plan = plan(program, geometry, 1, budget);
        MemoryShortage planned = shortage(program, new Machine(1e11, 1, budget));
        assertThat(planned.recomputedFlops()).isPositive();
        assertThat(planned.spilledBytes()).isZero();

        Rehearsal rehearsal = new Rehearsal(program, 2);
        assertThat(rehearsal.run(plan.layout(), 0, 1, _ -> budget, Rehearsal.NO_DISK))
                .isEqualTo(rehearsal.expected(0));
        assertThat(total(rehearsal, RunProfile::recomputedFlops) / 2)
                .isCloseTo(planned.recomputedFlops(), withinPercentage(1));
    }

    @Test
    void theOptimizersStateIsSpilledAndADiskThatFailsStopsTheRun() throws IOException {
        Program program = network(Collections.nCopies(12, 256), Optimizer.ADAM, 32);
        Geometry geometry = Geometry.parse("nodes = 1");
        long budget = 10_000_000;
        Plan plan = plan(program, geometry, 1, budget);
        assertThat(shortage(program, new Machine(1e11, 1, budget)).spilledBytes())
                .isPositive();

        Rehearsal rehearsal = new Rehearsal(program, LAST_VERSION);
        assertThat(rehearsal.run(plan.layout(), -1, 2, _ -> budget, scratch)).isEqualTo(rehearsal.expected(-1));
        assertThat(total(rehearsal, profile -> profile.spills().bytesRead())).isPositive();
        assertThatThrownBy(() -> rehearsal.run(plan.layout(), -1, 2, _ -> budget, Rehearsal.NO_DISK))
                .hasCauseInstanceOf(ScratchException.class);
    }

    @Test
    void aFastNodeRecomputesWhatASlowOneSpills() {
        Program program = bind(CENTRED.formatted(8, 256), 8192, 16, 0);
        MemoryShortage fast = shortage(program, new Machine(1e12, 1, 50_000_000));
        MemoryShortage slow = shortage(program, new Machine(1e10, 1, 50_000_000));

        assertThat(fast.recomputedFlops()).isPositive();
        assertThat(fast.spilledBytes()).isZero();
        assertThat(slow.recomputedFlops()).isLessThan(fast.recomputedFlops() / 10);
        assertThat(slow.spilledBytes()).isPositive();
    }

    @Test
    void valuesThatCrossACutInsideAnIterationAreSpilled() throws IOException {
        Program program = bind(CENTRED.formatted(500, 32), 256, 16, 0);
        Layout layout = plan(program, Geometry.parse("nodes = 2, layout = pipeline"), 1, 1L << 30)
                .layout();
        assertThat(Planner.frames(program, 1, layout).next().completes()).isZero();

        Rehearsal rehearsal = new Rehearsal(program, 2);
        assertThat(rehearsal.run(layout, 0, 2, _ -> 6_000_000, scratch)).isEqualTo(rehearsal.expected(0));
        assertThat(total(rehearsal, profile -> profile.spills().bytesRead())).isPositive();
    }

    @Test
    void anInvariantIsWrittenOnceAndReadInEveryIteration() throws IOException {
        String text = """
                x[0] AS (SELECT r, c, m FROM TABLE(random_blocks(400, 400, scale => 0.05))),
                v[0] AS (SELECT r, c, m FROM TABLE(random_blocks(400, 4, stream => 1, scale => 1))),
                k[i:1...][l:1...12] AS (SELECT r, c, tanh(m * l) AS m FROM x[0]),
                u[i:1...][0] AS (SELECT r, c, m FROM v[i-1]),
                u[i:1...][l:1...12] AS (
                    SELECT k.r, u.c, sum(matmul(k.m, u.m)) AS m FROM k[i][l] k JOIN u[i][l-1] u ON k.c = u.r GROUP BY k.r, u.c),
                v[i:1...] AS (SELECT r, c, tanh(m) AS m FROM u[i][12]),
                cost[i:1...] AS (SELECT sum(total(m * m)) FROM v[i])
                LOSS cost[i]""";
        Program program = bind(text, 8, 1, 0);
        long budget = 6_000_000;
        assertThat(shortage(program, new Machine(1e11, 1, budget)).spilledBytes())
                .isPositive();

        Rehearsal rehearsal = new Rehearsal(program, 12);
        Layout layout = plan(program, Geometry.parse("nodes = 1"), 1, budget).layout();
        assertThat(rehearsal.run(layout, 0, 1, _ -> budget, scratch)).isEqualTo(rehearsal.expected(0));
        assertThat(total(rehearsal, profile -> profile.spills().bytesRead()))
                .isGreaterThan(2 * total(rehearsal, profile -> profile.spills().bytesWritten()));
    }

    private static MemoryShortage shortage(Program program, Machine machine) {
        return Explanation.of(program, 1, 2, Geometry.DEFAULT, List.of(machine), LinkCosts.LOOPBACK)
                .shortage();
    }

    private static double total(Rehearsal rehearsal, ToDoubleFunction<RunProfile> figure) {
        return rehearsal.profiles().stream().mapToDouble(figure).sum();
    }

    private static Plan plan(Program program, Geometry geometry, int cores, long budget) {
        List<Machine> machines = Collections.nCopies(geometry.nodes(), new Machine(1e11, cores, budget));
        return Planner.plan(program, geometry, machines, LinkCosts.LOOPBACK);
    }

    private static List<Machine> machines(int count, long budget) {
        return Collections.nCopies(count, new Machine(1e11, 1, budget));
    }

    private static Geometry anyGeometry(Random random, int nodes) {
        return new Geometry(
                pick(random, 7, 16, 128),
                nodes,
                pick(random, Geometry.Strategy.values()),
                pick(random, 0, 16, 50),
                true);
    }

    private static Program anyProgram(Random random) {
        int batch = pick(random, 5, 300, 1100, 2500);
        if (random.nextInt(3) == 0) {
            return bind(CENTRED.formatted(pick(random, 2, 5, 9), pick(random, 31, 97)), batch, 13, 0);
        }
        List<Integer> hidden = Stream.generate(() -> pick(random, 31, 64, 97, 211))
                .limit(1 + random.nextInt(7))
                .toList();
        Options options = new Options(
                Task.CLASSIFICATION,
                hidden,
                pick(random, Activation.values()),
                pick(random, Optimizer.values()),
                0,
                pick(random, 0.0, 0.2),
                random.nextInt(3) == 0);
        return bind(StandardNetwork.text(options), batch, 13, 5);
    }

    private static Program network(List<Integer> hidden, Optimizer optimizer, int batch) {
        return bind(
                StandardNetwork.text(new Options(Task.CLASSIFICATION, hidden, Activation.RELU, optimizer, 0, 0, false)),
                batch,
                13,
                5);
    }

    private static Program bind(String text, int batch, int features, int labels) {
        return ProgramCompiler.bind(text, new Signature(batch, features, labels, 7, Map.of("learning_rate", 0.01)));
    }

    @SafeVarargs
    private static <T> T pick(Random random, T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}

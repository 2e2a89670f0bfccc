package dev.weft.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.language.network.NetworkDesign;
import dev.weft.language.network.Optimization;
import dev.weft.language.network.StandardNetwork;
import dev.weft.language.network.StandardNetwork.Activation;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.language.network.StandardNetwork.Options;
import dev.weft.planner.cost.Estimate;
import dev.weft.planner.cost.NodeLoad;
import dev.weft.planner.explain.Explanation;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LayoutSkeleton;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.MemoryPolicy;
import dev.weft.planner.schedule.FrameScheduler;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.Work;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PlannerTest {
    private static final Machine WORKER = new Machine(185e9, 1, 1_600_000_000L);
    private static final Program FULL = network(Collections.nCopies(11, 24_482), 8192);
    private static final Program RACK = network(Collections.nCopies(11, 6110), 8192);

    /**
     * With -Dgolden.rewrite=true the files take the new plans. That saves editing by hand, and is off because the test
     * then cannot fail. Use it after an intended change, and read the diff before committing it. See CONTRIBUTING.md.
     */
    @ParameterizedTest(name = "{0}")
    @CsvSource(
            delimiter = '|',
            value = {
                "rack          | 6110 6110 6110 6110 6110 6110 6110 6110 6110 6110 6110 | 8192 |  25 | ''",
                "rack-as-grid  | 6110 6110 6110 6110 6110 6110 6110 6110 6110 6110 6110 | 8192 |  25 | layout = grid",
                "uneven-primes | 1009 30011 10007 1013 1019                             | 4096 |  25 | ''",
                "small-model   | 64 64                                                  |  256 | 400 | ''",
                "large-batch   | 512 512                                                | 8192 |   8 | ''"
            })
    void explainsAsTheGoldenFileSays(String name, String hidden, int batch, int nodes, String geometry)
            throws IOException {
        Program program =
                network(Stream.of(hidden.split(" ")).map(Integer::valueOf).toList(), batch);
        String text = Explanation.of(program, 1, 30, Geometry.parse(geometry), workers(nodes), LinkCosts.NETWORK)
                .text();
        assertGolden(name, text);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "short-window,    RELU, SGD,  25, 600",
        "short-recompute, GELU, SGD,  25, 600",
        "short-spill,     RELU, ADAM, 25, 400"
    })
    void saysWhatItGivesUpWhenMemoryIsShort(
            String name, Activation activation, Optimizer optimizer, int nodes, long megabytes) throws IOException {
        Program program = network(Collections.nCopies(11, 6110), 8192, activation, optimizer);
        List<Machine> machines = Collections.nCopies(nodes, withBudget(megabytes));
        assertGolden(
                name,
                Explanation.of(program, 1, 30, Geometry.DEFAULT, machines, LinkCosts.NETWORK)
                        .text());
    }

    private static void assertGolden(String name, String text) throws IOException {
        Path golden = Path.of("src/test/plans", name + ".txt");
        if (Boolean.getBoolean("golden.rewrite")) {
            Files.writeString(golden, text);
        }
        assertThat(golden).hasContent(text);
    }

    @Test
    void explainsWhichValuesMixedPrecisionMakesNarrow() throws IOException {
        assertGolden(
                "rack-mixed",
                Explanation.of(Precision.MIXED.applyTo(RACK), 1, 30, Geometry.DEFAULT, workers(25), LinkCosts.NETWORK)
                        .text());
    }

    @ParameterizedTest(name = "{0} nodes")
    @ValueSource(ints = {400, 1000})
    void mixedPrecisionHalvesTheFullJobsBytesAndMakesNoHotNode(int nodes) {
        Estimate mixed = plan(Precision.MIXED.applyTo(FULL), workers(nodes)).estimate();

        assertThat(mixed.savings()).as("spilled or recomputed").isEmpty();
        assertThat(mixed.networkBytes())
                .isLessThan(plan(FULL, workers(nodes)).estimate().networkBytes() / 2);
        assertThat(mixed.nodes())
                .extracting(NodeLoad::bytesMoved)
                .allMatch(bytes -> bytes <= 1.5 * 2 * mixed.networkBytes() / nodes);
    }

    @Test
    void sumsInAnyOrderShortenTheRoundTripAndMakeNoHotNode() {
        Plan plan = plan(Precision.INT8.applyTo(FULL), workers(400));
        Estimate integers = plan.estimate();
        Estimate mixed = Planner.price(Precision.MIXED.applyTo(FULL), plan.layout(), workers(400), LinkCosts.NETWORK)
                .estimate();

        assertThat(plan.layout().thrift()).isEqualTo(MemoryPolicy.NONE);
        assertThat(integers.roundTripSeconds()).isLessThan(0.6 * mixed.roundTripSeconds());
        assertThat((double) integers.networkBytes()).isLessThan(0.67 * mixed.networkBytes());
        assertThat(integers.maxFanIn()).isLessThanOrEqualTo(50);
        assertThat(integers.nodes())
                .extracting(NodeLoad::bytesMoved)
                .allMatch(bytes -> bytes <= 1.5 * 2 * integers.networkBytes() / 400);
    }

    @ParameterizedTest(name = "width {0} on {1} nodes")
    @CsvSource({"2048, 8", "5003, 25", "6110, 24"})
    void wholeSegmentsLeaveTheNodesEven(int width, int nodes) {
        Program program = Precision.INT8.applyTo(network(Collections.nCopies(11, width), 8192));
        Plan plan = Planner.plan(program, Geometry.parse("layout = pipeline"), workers(nodes), LinkCosts.LOOPBACK);

        assertThat(plan.layout().homes())
                .flatMap(Layout.Home::tiles)
                .allMatch(tile -> tile.rect().rows().from() % 256 == 0
                        && tile.rect().cols().from() % 256 == 0);
        assertThat(plan.layout().groupRows() % 256).isZero();
        assertThat(plan.estimate().busiestSeconds())
                .isLessThan(1.1 * plan.estimate().meanSeconds());
    }

    @ParameterizedTest(name = "{1} after {0}")
    @CsvSource(
            delimiter = '|',
            value = {"relu(m) | b.m * sign(a.m)", "relu(m) | 0.5 * (b.m * step(a.m))", "maximum(m, 0) | step(a.m) * b.m"
            })
    void aGateSavesAsManyBytesHoweverItIsSpelled(String activation, String error) {
        assertThat(bytesWith(activation, error))
                .isEqualTo(bytesWith("relu(m)", "b.m * step(a.m)"))
                .isLessThan(bytesWith("relu(m)", "b.m * sigmoid(a.m)"));
    }

    private static long bytesWith(String activation, String error) {
        String text = """
                w[0][l:1...3] AS (SELECT r, c, m FROM TABLE(random_blocks(2048, 2048, stream => l, scale => 0.01))),
                a[i:1...][0] AS (SELECT r, c, m FROM features[i]),
                z[i:1...][l:1...3] AS (SELECT a.r, w.c, sum(matmul(a.m, w.m)) AS m FROM a[i][l-1] a JOIN w[i-1][l] w ON a.c = w.r GROUP BY a.r, w.c),
                a[i:1...][l:1...2] AS (SELECT r, c, %s AS m FROM z[i][l]),
                e[i:1...][3] AS (SELECT r, c, m / 1024 AS m FROM z[i][3]),
                b[i:1...][l:1...2] AS (SELECT e.r, w.r AS c, sum(matmul(e.m, transpose(w.m))) AS m FROM e[i][l+1] e JOIN w[i-1][l+1] w ON e.c = w.c GROUP BY e.r, w.r),
                e[i:1...][l:1...2] AS (SELECT r, c, %s AS m FROM b[i][l] b JOIN a[i][l] a USING (r, c)),
                g[i:1...][l:1...3] AS (SELECT a.c AS r, e.c, sum(matmul(transpose(a.m), e.m)) AS m FROM a[i][l-1] a JOIN e[i][l] e ON a.r = e.r GROUP BY a.c, e.c),
                w[i:1...][l:1...3] AS (SELECT r, c, w.m - 0.01 * g.m AS m FROM w[i-1][l] w JOIN g[i][l] g USING (r, c))""";
        Signature signature = new Signature(1024, 2048, 0, 1, Map.of());
        Program usual = ProgramCompiler.bind(text.formatted("relu(m)", "b.m * step(a.m)"), signature);
        Layout layout = Planner.plan(
                        usual, Geometry.parse("nodes = 12, layout = pipeline"), workers(12), LinkCosts.NETWORK)
                .layout();
        Program program = ProgramCompiler.bind(text.formatted(activation, error), signature);
        return Planner.price(program, layout, workers(12), LinkCosts.NETWORK)
                .estimate()
                .networkBytes();
    }

    @Test
    void theFullJobMovesLittleAndEvenly() {
        Estimate estimate = plan(FULL, workers(400)).estimate();
        assertThat(estimate.savings()).as("spilled or recomputed").isEmpty();
        assertThat(estimate.networkBytes()).isLessThan(220_000_000_000L);
        assertThat(estimate.maxFanIn()).isLessThanOrEqualTo(40);
        assertThat(estimate.nodes())
                .extracting(NodeLoad::bytesMoved)
                .allMatch(bytes -> bytes <= 1.5 * 2 * estimate.networkBytes() / 400);
    }

    /** The nodes where a block's sums end also pass the stream on, in both directions, so they move the most. */
    @ParameterizedTest(name = "{0} nodes, {1}")
    @CsvSource({"400, FLOAT32", "1000, FLOAT32", "400, MIXED", "1000, MIXED"})
    void residualBlocksWithNormalisationAndClippingAddLittleTraffic(int nodes, Precision precision) {
        Estimate residual =
                plan(precision.applyTo(residual(24_482)), workers(nodes)).estimate();
        assertThat(residual.savings()).as("spilled or recomputed").isEmpty();
        assertThat((double) residual.networkBytes())
                .isLessThan(1.2
                        * plan(precision.applyTo(FULL), workers(nodes))
                                .estimate()
                                .networkBytes());
        assertThat(residual.maxFanIn()).isLessThanOrEqualTo(50);
        assertThat(residual.nodes())
                .extracting(NodeLoad::bytesMoved)
                .allMatch(bytes -> bytes <= 1.5 * 2 * residual.networkBytes() / nodes);
    }

    /** A plan that gives anything up for memory cannot shift its borders, and the nodes of the stream would then set the pace. */
    @ParameterizedTest
    @CsvSource({"FLOAT32, 1.23", "MIXED, 1.19"})
    void aResidualNetworkFitsTheRackAndIsLittleSlowerThanAPlainOne(Precision precision, double ratio) {
        Plan plan = plan(precision.applyTo(residual(6110)), Collections.nCopies(25, withBudget(1400)));

        assertThat(plan.layout().thrift()).isEqualTo(MemoryPolicy.NONE);
        assertThat(plan.seconds())
                .isLessThan(ratio * plan(precision.applyTo(RACK), workers(25)).seconds());
    }

    @Test
    void slackHidesAPartOfTheRoundTrip() {
        Program provisional = ProgramCompiler.bind(
                StandardNetwork.forwardPass(new Options(
                        StandardNetwork.Task.CLASSIFICATION,
                        Collections.nCopies(11, 24_482),
                        Activation.RELU,
                        Optimizer.SGD,
                        0,
                        0,
                        false)),
                new Signature(4096, 256, 16, 1, Map.of("learning_rate", 0.01)),
                ProgramCompiler.PLAIN_DESCENT.withProvisionalUpdate());
        List<Machine> machines = Collections.nCopies(400, new Machine(WORKER.flops(), 4, 4 * WORKER.memoryBytes()));
        Plan exact = plan(FULL, machines);
        Plan overlapped = plan(provisional, machines);

        assertThat(exact.layout().slack()).isZero();
        assertThat(overlapped.layout().slack()).isEqualTo(1);
        assertThat(2 * overlapped.seconds()).isLessThan(0.95 * exact.seconds());
    }

    private static Program residual(int width) {
        Options options = new Options(
                StandardNetwork.Task.CLASSIFICATION,
                Collections.nCopies(11, width),
                Activation.RELU,
                0,
                false,
                new NetworkDesign(2, NetworkDesign.Normalization.LAYER, NetworkDesign.InitialWeights.AUTO, 0),
                new Optimization(Optimizer.SGD, 0, 1, Optimization.RateSchedule.CONSTANT));
        return bind(options, 8192);
    }

    @Test
    void noNodeDoesMoreWhenTheClusterGrows() {
        Estimate before = plan(FULL, workers(400)).estimate();
        Estimate after = plan(FULL, workers(1000)).estimate();
        assertThat(after.maxFanIn()).isLessThanOrEqualTo(40);
        assertThat(after.maxMemoryBytes()).isLessThan(before.maxMemoryBytes());
        assertThat(after.networkBytes() / 1000).isLessThan(before.networkBytes() / 400);
        assertThat(after.blockOperations() / 1000.0).isLessThan(2.5 * before.blockOperations() / 400);
    }

    @Test
    void losingANodeOrHalfOfOneCostsAboutItsShare() {
        Plan whole = plan(RACK, workers(25));
        assertThat(plan(RACK, workers(24)).seconds()).isLessThan(1.09 * whole.seconds());

        List<Machine> slowed = new ArrayList<>(workers(25));
        slowed.set(11, new Machine(WORKER.flops() / 2, 1, WORKER.memoryBytes()));
        LayoutSkeleton layoutSkeleton =
                new LayoutSkeleton(whole.layout().strategy(), 1, whole.layout().machines());
        Plan evened = Planner.rebalance(RACK, Geometry.DEFAULT, slowed, LinkCosts.NETWORK, layoutSkeleton);
        assertThat(evened.layout().machines()).isEqualTo(whole.layout().machines());
        assertThat(evened.seconds()).isLessThan(1.09 * whole.seconds());
    }

    @Test
    void aSmallBatchIsSummedInPartsOnlyIfThereIsAWaitToFill() {
        Program program = network(Collections.nCopies(11, 2048), 512);
        Plan pipeline = Planner.plan(program, Geometry.DEFAULT, workers(8), LinkCosts.LOOPBACK);
        assertThat(pipeline.layout().groupRows()).isLessThanOrEqualTo(256);
        assertThat(plan(program, workers(1)).layout().groupRows()).isEqualTo(512);
    }

    @Test
    void aMatrixOfMoreThanTwoBillionElementsIsOnNoOneNode() {
        Layout layout = plan(network(List.of(50_021, 50_021), 512), workers(60)).layout();
        assertThat(layout.homes())
                .flatMap(Layout.Home::tiles)
                .allMatch(tile -> tile.rect().bytes() < 300_000_000);
    }

    /** On one node, a single tile has that many elements. */
    @ParameterizedTest(name = "{0} nodes")
    @CsvSource({"1, 200000", "7, 30000", "400, 1600"})
    void nothingIsMiscountedInAMatrixOfMoreThanFourBillionElements(int nodes, long megabytes) {
        Program program = network(List.of(77_003, 77_003), 512);
        long weights = (256L + 77_003 + 16) * 77_003;
        long parameters = weights + 2 * 77_003 + 16;
        Plan plan = plan(program, Collections.nCopies(nodes, withBudget(megabytes)));
        Frame iteration = Planner.steadyIteration(program);
        List<Task> tasks = new FrameScheduler(plan.layout(), iteration, _ -> true)
                .next(iteration)
                .tasks();

        assertThat(ArithmeticProfile.of(program).stateBytes()).isEqualTo(parameters * Float.BYTES);
        assertThat(tasks.stream()
                        .filter(task -> task.work() instanceof Work.Keep)
                        .mapToLong(task -> task.reads().getFirst().rect().elements())
                        .sum())
                .isEqualTo(parameters);
        // Three products for each layer, but no errors go back to the features.
        assertThat(plan.estimate().nodes().stream().mapToDouble(NodeLoad::flops).sum())
                .isEqualTo(2.0 * 512 * (3 * weights - 256L * 77_003));
        assertThat(plan.estimate().nodes().stream()
                        .mapToLong(NodeLoad::memoryBytes)
                        .sum())
                .isBetween(2 * parameters * Float.BYTES, 10 * parameters * Float.BYTES);
        List<Task> sends =
                tasks.stream().filter(task -> task.work() instanceof Work.Send).toList();
        assertThat(sends.stream()
                        .map(task -> ((Work.Send) task.work()).transfer())
                        .distinct()
                        .count())
                .isEqualTo(sends.size());
        assertThat(sends).allMatch(task -> task.reads().getFirst().rect().bytes() < 100_000_000);
    }

    @Test
    void whenMemoryIsShortOperandsAreNotKept() {
        Program program = network(Collections.nCopies(11, 6110), 512);
        assertThat(plan(program, workers(8)).layout().thrift()).isEqualTo(MemoryPolicy.NONE);
        assertThat(plan(program, workers(3)).layout().thrift().repacks()).isTrue();
        assertThatThrownBy(() -> plan(program, workers(1)))
                .isInstanceOf(ModelTooLargeException.class)
                .hasMessageContaining("1.50 GB of state needs about 3.");
    }

    @Test
    void refusesAMatrixWhoseBytesOverflowALong() {
        assertThatThrownBy(() -> plan(network(List.of(1_600_000_000, 1_600_000_000), 256), workers(3)))
                .isInstanceOf(ModelTooLargeException.class)
                .hasMessageContaining("a matrix of");
    }

    @Test
    void refusesAHugeOuterProductOfASmallStateWithoutSchedulingIt() {
        Program program = ProgramCompiler.bind("""
                        w[0] AS (SELECT r, c, m FROM TABLE(random_blocks(250000, 1))),
                        p[i:1...] AS (SELECT a.r, b.r AS c, sum(matmul(a.m, transpose(b.m))) AS m
                            FROM w[i-1] a JOIN w[i-1] b ON a.c = b.c GROUP BY a.r, b.r),
                        w[i:1...] AS (SELECT r, 0 AS c, sum(row_sums(tanh(m))) AS m FROM p[i] GROUP BY r)
                        """, new Signature(256, 1, 1, 7, Map.of()));
        assertThatThrownBy(() -> plan(program, workers(3)))
                .isInstanceOf(ModelTooLargeException.class)
                .hasMessageContaining("a matrix of 250,000 x 250,000");
    }

    @Test
    void adamOnTheRackGivesNothingUp() {
        Program program = network(Collections.nCopies(11, 6110), 8192, Activation.RELU, Optimizer.ADAM);
        assertThat(plan(program, workers(25)).layout().thrift()).isEqualTo(MemoryPolicy.NONE);
        assertThat(plan(program, workers(20)).seconds())
                .isLessThan(1.03
                        * plan(program, Collections.nCopies(20, withBudget(100_000)))
                                .seconds());
    }

    @ParameterizedTest(name = "{0} MB each, {1}")
    @CsvSource({"1, '', 1", "40, '', 1", "40, nodes = 6, 1.1", "400, '', 0.9", "400, layout = grid, 1"})
    void fiveTinyNodesAndALargeOneAreNoWorseThanTheLargeOneAlone(long megabytes, String geometry, double timeMax) {
        Program program = network(Collections.nCopies(11, 6110), 512);
        List<Machine> machines = new ArrayList<>(Collections.nCopies(5, withBudget(megabytes)));
        machines.add(withBudget(16_000));
        Plan plan = Planner.plan(program, Geometry.parse(geometry), machines, LinkCosts.NETWORK);
        Plan alone = plan(program, machines.subList(5, 6));

        assertThat(plan.fits(machines)).isTrue();
        assertThat(plan.seconds()).isLessThanOrEqualTo(alone.seconds() * timeMax);
    }

    private static Machine withBudget(long megabytes) {
        return new Machine(WORKER.flops(), 1, megabytes * 1_000_000);
    }

    private static Plan plan(Program program, List<Machine> machines) {
        return Planner.plan(program, Geometry.DEFAULT, machines, LinkCosts.NETWORK);
    }

    private static List<Machine> workers(int count) {
        return Collections.nCopies(count, WORKER);
    }

    private static Program network(List<Integer> hidden, int batch) {
        return network(hidden, batch, Activation.RELU, Optimizer.SGD);
    }

    private static Program network(List<Integer> hidden, int batch, Activation activation, Optimizer optimizer) {
        Options options = new Options(StandardNetwork.Task.CLASSIFICATION, hidden, activation, optimizer, 0, 0, false);
        return bind(options, batch);
    }

    private static Program bind(Options options, int batch) {
        return ProgramCompiler.bind(
                StandardNetwork.text(options), new Signature(batch, 256, 16, 7, Map.of("learning_rate", 0.01)));
    }
}

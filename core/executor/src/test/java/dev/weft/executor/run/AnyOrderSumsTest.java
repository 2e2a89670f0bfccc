package dev.weft.executor.run;

import static dev.weft.executor.run.ExecutorTest.pick;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.executor.CriticalPath;
import dev.weft.executor.Deal;
import dev.weft.executor.Retiling;
import dev.weft.language.Operator;
import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.language.Step;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.language.network.NetworkDesign;
import dev.weft.language.network.NetworkDesign.InitialWeights;
import dev.weft.language.network.NetworkDesign.Normalization;
import dev.weft.language.network.Optimization;
import dev.weft.language.network.StandardNetwork;
import dev.weft.language.network.StandardNetwork.Activation;
import dev.weft.planner.Planner;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.Anchor;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LinedUpGrids;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.Tile;
import dev.weft.planner.layout.TileRebalancer;
import dev.weft.planner.layout.TurnWeights;
import dev.weft.planner.schedule.FrameScheduler;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Grid;
import dev.weft.tensor.Summation;
import dev.weft.tensor.wire.MatrixCodec;
import java.io.IOException;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sums that add in any order have the interpreter's bits, by whichever routes they come together. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class AnyOrderSumsTest {
    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("executor.seeds", 4));
    }

    static IntStream fewSeeds() {
        return IntStream.range(0, Integer.getInteger("executor.seeds", 2));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void onAnyLayoutAndWithAnyLackOfMemory(int seed) throws IOException {
        Random random = new Random(seed * 86_028_121L);
        NetworkDesign design = seed % 2 == 0
                ? NetworkDesign.PLAIN
                : new NetworkDesign(pick(random, 1, 2), pick(random, Normalization.values()), InitialWeights.AUTO, 0);
        int width = pick(random, 512, 601, 790);
        Program program = network(
                List.of(width, pick(random, 300, width), width),
                pick(random, Activation.RELU, Activation.GELU),
                design,
                pick(random, 1, 130, 300));

        ExecutorTest.check(program, random);
        ShortOfMemoryTest.checkAnyThrift(program, random);
    }

    @ParameterizedTest
    @CsvSource({"1, SPARSE", "3, CODED_SUMS"})
    void whenNodesTakeTurnsAndLeaveOutWhatAGateCloses(int price, MatrixCodec.Effort wire) throws IOException {
        Program program = network(List.of(800, 800, 800), Activation.RELU, NetworkDesign.PLAIN, 290);
        Layout layout = layout(program, 13, 4, LinkCosts.LOOPBACK.times(price));
        assertThat(layout.wire()).isEqualTo(wire);
        assertThat(tasks(program, layout))
                .anyMatch(task -> task.work() instanceof Work.Receive
                        && !task.turns().isAll()
                        && !task.reads().isEmpty());

        Rehearsal rehearsal = new Rehearsal(program, 2);
        assertThat(rehearsal.run(layout, -1, 1)).isEqualTo(rehearsal.expected(-1));
    }

    @ParameterizedTest
    @EnumSource(names = {"RELU", "GELU"})
    void whenGridsLineUpAndTurnsAreDealtAtRandom(Activation activation) throws IOException {
        Program program = network(List.of(800, 800, 800), activation, NetworkDesign.PLAIN, 290);
        Layout planned = layout(program, 24, 4);
        LinedUpGrids grids = LinedUpGrids.of(
                        ArithmeticProfile.of(program), 24, planned.grain().tile())
                .orElseThrow();
        Layout layout = planned.withMachines(
                        IntStream.range(0, grids.nodes()).boxed().toList())
                .withHomes(grids.homes(0, planned.grain().tile()));
        assertThat(layout.homes()).as("with the thin layers").hasSize(4);
        Rehearsal rehearsal = new Rehearsal(program, 5);
        rehearsal.dealAtRandom(grids.nodes(), new Random(1));

        assertThat(rehearsal.run(layout, -1, 1)).isEqualTo(rehearsal.expected(-1));
    }

    @Test
    void whenNodesJoinRaggedGridsAndTheseThenLineUp() throws IOException {
        Program program = network(List.of(800, 800, 800), Activation.RELU, NetworkDesign.PLAIN, 130);
        Layout ragged = layout(program, 7, 4, LinkCosts.NETWORK);
        int block = ragged.grain().tile();
        LinedUpGrids grids =
                LinedUpGrids.of(ArithmeticProfile.of(program), 12, block).orElseThrow();
        Layout linedUp = ragged.withMachines(
                        IntStream.range(0, grids.nodes()).boxed().toList())
                .withHomes(grids.homes(0, block));
        assertThat(linedUp.homes())
                .as("with the thin layers")
                .hasSizeGreaterThan(ragged.homes().size());
        Rehearsal rehearsal = new Rehearsal(program, 7);
        rehearsal.dealAtRandom(grids.nodes(), new Random(1));

        assertThat(rehearsal.run(ragged, -1, 1, Rehearsal.joining(5, ragged, linedUp)))
                .isEqualTo(rehearsal.expected(-1));
    }

    @ParameterizedTest(name = "place {0}")
    @ValueSource(ints = {0, 5, 11})
    void whenASpareTakesAllOfANodesTilesAndThatLaterGetsOthers(int slow) throws IOException {
        Program program = network(List.of(800, 800, 800), Activation.RELU, NetworkDesign.PLAIN, 130);
        Layout planned = layout(program, 12, 4, LinkCosts.NETWORK);
        int block = planned.grain().tile();
        Layout first = planned.withMachines(IntStream.range(0, 12).boxed().toList())
                .withHomes(LinedUpGrids.of(ArithmeticProfile.of(program), 12, block)
                        .orElseThrow()
                        .homes(0, block));
        Layout relieved = TileRebalancer.handedOver(first, slow, 12);
        assertThat(first.hasTiles(slow)).isTrue();
        assertThat(tasks(program, relieved)).noneMatch(task -> task.node() == slow && task.flops() > 0);
        Rehearsal rehearsal = new Rehearsal(program, 11);
        rehearsal.dealAtRandom(13, new Random(slow));
        rehearsal.predictMeanwhile(65, List.of(first));

        assertThat(rehearsal.run(
                        first,
                        -1,
                        1,
                        Rehearsal.joining(5, first, relieved),
                        new Retiling(9, TileRebalancer.exchanged(relieved, slow, 2))))
                .isEqualTo(rehearsal.expected(-1));
    }

    /** All that may befall a large job, while its turns change and held-out rows are scored beside it. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("fewSeeds")
    void whenNodesOfSuchGridsChangePlacesJoinAndAreLost(int seed) throws IOException {
        Random random = new Random(seed * 86_028_121L);
        int width = pick(random, 513, 641, 769);
        Program program = network(
                List.of(width, pick(random, 514, width), width),
                pick(random, Activation.RELU, Activation.GELU),
                new NetworkDesign(pick(random, 0, 0, 1), pick(random, Normalization.values()), InitialWeights.AUTO, 0),
                new Optimization(
                        StandardNetwork.Optimizer.MUON,
                        0,
                        pick(random, 0, 1),
                        Optimization.RateSchedule.CONSTANT,
                        seed % 2 == 1,
                        0,
                        0,
                        128),
                pick(random, 67, 130));
        Layout planned = layout(program, 12, pick(random, 4, 16), LinkCosts.NETWORK);
        assertThat(planned.wire()).isEqualTo(MatrixCodec.Effort.TIGHT);
        int block = planned.grain().tile();
        LinedUpGrids grids =
                LinedUpGrids.of(ArithmeticProfile.of(program), 12, block).orElseThrow();
        int nodes = grids.nodes();
        Layout first =
                planned.withMachines(IntStream.range(0, nodes).boxed().toList()).withHomes(grids.homes(0, block));
        Layout exchanged = TileRebalancer.exchanged(first, random.nextInt(grids.heavyNodes()), nodes - 1);
        Layout joined = TileRebalancer.withTwin(exchanged, random.nextInt(nodes), nodes);
        Rehearsal rehearsal = new Rehearsal(program, 9);
        rehearsal.dealAtRandom(nodes + 1, random);
        rehearsal.predictMeanwhile(65, List.of(first, exchanged));

        assertThat(rehearsal.run(first, -1, 1, new Retiling(3, exchanged), Rehearsal.joining(7, exchanged, joined)))
                .isEqualTo(rehearsal.expected(-1));

        rehearsal.meanwhile = _ -> {};
        assertThat(rehearsal.run(TileRebalancer.without(exchanged, random.nextInt(nodes)), 5, 2))
                .isEqualTo(rehearsal.expected(5));
    }

    @Test
    void aNodeThatIsDealtFewTurnsReceivesLess() throws IOException {
        Program program = network(List.of(800, 800, 800), Activation.RELU, NetworkDesign.PLAIN, 290);
        Layout layout = layout(program, 13, 4);
        int node = layout.homes().getLast().tiles().getFirst().node();
        Rehearsal rehearsal = new Rehearsal(program, 12);
        rehearsal.run(layout, 0, 1);
        long even = rehearsal.profiles().get(node).bytesReceived();
        rehearsal.deals = List.of(new Deal(
                2,
                new TurnWeights(IntStream.range(0, 13)
                        .mapToObj(place -> place == node ? 1 : TurnWeights.MAX)
                        .toList())));

        assertThat(rehearsal.run(layout, 0, 1)).isEqualTo(rehearsal.expected(0));
        assertThat((double) rehearsal.profiles().get(node).bytesReceived()).isLessThan(0.9 * even);
    }

    @Test
    void whenThreadsShareAProduct() throws IOException {
        Program program = network(List.of(1300, 1300), Activation.RELU, NetworkDesign.PLAIN, 256);
        Layout layout = layout(program, 4, 128);
        assertThat(tasks(program, layout)).anyMatch(task -> task.writesWide() && task.stripCount(layout, 3) > 1);

        Rehearsal rehearsal = new Rehearsal(program, 2);
        assertThat(rehearsal.run(layout, -1, 3)).isEqualTo(rehearsal.expected(-1));
        assertThat(rehearsal.profiles())
                .as("each node's critical path has come through the others")
                .allSatisfy(profile -> {
                    assertThat(profile.path().get(CriticalPath.Part.ROWS)).isPositive();
                    assertThat(profile.path().get(CriticalPath.Part.OUTBOX)).isPositive();
                });
    }

    @Test
    void whenANodeHasTwoPartsOfOneSum() throws IOException {
        Program program = network(List.of(800, 800), Activation.RELU, NetworkDesign.PLAIN, 130);
        Layout planned = layout(program, 9, 16);
        Layout layout = planned.withHomes(planned.homes().stream()
                .map(home -> new Layout.Home(
                        home.slot(),
                        home.tiles().stream()
                                .map(tile -> new Tile(tile.rect(), tile.node() / 2))
                                .toList()))
                .toList());
        assertThat(tasks(program, layout)).anyMatch(task -> task.work() instanceof Work.AddSums);

        Rehearsal rehearsal = new Rehearsal(program, 2);
        assertThat(rehearsal.run(layout, -1, 1)).isEqualTo(rehearsal.expected(-1));
    }

    private static Layout layout(Program program, int nodes, int microBatch) {
        return layout(program, nodes, microBatch, LinkCosts.LOOPBACK);
    }

    private static Layout layout(Program program, int nodes, int microBatch, LinkCosts costs) {
        return Planner.plan(
                        program,
                        Geometry.parse("nodes = %d, layout = pipeline, micro_batch = %d".formatted(nodes, microBatch)),
                        Collections.nCopies(nodes, new Machine(1e11, 1, 1L << 30)),
                        costs)
                .layout();
    }

    private static List<Task> tasks(Program program, Layout layout) {
        Frame iteration = Planner.steadyIteration(program);
        return new FrameScheduler(layout, iteration, _ -> true).next(iteration).tasks();
    }

    private static Program network(List<Integer> hidden, Activation activation, NetworkDesign design, int batch) {
        return network(hidden, activation, design, ProgramCompiler.PLAIN_DESCENT, batch);
    }

    private static Program network(
            List<Integer> hidden, Activation activation, NetworkDesign design, Optimization optimization, int batch) {
        var options = new StandardNetwork.Options(
                StandardNetwork.Task.CLASSIFICATION, hidden, activation, 0, false, design, optimization);
        return new InAnyOrder(Precision.INT8.applyTo(ExecutorTest.bind(StandardNetwork.text(options), batch, 13, 5)));
    }

    /** Adds even short sums in any order, so that a small network has some that cross many nodes in both directions. */
    private static final class InAnyOrder implements Program {
        private final Program ordered;
        private final IdentityHashMap<Step, Step> steps = new IdentityHashMap<>();

        InAnyOrder(Program ordered) {
            this.ordered = ordered;
        }

        @Override
        public synchronized Step step(long iteration) {
            return steps.computeIfAbsent(ordered.step(iteration), InAnyOrder::rewritten);
        }

        private static Step rewritten(Step step) {
            List<Operator> operators = step.operators().stream()
                    .map(operator -> operator instanceof Operator.Product product
                                    && product.shape().batched()
                                    && product.summation().quantizes()
                            ? product.with(Summation.inAnyOrder(
                                    product.summation().left(), Grid.of(Anchor.innerLength(product, step.operators()))))
                            : operator)
                    .toList();
            return new Step(operators, step.state(), step.result(), step.updates());
        }

        @Override
        public long steadyFrom() {
            return ordered.steadyFrom();
        }

        @Override
        public Optional<Step> scoring(long version, int rows) {
            return ordered.scoring(version, rows);
        }

        @Override
        public long heapBytes() {
            return ordered.heapBytes();
        }
    }
}

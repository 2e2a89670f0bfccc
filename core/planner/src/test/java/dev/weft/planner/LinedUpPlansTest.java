package dev.weft.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.language.network.StandardNetwork;
import dev.weft.language.network.StandardNetwork.Activation;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.planner.cost.Estimator;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.MemoryPolicy;
import dev.weft.planner.layout.TurnWeights;
import dev.weft.planner.schedule.ForwardSchedule;
import dev.weft.planner.schedule.FrameScheduler;
import dev.weft.planner.schedule.Schedule;
import dev.weft.planner.task.Task;
import dev.weft.planner.task.Work;
import dev.weft.tensor.Span;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four wide layers in 8 bits, on nodes whose links are dear. Grids of 3 by 3 take 42 of them, with the thin layers. */
final class LinedUpPlansTest {
    private static final Program PROGRAM = Precision.INT8.applyTo(ProgramCompiler.bind(
            StandardNetwork.text(new StandardNetwork.Options(
                    StandardNetwork.Task.CLASSIFICATION,
                    Collections.nCopies(5, 12_234),
                    Activation.RELU,
                    Optimizer.SGD,
                    0,
                    0,
                    false)),
            new Signature(8192, 256, 16, 7, Map.of("learning_rate", 0.01))));
    private static final Frame ITERATION = Planner.steadyIteration(PROGRAM);
    private static final Machine MACHINE = new Machine(150e9, 4, 6L << 30);

    @Test
    void ownersSendAllCopiesAndTheSlowestNodesAreLeftOver() {
        List<Machine> machines = IntStream.range(0, 44)
                .mapToObj(index -> MACHINE.withFlops(150e9 - 1e8 * (7 * index % 44)))
                .toList();
        Layout layout = plan(Geometry.DEFAULT, machines);

        assertThat(layout.homes()).extracting(home -> home.tiles().size()).containsExactly(9, 9, 9, 9, 3, 3);
        assertThat(layout.machines()).allMatch(index -> 7 * index % 44 < 42);
        assertThat(tasks(layout, TurnWeights.EVEN))
                .filteredOn(task ->
                        task.work() instanceof Work.Send && !task.turns().isAll())
                .isNotEmpty()
                .allMatch(task -> task.routes(Span.of(64)).stream().allMatch(route -> route.size() == 1));
    }

    @Test
    void aNumberOfNodesThatWasAskedForAllGetWork() {
        Layout layout = plan(Geometry.DEFAULT.withNodes(44), Collections.nCopies(50, MACHINE));

        assertThat(layout.homes()).extracting(home -> home.tiles().size()).containsExactly(9, 9, 9, 9, 5, 3);
    }

    @Test
    void machinesThatReallyDifferGetSharesThatSuitThem() {
        List<Machine> machines = IntStream.range(0, 44)
                .mapToObj(index -> MACHINE.withFlops(index % 2 == 0 ? 150e9 : 75e9))
                .toList();

        assertThat(plan(Geometry.DEFAULT, machines).linedUp()).isFalse();
    }

    @Test
    void aNodeOfTheLeastWeightShedsAThirdOfItsBytesAndNoTileMoves() {
        Layout layout = plan(Geometry.DEFAULT, Collections.nCopies(44, MACHINE));
        int slow = 13;
        var weights = new TurnWeights(IntStream.range(0, 42)
                .mapToObj(node -> node == slow ? 1 : TurnWeights.USUAL)
                .toList());
        List<Task> even = tasks(layout, TurnWeights.EVEN);
        List<Task> dealt = tasks(layout, weights);

        assertThat(bytesMoved(layout, dealt, slow)).isLessThan(2 * bytesMoved(layout, even, slow) / 3);
        assertThat(state(dealt)).isEqualTo(state(even));
    }

    @Test
    void eachLayerStaysWithinARackThatHasRoomForIt() {
        for (int nodes : List.of(20, 44)) {
            List<Machine> machines = IntStream.range(0, nodes)
                    .mapToObj(index -> new Machine(150e9, 4, 12L << 30, "rack" + index % 2))
                    .toList();
            Layout layout = plan(Geometry.parse("layout = pipeline"), machines);

            assertThat(layout.homes().subList(0, 4).stream()
                            .filter(home -> home.tiles().stream()
                                            .map(tile -> machines.get(
                                                            layout.machines().get(tile.node()))
                                                    .rack())
                                            .distinct()
                                            .count()
                                    > 1))
                    .as("layers that span racks")
                    .hasSizeLessThan(3);
        }
    }

    @Test
    void theRoundsOfAPassOverlapOnlyIfThereIsRoom() {
        Layout roomy = plan(Geometry.DEFAULT, Collections.nCopies(44, MACHINE));

        assertThat(rowsAwaited(roomy)).containsExactly(4096);
        assertThat(rowsAwaited(roomy.with(new MemoryPolicy(0, true, true, List.of()))))
                .containsExactly(8191);
    }

    private static List<Integer> rowsAwaited(Layout layout) {
        return ForwardSchedule.of(layout, ITERATION, PROGRAM, 5, 3 * 8192, _ -> true).schedule().tasks().stream()
                .filter(task -> task.work() instanceof Work.Await)
                .map(task -> task.reads().getFirst().rect().rows().from())
                .distinct()
                .toList();
    }

    private static Layout plan(Geometry geometry, List<Machine> machines) {
        return Planner.plan(PROGRAM, geometry, machines, LinkCosts.NETWORK).layout();
    }

    private static List<Task> tasks(Layout layout, TurnWeights weights) {
        var scheduler = new FrameScheduler(layout, ITERATION, _ -> true);
        scheduler.deal(weights);
        return scheduler.next(ITERATION).tasks();
    }

    private static List<String> state(List<Task> tasks) {
        return tasks.stream()
                .filter(task -> task.work() instanceof Work.Keep)
                .map(task -> task.node() + " " + task.work()
                        + task.reads().getFirst().rect())
                .toList();
    }

    private static long bytesMoved(Layout layout, List<Task> tasks, int node) {
        return Estimator.estimate(
                        new Schedule(ITERATION, tasks), layout, Collections.nCopies(44, MACHINE), LinkCosts.NETWORK)
                .nodes()
                .get(node)
                .bytesMoved();
    }
}

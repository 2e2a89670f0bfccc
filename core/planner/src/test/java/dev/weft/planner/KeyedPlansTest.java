package dev.weft.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.language.ExtraInputs;
import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.Slot;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.language.network.NetworkDesign;
import dev.weft.language.network.Optimization;
import dev.weft.language.network.StandardNetwork;
import dev.weft.planner.cost.NodeLoad;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.schedule.FrameScheduler;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How tables of vectors bear on a plan. */
final class KeyedPlansTest {
    private static final long BUDGET = 2L << 30;

    @Test
    void aSmallNetworkTakesAsManyNodesAsItsVectorsNeed() {
        assertThat(plan(List.of(16), 1_000, 25, LinkCosts.NETWORK).layout().nodeCount())
                .isEqualTo(1);

        Plan large = plan(List.of(16), 10_000_000, 25, LinkCosts.NETWORK);
        assertThat(large.layout().nodeCount()).isEqualTo(8);
        assertThat(large.estimate().maxMemoryBytes()).isBetween(BUDGET / 3, BUDGET);
    }

    /** They may never be met, and those that are can go to disk. */
    @Test
    void noNumberOfKeysCrowdsOutALargeNetwork() {
        Plan plan = plan(Collections.nCopies(5, 9000), 100_000_000_000L, 16, LinkCosts.LOOPBACK);
        assertThat(plan.estimate().spills()).isFalse();
    }

    @ParameterizedTest(name = "{0} keys an example, with vectors of {1}")
    @CsvSource({"1, 32", "64, 256"})
    void vectorsMakeNoNodeOfALargeNetworkHot(int keysPerExample, int length) {
        Program program = program(Collections.nCopies(11, 6000), 10_000_000 / keysPerExample, keysPerExample, length);
        Plan plan = Planner.plan(program, Geometry.DEFAULT, machines(25), LinkCosts.NETWORK);
        var moved =
                plan.estimate().nodes().stream().mapToLong(NodeLoad::bytesMoved).summaryStatistics();
        assertThat(moved.getCount()).isEqualTo(25);
        assertThat((double) moved.getMax()).isLessThan(1.5 * moved.getAverage());
    }

    /** Their results are many times as large as the vectors, and would otherwise cross the network to be added. */
    @Test
    void theWeightsOfTheFeaturesAndOfTheVectorsLieTogether() {
        Program program = program(List.of(1024, 512, 256), 1_000);
        Plan plan =
                Planner.plan(program, Geometry.parse("nodes = 4, layout = pipeline"), machines(4), LinkCosts.LOOPBACK);
        var tiles = new FrameScheduler(plan.layout(), Planner.steadyIteration(program), _ -> true).resume(program, 1);
        Function<Slot, List<String>> columns = slot -> tiles.get(slot).stream()
                .map(tile -> tile.node() + " has " + tile.rect().cols())
                .toList();
        assertThat(columns.apply(new Slot("embedding_weights", List.of())))
                .isEqualTo(columns.apply(new Slot("weights", List.of(1))));
    }

    private static Plan plan(List<Integer> hidden, long keys, int nodes, LinkCosts costs) {
        return Planner.plan(program(hidden, keys), Geometry.DEFAULT, machines(nodes), costs);
    }

    private static List<Machine> machines(int nodes) {
        return Collections.nCopies(nodes, new Machine(1e11, 1, BUDGET));
    }

    private static Program program(List<Integer> hidden, long keys) {
        return program(hidden, keys, 1, 32);
    }

    private static Program program(List<Integer> hidden, long keys, int keysPerExample, int length) {
        var options = new StandardNetwork.Options(
                StandardNetwork.Task.CLASSIFICATION,
                hidden,
                StandardNetwork.Activation.RELU,
                0,
                false,
                NetworkDesign.PLAIN,
                Optimization.of(StandardNetwork.Optimizer.ADAM, 0),
                new StandardNetwork.Embedding(2, length),
                0);
        var inputs = new ExtraInputs(
                Collections.nCopies(2, new ExtraInputs.Keys(Optional.empty(), keys, keysPerExample)), List.of());
        return ProgramCompiler.bind(
                StandardNetwork.text(options), new Signature(4096, 40, 2, 7, Map.of("learning_rate", 0.01), inputs));
    }
}

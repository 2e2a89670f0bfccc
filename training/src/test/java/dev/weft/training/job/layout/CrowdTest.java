package dev.weft.training.job.layout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.rpc.Peer;
import dev.weft.executor.Activity;
import dev.weft.executor.RunProfile;
import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.language.network.StandardNetwork;
import dev.weft.language.network.StandardNetwork.Activation;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.planner.Plan;
import dev.weft.planner.Planner;
import dev.weft.planner.cost.NodeLoad;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.Tile;
import dev.weft.planner.layout.TileRebalancer;
import dev.weft.planner.layout.TurnWeights;
import dev.weft.training.job.control.NodeProcessId;
import dev.weft.training.job.protocol.AttemptAssignment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a job of many nodes that take turns does about a slow one. */
final class CrowdTest {
    private static final int SLOW = 13;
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
    private static final Machine MACHINE = new Machine(150e9, 4, 6L << 30);
    private static final List<Machine> MACHINES = Collections.nCopies(44, MACHINE);
    private static final Plan PLAN = Planner.plan(PROGRAM, Geometry.DEFAULT, MACHINES, LinkCosts.NETWORK);
    private static final int NODES = PLAN.layout().nodeCount();
    private static final NodeAssignment ASSIGNMENT = new NodeAssignment(
            PLAN,
            MACHINES,
            LinkCosts.NETWORK,
            IntStream.range(0, NODES)
                    .mapToObj(place -> new NodeProcessId("n" + place, "", ""))
                    .toList(),
            Collections.nCopies(NODES, new AttemptAssignment.AssignedNode(new Peer.Named("", null), 0)),
            ArithmeticProfile.of(PROGRAM).stateBytes());

    private final Balancer balancer = new Balancer(PROGRAM, Geometry.DEFAULT);

    @Test
    void turnsLeaveANodeWhoseLinksAreSlowAndComeBack() {
        TurnDealer dealer = new TurnDealer();
        report(dealer, 1);
        assertThat(dealer.deal(PLAN)).as("after the start").isEmpty();

        report(dealer, 3);
        TurnWeights weights = dealer.deal(PLAN).orElseThrow();
        assertThat(weights.of(SLOW)).isEqualTo(1);
        assertThat(weights.of(SLOW + 1)).isBetween(28, 40);
        assertThat(dealer.deal(PLAN)).as("without news").isEmpty();

        IntStream.range(0, 10).forEach(_ -> report(dealer, 1));
        assertThat(dealer.deal(PLAN).orElseThrow().of(SLOW)).isBetween(28, 40);
    }

    @Test
    void aNodeThatStaysSlowTakesAThinLayerAndNoBorderMoves() {
        Hindsight past = past(30, _ -> SLOW);

        Plan next = propose(past).orElseThrow().assignment().plan();
        assertThat(next.estimate().nodes().get(SLOW).flops())
                .isLessThan(PLAN.estimate().nodes().get(SLOW).flops() / 10);
        assertThat(next.layout().homes())
                .flatMap(Layout.Home::tiles)
                .extracting(Tile::rect)
                .isEqualTo(PLAN.layout().homes().stream()
                        .flatMap(home -> home.tiles().stream())
                        .map(Tile::rect)
                        .toList());
        assertThat(balancer.wouldHavePaid(past, place -> place == SLOW)).isTrue();
    }

    @Test
    void nothingMovesForSlownessThatHasOnlyJustBegunOrThatWanders() {
        for (Hindsight past : List.of(
                past(5, _ -> SLOW),
                past(30, iteration -> iteration < 20 ? -1 : SLOW),
                past(30, iteration -> iteration % 4 == 0 ? SLOW : iteration))) {
            assertThat(propose(past)).isEmpty();
            assertThat(balancer.wouldHavePaid(past, place -> place == SLOW)).isFalse();
        }
    }

    @Test
    void aNodeThatIsLeftOverTakesALostSeatWithoutAFreshPlan() {
        List<Integer> line = new ArrayList<>(PLAN.layout().machines());
        line.set(SLOW, Reseating.VACANT);

        Plan after = new Reseating(PROGRAM, Geometry.DEFAULT, MACHINES, LinkCosts.NETWORK)
                .afterLoss(PLAN.layout().withMachines(line), () -> {
                    throw new AssertionError("planned afresh");
                })
                .orElseThrow();

        assertThat(after.layout().homes()).isEqualTo(PLAN.layout().homes());
    }

    @Test
    void aSpareTakesTheTileOfANodeThatStaysSlowAndThatNodeIsASpareInTheNextAttempt() {
        var reseating = new Reseating(PROGRAM, Geometry.DEFAULT, MACHINES, LinkCosts.NETWORK);
        assertThat(relieved(past(30, iteration -> iteration)))
                .as("if the slowness wanders")
                .isEmpty();
        List<Integer> slow = relieved(past(30, _ -> SLOW));
        assertThat(slow).containsExactly(SLOW);

        Plan next = reseating.relieved(PLAN.layout(), slow).orElseThrow();

        assertThat(next.layout().machines()).hasSize(NODES + 1).doesNotHaveDuplicates();
        assertThat(next.estimate().nodes().get(SLOW).flops()).isZero();
        assertThat(next.estimate().nodes().get(NODES).flops())
                .isEqualTo(PLAN.estimate().nodes().get(SLOW).flops());
        List<Integer> line = new ArrayList<>(next.layout().machines());
        line.set(SLOW, Reseating.VACANT);
        assertThat(reseating
                        .afterLoss(next.layout().withMachines(line), Optional::empty)
                        .orElseThrow()
                        .layout()
                        .machines())
                .hasSize(NODES);
    }

    @Test
    void aNodeIsRelievedOnlyOfMuchSlownessByAFasterSpareAndOnlyOnce() {
        double[] busy = DoubleStream.generate(() -> 1).limit(NODES).toArray();
        var minutes = new Hindsight(Collections.nCopies(240, busy), 240);
        busy[SLOW] = 1.1;
        assertThat(relieved(minutes)).isEmpty();
        busy[SLOW] = 1.4;
        assertThat(relieved(minutes, 0.75))
                .as("by a spare that is nearly as slow")
                .isEmpty();
        assertThat(relieved(minutes)).containsExactly(SLOW);
        assertThat(relieved(minutes)).as("before the move shows in the reports").isEmpty();
    }

    @Test
    void raggedGridsFollowSpeedsThatHaveLastedHoweverTheyAreJustNow() {
        Plan ragged = Planner.plan(PROGRAM, Geometry.DEFAULT, MACHINES.subList(0, NODES - 1), LinkCosts.NETWORK);
        int nodes = ragged.layout().nodeCount();
        var present = new NodeAssignment(
                ragged,
                MACHINES,
                LinkCosts.NETWORK,
                ASSIGNMENT.workers().subList(0, nodes),
                ASSIGNMENT.seats().subList(0, nodes),
                ASSIGNMENT.stateBytes());
        double[] busy = ragged.estimate().nodes().stream()
                .mapToDouble(NodeLoad::busySeconds)
                .toArray();
        busy[SLOW] *= 1.25;
        var past = new Hindsight(Collections.nCopies(100, busy), 250);

        Plan next = balancer.propose(
                        present, MACHINES, Collections.nCopies(nodes, MACHINE.memoryBytes()), () -> past, 3600, 0)
                .orElseThrow()
                .assignment()
                .plan();

        assertThat(next.estimate().nodes().get(SLOW).flops())
                .isLessThan(0.9 * ragged.estimate().nodes().get(SLOW).flops());
    }

    private List<Integer> relieved(Hindsight past) {
        return relieved(past, 1);
    }

    private List<Integer> relieved(Hindsight past, double spareSpeed) {
        List<Integer> places = new ArrayList<>();
        balancer.relieve(
                ASSIGNMENT,
                () -> past,
                List.of(spareSpeed, spareSpeed),
                slow -> {
                    places.addAll(slow);
                    return Optional.of(ASSIGNMENT);
                },
                3600,
                0);
        return places;
    }

    @Test
    void gridsLineUpAgainWhenLostNodesComeBack() {
        for (int nodes : List.of(NODES - 4, NODES - 1)) {
            Plan ragged = Planner.plan(PROGRAM, Geometry.DEFAULT, MACHINES.subList(0, nodes), LinkCosts.NETWORK);
            assertThat(ragged.layout().linedUp()).isFalse();

            Layout after = new Reseating(PROGRAM, Geometry.DEFAULT, MACHINES, LinkCosts.NETWORK)
                    .enlarged(ragged, PLAN)
                    .orElseThrow()
                    .layout();

            assertThat(after.homes()).isEqualTo(PLAN.layout().homes());
            assertThat(after.machines())
                    .doesNotHaveDuplicates()
                    .startsWith(ragged.layout().machines().toArray(Integer[]::new));
        }
    }

    @Test
    void aNewAttemptLeavesRaggedGridsForThoseThatLineUp() {
        Plan ragged = Planner.plan(PROGRAM, Geometry.DEFAULT, MACHINES.subList(0, NODES - 1), LinkCosts.NETWORK);

        Plan after = new Reseating(PROGRAM, Geometry.DEFAULT, MACHINES, LinkCosts.NETWORK)
                .afterLoss(TileRebalancer.withTwin(ragged.layout(), 0, Reseating.VACANT), () -> Optional.of(PLAN))
                .orElseThrow();

        assertThat(after.layout().homes()).isEqualTo(PLAN.layout().homes());
    }

    private Optional<Balancer.Proposal> propose(Hindsight past) {
        List<Machine> shown = new ArrayList<>(MACHINES);
        shown.set(PLAN.layout().machines().get(SLOW), MACHINE.withFlops(MACHINE.flops() / 2.5));
        return balancer.propose(
                ASSIGNMENT, shown, Collections.nCopies(NODES, MACHINE.memoryBytes()), () -> past, 3600, 0);
    }

    /** @param slowPlace the one that is slow in each iteration */
    private static Hindsight past(int iterations, IntUnaryOperator slowPlace) {
        List<IterationTime> times = new ArrayList<>();
        for (int iteration = 1; iteration <= iterations; iteration++) {
            for (int place = 0; place < NODES; place++) {
                float busy = (float) PLAN.estimate().nodes().get(place).busySeconds()
                        * (place == slowPlace.applyAsInt(iteration) ? 2.5f : 1);
                times.add(new IterationTime(place, iteration, 1, 2.5f, busy, busy, 0, 2.5f - busy, 0, 0, false));
            }
        }
        return Hindsight.of(times, NODES);
    }

    private static void report(TurnDealer dealer, double linksSlower) {
        for (int place = 0; place < NODES; place++) {
            NodeLoad load = PLAN.estimate().nodes().get(place);
            double seconds = load.computeSeconds() + load.networkSeconds() * (place == SLOW ? linksSlower : 1);
            dealer.add(
                    place,
                    new RunProfile(
                            seconds,
                            1,
                            1,
                            Map.of(Activity.PRODUCTS, load.computeSeconds()),
                            load.flops(),
                            Map.of("", load.bytesSent()),
                            load.bytesReceived(),
                            0,
                            RunProfile.Spills.NONE,
                            0,
                            Map.of(),
                            0));
        }
    }
}

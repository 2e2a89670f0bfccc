package dev.weft.training.job.layout;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.executor.WorkCounters;
import dev.weft.language.ExtraInputs;
import dev.weft.planner.Plan;
import dev.weft.planner.Planner;
import dev.weft.planner.cost.NodeLoad;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.Tile;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.testkit.MemoryCluster;
import dev.weft.training.job.control.NodeProcessId;
import dev.weft.training.job.layout.Balancer.Proposal;
import dev.weft.training.job.protocol.Capacity;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.protocol.OperandKind;
import dev.weft.training.job.records.Job;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.source.SourceQuery;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** From the nodes' reports to new shares, with the real planner. Of six equal nodes, one is made to run slowly. */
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
            ModelDefinition.of(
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

    /** A model for which a slow node is more of a burden than a help. */
    private static final Model SMALL_MODEL = new Model(
            "m",
            "id",
            Instant.EPOCH,
            ModelDefinition.of(
                    Map.ofEntries(
                            Map.entry("label", "y"),
                            Map.entry("hidden", List.of(1024L, 384L, 256L)),
                            Map.entry("batch_size", 4096L),
                            Map.entry("precision", "int8"),
                            Map.entry("embed", List.of("customer", "lane")),
                            Map.entry("embedding_size", 32L)),
                    MODEL.definition().source(),
                    Optional.empty()),
            new Model.Inputs(
                    MODEL.inputs().encoding(),
                    64,
                    2,
                    500_000,
                    0,
                    new ExtraInputs(
                            List.of(
                                    new ExtraInputs.Keys(Optional.of("customer"), 25_000),
                                    new ExtraInputs.Keys(Optional.of("lane"), 50_000)),
                            List.of()),
                    0,
                    Optional.empty(),
                    0,
                    Optional.empty()));

    private static final Job JOB = jobOn(0);

    private final MemoryCluster cluster = new MemoryCluster();
    private final List<ClusterNode> nodes =
            IntStream.range(0, NODES).mapToObj(_ -> cluster.addNode()).toList();
    private final ClusterPlanner clusterPlanner =
            new ClusterPlanner(nodes.getFirst().membership(), cluster.catalog());
    private final NodeSpeeds speeds = new NodeSpeeds(nodes.getFirst());
    private final LayoutController layoutController = new LayoutController(nodes.getFirst(), clusterPlanner, JOB);
    private volatile double idleFlops = FLOPS;

    @BeforeEach
    void answerWhenMeasured() {
        nodes.forEach(node -> node.rpc()
                .handle(JobCalls.MEASURE, operands -> operands == OperandKind.FLOATS ? idleFlops : idleFlops / 2));
    }

    @Test
    void aNodeIsMeasuredWithTheOperandsOfTheJob() {
        String id = nodes.getLast().self().id();
        String atWork = nodes.getFirst().self().id();
        speeds.learn(Map.of(id, FLOPS / 10, atWork, FLOPS / 1.5));
        assertThat(speeds.of(0, OperandKind.INTEGERS)).containsEntry(id, FLOPS / 10);
        speeds.measureAgain(List.of(id), List.of(id), List.of(atWork));
        assertThat(speeds.of(0, OperandKind.INTEGERS)).containsEntry(id, FLOPS / 2);
    }

    @Test
    void aNodeAtHalfSpeedGetsAboutHalfTheShareWithinAnIteration() {
        Run run = new Run();
        run.iterate(3, 1);
        run.iterate(1, 2);
        Proposal better = run.propose(HOUR).orElseThrow();

        assertThat(better.assignment().workers()).isEqualTo(run.assignment.workers());
        assertThat(relativeShare(run.assignment)).isCloseTo(1, within(0.1));
        assertThat(relativeShare(better.assignment())).isCloseTo(0.5, within(0.12));
    }

    @Test
    void sharesThatSuitStayAsTheyAre() {
        Run run = new Run();
        run.iterate(3, 2);
        run.adopt(run.propose(HOUR).orElseThrow());
        run.iterate(3, 2);
        assertThat(run.propose(HOUR)).isEmpty();
    }

    @Test
    void sharesSettleWhereSpeedsAreMereNoise() {
        Run run = new Run();
        Random random = new Random(1);
        int shifts = 0;
        for (int review = 0; review < 40; review++) {
            List<Machine> seen = run.assignment.machines().stream()
                    .map(machine -> new Machine(FLOPS * random.nextDouble(0.9, 1.1), 1, machine.memoryBytes()))
                    .toList();
            Optional<Proposal> proposal =
                    run.balancer.propose(run.assignment, seen, Collections.nCopies(NODES, AMPLE_BYTES), HOUR, 0);
            proposal.ifPresent(run::adopt);
            shifts += proposal.isPresent() && review >= 20 ? 1 : 0;
        }

        assertThat(shifts).as("shifts in the last twenty reviews").isLessThan(7);
    }

    @Test
    void aNodeThatRecoversGetsItsShareBack() {
        Run run = new Run();
        run.iterate(3, 2);
        run.adopt(run.propose(HOUR).orElseThrow());
        run.iterate(5, 1);
        assertThat(relativeShare(run.propose(HOUR).orElseThrow().assignment())).isCloseTo(1, within(0.12));
    }

    @Test
    void aJobThatIsNearlyOverKeepsItsShares() {
        Run run = new Run();
        run.iterate(2, 2);
        assertThat(run.propose(0.5)).isEmpty();
    }

    @Test
    void nodesThatKeepToThePlanKeepTheirShares() {
        Run run = new Run();
        run.iterate(3, 1);
        assertThat(run.propose(HOUR)).isEmpty();
    }

    @Test
    void tilesMoveEvenWithoutRoomToSpare() {
        Run run = new Run();
        run.iterate(2, 2);
        long needed =
                run.propose(HOUR).orElseThrow().assignment().plan().estimate().maxMemoryBytes();

        assertThat(run.propose(HOUR, needed)).isPresent();
        assertThat(run.propose(HOUR, needed / 2)).isEmpty();
    }

    @Test
    void aJobThatHasRoomToMoveTilesDoesNotGiveItUp() {
        Run run = new Run();
        run.iterate(2, 3);
        long now = run.assignment.plan().estimate().maxMemoryBytes();
        long needed =
                run.propose(HOUR).orElseThrow().assignment().plan().estimate().maxMemoryBytes();
        long roomForNowOnly = Math.max(needed, now + now / 9);
        assertThat(roomForNowOnly).isLessThan(needed + needed / 11);

        assertThat(run.propose(HOUR, roomForNowOnly)
                        .filter(proposal ->
                                1.1 * proposal.assignment().plan().estimate().maxMemoryBytes() > roomForNowOnly))
                .isEmpty();
    }

    @Test
    void oneMoreNodeAmongManyIsTakenBackOnlyByALongJob() {
        IntStream.range(0, 34).forEach(_ -> offer(cluster.addNode(), AMPLE_BYTES));
        nodes.forEach(node -> offer(node, AMPLE_BYTES));
        List<NodeProcessId> all = clusterPlanner.workers();
        NodeAssignment present =
                clusterPlanner.assign(JOB, MODEL, all.subList(1, all.size()), List.of(), Map.of(), Optional.empty());

        assertThat(clusterPlanner.larger(JOB, MODEL, present, all, Map.of(), 60))
                .isEmpty();
        assertThat(clusterPlanner.larger(JOB, MODEL, present, all, Map.of(), HOUR))
                .isPresent();
    }

    @Test
    void aSpareTakesALostNodesSeatAndNoOtherTileMoves() {
        nodes.forEach(node -> offer(node, AMPLE_BYTES));
        Geometry geometry = ClusterPlanner.geometryOf(MODEL, NODES - 1);
        NodeAssignment before = clusterPlanner.assign(
                jobOn(NODES - 1), MODEL, clusterPlanner.workers(), List.of(), Map.of(), Optional.empty());
        Layout vacated = before.plan().layout().withMachines(List.of(4, 3, Reseating.VACANT, 1, 0));

        Plan after = new Reseating(MODEL.program(), geometry, before.machines().subList(0, NODES - 1), before.costs())
                .afterLoss(vacated, Optional::empty)
                .orElseThrow();

        assertThat(after.layout()).isEqualTo(vacated.withMachines(List.of(4, 3, 2, 1, 0)));
    }

    @ParameterizedTest
    @CsvSource({"12, 0", "12, 7", "25, 11", "100, 40"})
    void withoutASpareMostWeightsStayOnTheirNodes(int count, int lost) {
        Geometry geometry = ClusterPlanner.geometryOf(MODEL, count);
        List<Machine> machines = Collections.nCopies(count, new Machine(FLOPS, 1, AMPLE_BYTES));
        Layout before = Planner.plan(MODEL.program(), geometry, machines, LinkCosts.NETWORK)
                .layout()
                .withMachines(IntStream.range(0, count)
                        .mapToObj(place -> place == lost ? Reseating.VACANT : place > lost ? place - 1 : place)
                        .toList());
        Plan fresh = Planner.plan(MODEL.program(), geometry, machines.subList(1, count), LinkCosts.NETWORK);

        Plan after = new Reseating(MODEL.program(), geometry, machines.subList(1, count), LinkCosts.NETWORK)
                .afterLoss(before, () -> Optional.of(fresh))
                .orElseThrow();

        assertThat(shareThatStays(before, after.layout()))
                .isGreaterThan(0.4)
                .isGreaterThan(2 * shareThatStays(before, fresh.layout()));
        assertThat(after.seconds()).isLessThan(1.07 * fresh.seconds());
    }

    @Test
    void aBurstMakesNoLaggard() {
        Run run = new Run();
        run.iterate(3, 1);
        run.iterate(1, 4);
        assertThat(ClusterPlanner.withoutLaggards(
                        JOB, MODEL, run.assignment.workers(), run.observations.lastingSpeeds()))
                .hasSize(NODES);
    }

    @Test
    void goodNewsIsBelievedOnlyAsItLasts() {
        Run run = new Run();
        run.iterate(5, 1);
        run.iterate(1, 0.5);
        int machine = run.assignment.plan().layout().machines().get(SLOW);
        assertThat(run.observations.forecast().orElseThrow().get(machine).flops() / FLOPS)
                .isStrictlyBetween(1.0, 1.4);
        run.iterate(5, 0.5);
        assertThat(run.observations.forecast().orElseThrow().get(machine).flops() / FLOPS)
                .isCloseTo(2, within(0.1));
    }

    @Test
    void aLaggardIsLeftOutAndStaysOut() {
        Run run = new Run();
        NodeProcessId laggard = run.assignment.workers().get(SLOW);
        run.iterate(3, 5);
        speeds.learn(run.observations.lastingSpeeds());

        Run next = new Run();
        assertThat(next.assignment.workers()).hasSize(NODES - 1).doesNotContain(laggard);
        next.iterate(3, 1);
        speeds.learn(next.observations.lastingSpeeds());
        assertThat(assign(AMPLE_BYTES, speeds.of(0, OperandKind.FLOATS)).workers())
                .doesNotContain(laggard);
    }

    private static Model narrowModel(String geometry) {
        var options = Map.<String, Object>of(
                "label", "y", "hidden", Collections.nCopies(4, 1024L), "batch_size", 4096L, "geometry", geometry);
        return new Model(
                "m",
                "id",
                Instant.EPOCH,
                ModelDefinition.of(options, MODEL.definition().source(), Optional.empty()),
                new Model.Inputs(MODEL.inputs().encoding(), 2, 3, 5000, 0));
    }

    @Test
    void aShiftMakesNoBurstLastingInAnyReplica() {
        nodes.forEach(node -> offer(node, AMPLE_BYTES));
        List<NodeProcessId> all = clusterPlanner.workers().subList(0, 3);
        Run run =
                new Run(layoutController.assign(narrowModel("layout = data"), -1, all, List.of(), Optional.empty()), 0);
        assertThat(run.assignment.plan().layout().replicas()).isEqualTo(3);
        while (run.observations.forecast().isEmpty()) {
            run.iterate(1, 5);
        }
        run.observations.retiled(run.assignment);
        assertThat(run.observations.lastingSpeeds()).isEmpty();
    }

    @Test
    void aLaggardThatLosesAllItsTilesInAShiftIsStillLeftOutAndTakenBack() {
        Model model = narrowModel("block = 32, layout = pipeline");
        nodes.forEach(node -> offer(node, AMPLE_BYTES));
        List<NodeProcessId> all = clusterPlanner.workers().subList(0, 3);
        AttemptLayout first = layoutController.assign(model, -1, all, List.of(), Optional.empty());
        NodeProcessId laggard = first.assignment().workers().get(SLOW);
        Run run = new Run(first, SLOW);
        run.iterate(1, 25);
        assertThat(layoutController.review(first, HOUR, 0)).containsInstanceOf(LayoutController.Shift.class);
        run.assignment = first.assignment();
        assertThat(run.assignment.plan().layout().hasTiles(SLOW)).isFalse();

        run.iterate(60, 25);
        assertThat(layoutController.review(first, HOUR, 30_000)).containsInstanceOf(LayoutController.Reassign.class);
        AttemptLayout second = layoutController.assign(model, -1, all, List.of(), Optional.of(first));
        assertThat(second.assignment().workers()).hasSize(2).doesNotContain(laggard);
        assertThat(layoutController.reconsider(second, all, HOUR, 90_000)).isPresent();
    }

    @Test
    void reviewsGoOnWhenAShiftLeavesHalfOfTheNodesWithoutTiles() {
        nodes.forEach(node -> offer(node, AMPLE_BYTES));
        List<NodeProcessId> both = clusterPlanner.workers().subList(0, 2);
        AttemptLayout first = layoutController.assign(
                narrowModel("block = 32, layout = pipeline"), -1, both, List.of(), Optional.empty());
        Run run = new Run(first, 1);
        run.iterate(1, 40);
        assertThat(layoutController.review(first, HOUR, 0)).containsInstanceOf(LayoutController.Shift.class);
        run.assignment = first.assignment();
        assertThat(run.assignment.plan().layout().hasTiles(1)).isFalse();

        run.iterate(60, 40);
        assertThat(layoutController.review(first, HOUR, 30_000)).containsInstanceOf(LayoutController.Reassign.class);
    }

    @Test
    void aLaggardThatHasRecoveredIsTakenBack() {
        AttemptLayout first = sit(Optional.empty());
        NodeProcessId laggard = first.assignment().workers().get(SLOW);
        AttemptLayout second = evict(first, laggard, 0);

        idleFlops = FLOPS / 2;
        assertThat(layoutController.reconsider(second, clusterPlanner.workers(), HOUR, 60_000))
                .isEmpty();
        idleFlops = FLOPS;
        assertThat(takeIn(second, 120_000).workers()).contains(laggard);
    }

    @Test
    void aNodeThatWasSlowAsItLeftIsTakenBackOnceItHasRecovered() {
        assertThat(adviceOnceASlowSpareReads(FLOPS)).isPresent();
    }

    @Test
    void aSpareThatIsMeasuredFastEnoughToHelpIsTakenBack() {
        assertThat(adviceOnceASlowSpareReads(0.58 * FLOPS))
                .as("advice to take the spare in")
                .isPresent();
    }

    @Test
    void anAttemptThatStaysOnARecoveredNodeCanLeaveAnother() {
        nodes.forEach(node -> offer(node, AMPLE_BYTES));
        List<NodeProcessId> all = clusterPlanner.workers().subList(0, 3);
        AttemptLayout attempt = layoutController.assign(MODEL, -1, all, List.of(), Optional.empty());
        for (List<NodeProcessId> trusted : List.of(all.subList(0, 2), all.subList(1, 3))) {
            assertThat(layoutController.reconsider(attempt, trusted, HOUR, 0))
                    .contains(new LayoutController.Reassign("a node is sick, or is to be away", true));
            attempt.dropSuccessor();
            assertThat(attempt.considered()).containsExactlyInAnyOrderElementsOf(all);
        }
    }

    private Optional<LayoutController.Advice> adviceOnceASlowSpareReads(double flops) {
        nodes.forEach(node -> offer(node, AMPLE_BYTES));
        List<NodeProcessId> all = clusterPlanner.workers().subList(0, 3);
        AttemptLayout first = layoutController.assign(SMALL_MODEL, -1, all, List.of(), Optional.empty());
        NodeProcessId slow = first.assignment().workers().get(SLOW);
        new Run(first, SLOW).iterate(200, 3.1);
        assertThat(layoutController.review(first, HOUR, 0).filter(LayoutController.Reassign.class::isInstance))
                .isEmpty();
        List<NodeProcessId> others =
                all.stream().filter(node -> !node.equals(slow)).toList();
        AttemptLayout second = layoutController.assign(SMALL_MODEL, -1, others, List.of(), Optional.of(first));

        // With integers the nodes read half of this.
        idleFlops = 2 * FLOPS / 3;
        assertThat(layoutController.reconsider(second, all, HOUR, 60_000)).isEmpty();
        idleFlops = 2 * flops;
        return layoutController.reconsider(second, all, HOUR, 120_000);
    }

    @Test
    void sparesThatOutnumberTheNodesAtWorkAreNotHeldToTheirOwnOldSpeed() {
        List<String> ids = nodes.stream().map(node -> node.self().id()).toList();
        speeds.learn(Map.of(ids.get(0), FLOPS, ids.get(1), FLOPS / 5, ids.get(2), FLOPS / 5));

        speeds.measureAgain(ids.subList(1, NODES), ids.subList(1, NODES), ids.subList(0, 1));

        assertThat(speeds.of(0, OperandKind.FLOATS).values()).hasSize(NODES).containsOnly(FLOPS);
    }

    @Test
    void aSpareLooksNoFasterThanItsEqualsOnceTheyShareTheirCoresWithQueries() {
        List<String> ids = nodes.stream().map(node -> node.self().id()).toList();
        speeds.learn(Map.of(ids.get(0), FLOPS, ids.get(1), FLOPS, ids.get(2), FLOPS, ids.get(3), FLOPS / 5));

        speeds.learnAtWork(Map.of(ids.get(0), FLOPS / 2, ids.get(1), FLOPS / 2));

        assertThat(speeds.of(0, OperandKind.FLOATS))
                .containsEntry(ids.get(2), FLOPS / 2)
                .containsEntry(ids.get(3), FLOPS / 10);
    }

    @Test
    void aJobInRaggedGridsGoesOverToFewerNodesWhoseGridsLineUp() {
        IntStream.range(0, 38).forEach(_ -> offer(cluster.addNode(), AMPLE_BYTES));
        nodes.forEach(node -> offer(node, AMPLE_BYTES));
        cluster.catalog()
                .commit(Transaction.on(cluster.catalog().latest())
                        .put("costs", LinkCosts.NETWORK)
                        .build());
        var options = Map.<String, Object>of(
                "label",
                "y",
                "hidden",
                Collections.nCopies(5, 12_234L),
                "batch_size",
                8192L,
                "optimizer",
                "sgd",
                "precision",
                "int8");
        var model = new Model(
                "m",
                "id",
                Instant.EPOCH,
                ModelDefinition.of(options, MODEL.definition().source(), Optional.empty()),
                new Model.Inputs(MODEL.inputs().encoding(), 256, 16, 10, 0));
        List<NodeProcessId> all = clusterPlanner.workers();
        Map<String, Double> uneven =
                all.stream().collect(toMap(NodeProcessId::id, node -> FLOPS / (1 + all.indexOf(node) % 2)));
        NodeAssignment ragged =
                clusterPlanner.assign(JOB, model, all.subList(1, all.size()), List.of(), uneven, Optional.empty());
        assertThat(ragged.workers()).hasSize(43);

        NodeAssignment next =
                clusterPlanner.larger(JOB, model, ragged, all, Map.of(), HOUR).orElseThrow();

        assertThat(next.plan().layout().linedUp()).isTrue();
        assertThat(next.workers()).hasSize(42);
        assertThat(clusterPlanner.enlarged(JOB, model, ragged, next, Map.of()))
                .as("no node can leave an attempt")
                .isEmpty();
    }

    @Test
    void theSpeedOfAFormerMemberIsForgotten() {
        String member = nodes.getFirst().self().id();

        speeds.learn(Map.of(member, FLOPS, "replaced", FLOPS / 5));

        assertThat(speeds.of(0, OperandKind.FLOATS)).containsOnlyKeys(member);
    }

    @Test
    void aNodeThatLagsOnlyAtWorkWaitsLongerEachTime() {
        idleFlops = FLOPS;
        AttemptLayout attemptLayout = sit(Optional.empty());
        NodeProcessId laggard = attemptLayout.assignment().workers().get(SLOW);
        long now = 0;
        for (long wait : List.of(30_000L, 120_000L, 480_000L)) {
            attemptLayout = evict(attemptLayout, laggard, now);
            now += wait;
            assertThat(layoutController.reconsider(attemptLayout, clusterPlanner.workers(), HOUR, now - 1))
                    .isEmpty();
            assertThat(takeIn(attemptLayout, now).workers()).contains(laggard);
            attemptLayout = sit(Optional.of(attemptLayout));
        }
    }

    @Test
    void aLaggardThatCannotBeSparedDoesNotUseUpTheEvictions() {
        AttemptLayout attemptLayout = sit(Optional.empty());
        new Run(attemptLayout, SLOW).iterate(3, 5);
        nodes.forEach(node -> offer(node, 1 << 20));
        for (long now = 0; now < 60_000; now += 6_000) {
            assertThat(layoutController.review(attemptLayout, HOUR, now)).isEmpty();
        }
        nodes.forEach(node -> offer(node, AMPLE_BYTES));
        assertThat(layoutController.review(attemptLayout, HOUR, 180_000))
                .containsInstanceOf(LayoutController.Reassign.class);
    }

    @Test
    void aJobThatIsNearlyOverKeepsItsLaggard() {
        AttemptLayout attemptLayout = sit(Optional.empty());
        new Run(attemptLayout, SLOW).iterate(3, 5);
        assertThat(layoutController.review(attemptLayout, 15, 0).filter(LayoutController.Reassign.class::isInstance))
                .isEmpty();
    }

    @Test
    void aNodeThatJoinsWhileAnAttemptEndsHasASeatInTheNext() {
        AttemptLayout first = sit(Optional.empty());
        new Run(first, SLOW).iterate(3, 5);
        assertThat(layoutController.review(first, HOUR, 0)).containsInstanceOf(LayoutController.Reassign.class);
        ClusterNode newcomer = cluster.addNode();
        offer(newcomer, AMPLE_BYTES);
        assertThat(sit(Optional.of(first)).assignment().workers())
                .extracting(NodeProcessId::id)
                .contains(newcomer.self().id());
    }

    @Test
    void aLaggardIsSeatedIfTheModelNeedsItsMemory() {
        long bytes = 2 * assign(AMPLE_BYTES, Map.of()).stateBytes();
        Map<String, Double> shown = clusterPlanner.workers().stream().collect(toMap(NodeProcessId::id, _ -> FLOPS));
        NodeProcessId laggard = clusterPlanner.workers().get(SLOW);
        shown.put(laggard.id(), FLOPS / 5);
        assertThat(assign(bytes, shown).workers()).doesNotContain(laggard);

        // Memory shrinks until the others cannot hold the model. Were the laggard never used, this would throw.
        while (!assign(bytes, shown).workers().contains(laggard)) {
            bytes -= bytes / 20;
        }
        assertThat(assign(bytes, shown).workers()).hasSize(NODES);
    }

    @Test
    void aLaggardIsSeatedIfItIsNeededToMakeUpTheNodesAskedFor() {
        Run run = new Run();
        NodeProcessId laggard = run.assignment.workers().get(SLOW);
        run.iterate(3, 5);
        speeds.learn(run.observations.lastingSpeeds());

        assertThat(clusterPlanner
                        .assign(
                                jobOn(NODES),
                                MODEL,
                                clusterPlanner.workers(),
                                List.of(),
                                speeds.of(0, OperandKind.FLOATS),
                                Optional.empty())
                        .workers())
                .hasSize(NODES);
        assertThat(clusterPlanner
                        .assign(
                                jobOn(NODES - 1),
                                MODEL,
                                clusterPlanner.workers(),
                                List.of(),
                                speeds.of(0, OperandKind.FLOATS),
                                Optional.empty())
                        .workers())
                .hasSize(NODES - 1)
                .doesNotContain(laggard);
    }

    /** @param nodes 0 for as many as help */
    private static Job jobOn(int nodes) {
        var terms = new Job.Terms(
                "m",
                "id",
                4096,
                -1,
                OptionalLong.of(1000),
                Optional.empty(),
                0,
                nodes,
                false,
                "test",
                "",
                "q",
                Instant.EPOCH);
        return new Job(
                1,
                terms,
                1,
                false,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
    }

    private AttemptLayout sit(Optional<AttemptLayout> previous) {
        nodes.forEach(node -> offer(node, AMPLE_BYTES));
        return layoutController.assign(MODEL, -1, clusterPlanner.workers(), List.of(), previous);
    }

    /** Takes in the nodes that are left out, which must need no new attempt. */
    private NodeAssignment takeIn(AttemptLayout attemptLayout, long now) {
        List<NodeProcessId> before = attemptLayout.assignment().workers();
        var advice = layoutController.reconsider(attemptLayout, clusterPlanner.workers(), HOUR, now);
        attemptLayout.admit(((LayoutController.Enlarge) advice.orElseThrow()).assignment());
        assertThat(layoutController.review(attemptLayout, HOUR, now)).containsInstanceOf(LayoutController.Shift.class);
        assertThat(attemptLayout.assignment().workers().subList(0, before.size()))
                .isEqualTo(before);
        return attemptLayout.assignment();
    }

    private static double shareThatStays(Layout before, Layout after) {
        double all = 0;
        double staying = 0;
        for (int home = 0; home < before.homes().size(); home++) {
            for (Tile old : before.homes().get(home).tiles()) {
                all += (double) old.rect().elements();
                staying += after.homes().get(home).tiles().stream()
                        .filter(tile -> tile.rect().overlaps(old.rect())
                                && after.machines()
                                        .get(tile.node())
                                        .equals(before.machines().get(old.node())))
                        .mapToDouble(tile ->
                                (double) tile.rect().intersect(old.rect()).elements())
                        .sum();
            }
        }
        return staying / all;
    }

    private AttemptLayout evict(AttemptLayout attemptLayout, NodeProcessId laggard, long now) {
        new Run(attemptLayout, attemptLayout.assignment().workers().indexOf(laggard)).iterate(3, 5);
        assertThat(layoutController.review(attemptLayout, HOUR, now))
                .containsInstanceOf(LayoutController.Reassign.class);
        AttemptLayout next = sit(Optional.of(attemptLayout));
        assertThat(next.assignment().workers()).hasSize(NODES - 1).doesNotContain(laggard);
        return next;
    }

    private NodeAssignment assign(long memoryBytes, Map<String, Double> shown) {
        nodes.forEach(node -> offer(node, memoryBytes));
        return clusterPlanner.assign(JOB, MODEL, clusterPlanner.workers(), List.of(), shown, Optional.empty());
    }

    private static void offer(ClusterNode node, long memoryBytes) {
        node.membership().publish(Capacity.NAME, () -> new Capacity(FLOPS, 1, memoryBytes, Map.of()));
    }

    /** The slow node's arithmetic, as a multiple of the others' mean. */
    private static double relativeShare(NodeAssignment assignment) {
        double[] flops = assignment.plan().estimate().nodes().stream()
                .mapToDouble(NodeLoad::flops)
                .toArray();
        double others = IntStream.range(0, NODES)
                .filter(place -> place != SLOW)
                .mapToDouble(place -> flops[place])
                .average()
                .orElseThrow();
        return flops[SLOW] / others;
    }

    /** An attempt in which every node takes just the time that was planned, but for the slow one. */
    private final class Run {
        private static final int REPORTS_PER_ITERATION = 5;

        private final Balancer balancer = new Balancer(MODEL.program(), ClusterPlanner.geometryOf(MODEL, 0));
        private final SpeedObservations observations;
        private final int slow;
        private final List<WorkCounters> totals;
        private NodeAssignment assignment;

        Run() {
            this(new SpeedObservations(assign(AMPLE_BYTES, speeds.of(0, OperandKind.FLOATS))), SLOW);
        }

        Run(AttemptLayout attemptLayout, int slow) {
            this(attemptLayout.observations, slow);
        }

        private Run(SpeedObservations observations, int slow) {
            this.observations = observations;
            this.slow = slow;
            this.assignment = observations.assignment();
            this.totals =
                    new ArrayList<>(Collections.nCopies(assignment.workers().size(), WorkCounters.NONE));
        }

        void iterate(int iterations, double slowdown) {
            List<NodeLoad> loads = assignment.plan().estimate().nodes();
            double[] needed = IntStream.range(0, loads.size())
                    .mapToDouble(place -> loads.get(place).busySeconds()
                            * assignment.machine(place).flops()
                            / FLOPS
                            * (place == slow ? slowdown : 1))
                    .toArray();
            double seconds = Arrays.stream(needed).max().orElseThrow();
            for (int report = 0; report < iterations * REPORTS_PER_ITERATION; report++) {
                for (int place = 0; place < loads.size(); place++) {
                    NodeLoad load = loads.get(place);
                    // Links that work while a node waits do not count towards its busy time.
                    double links = needed[place] == 0 ? 0 : needed[place] * load.networkSeconds() / load.busySeconds();
                    double busy = (needed[place] - links) / (1 - links / seconds);
                    WorkCounters before = totals.get(place);
                    totals.set(
                            place,
                            new WorkCounters(
                                    before.elapsedSeconds() + seconds / REPORTS_PER_ITERATION,
                                    before.busySeconds() + busy / REPORTS_PER_ITERATION,
                                    before.flops() + load.flops() / REPORTS_PER_ITERATION,
                                    before.bytesMoved() + load.bytesMoved() / REPORTS_PER_ITERATION));
                    observations.add(assignment.workers().get(place).id(), Optional.empty(), totals.get(place));
                }
            }
        }

        Optional<Proposal> propose(double secondsLeft) {
            return propose(secondsLeft, AMPLE_BYTES);
        }

        Optional<Proposal> propose(double secondsLeft, long bytesFree) {
            return balancer.propose(
                    assignment,
                    observations.forecast().orElseThrow(),
                    Collections.nCopies(totals.size(), bytesFree),
                    secondsLeft,
                    0);
        }

        void adopt(Proposal proposal) {
            assignment = proposal.assignment();
            observations.retiled(assignment);
        }
    }
}

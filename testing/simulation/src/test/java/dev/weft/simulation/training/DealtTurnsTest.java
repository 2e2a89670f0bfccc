package dev.weft.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.simulation.machine.Seeds;
import dev.weft.simulation.time.InSimulatedTime;
import dev.weft.simulation.training.world.Dealing;
import dev.weft.simulation.training.world.Plant;
import dev.weft.simulation.training.world.Server;
import dev.weft.simulation.training.world.Taps;
import dev.weft.simulation.training.world.World;
import dev.weft.training.job.records.TrainRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Turns go from the real driver to the real agents, while nodes join and are lost, in grants that come late, twice or never. */
@InSimulatedTime(standIns = {Taps.class, Plant.class, Dealing.class})
final class DealtTurnsTest {
    private static final int GATEWAYS = 3;
    private static final int NODES = 5;
    private static final Duration WAIT_MAX = Duration.ofMinutes(3);

    @Test
    void allNodesBeginEachIterationWithTheSameTurns() {
        Map<String, Long> totals = Seeds.run(Seeds.count(8), seed -> run(seed, false));
        if (!Seeds.REPLAYING) {
            assertThat(totals).containsKeys("dealt iteration of a newcomer", "repeated deal");
        }
    }

    @Test
    void catchesANodeThatIgnoresADeal() {
        assertThatThrownBy(() -> run(Seeds.FIRST, true)).hasMessageContaining("disagree on the turns");
    }

    private static Map<String, Integer> run(long seed, boolean ignoresDeals) {
        var world = new World(seed);
        world.ignoresDeals = ignoresDeals;
        world.verbose = Seeds.REPLAYING;
        world.scheduler.preemption = world.any(List.of(0.0, 0.002, 0.02));
        world.run(() -> script(world));
        return world.counts;
    }

    private static void script(World world) {
        for (int index = 0; index < NODES; index++) {
            world.add("machine-" + index, index < GATEWAYS, true).start();
        }
        world.check(world.within(WAIT_MAX, () -> world.servers.stream().allMatch(Server::isReady)), "No cluster forms");
        List<Server> workers = world.servers.subList(GATEWAYS, NODES);
        workers.forEach(Server::kill);
        world.scheduler.pass(Duration.ofSeconds(10));
        Server gateway = world.servers.getFirst();
        world.scheduler.spawn(gateway.boot.life, () -> train(new Statements(world, gateway.boot)));
        awaitDeals(world);
        for (Server worker : workers) {
            worker.start();
            awaitDeals(world);
        }
        world.network.mischief = world.any(List.of(0.01, 0.05));
        world.scheduler.pass(Duration.ofSeconds(30));
        world.any(workers).kill();
        world.network.mischief = 0;
        awaitDeals(world);
    }

    private static void train(Statements statements) {
        statements.rewriteSource();
        statements.createOrReplace(
                Map.of(
                        "label", "y",
                        "hidden", List.of(8L, 8L),
                        "optimizer", "sgd",
                        "batch_size", 16L,
                        "geometry", "block = 2, layout = pipeline"),
                4,
                2);
        statements.train(new TrainRequest.Iterations(100_000), 10, NODES);
    }

    private static void awaitDeals(World world) {
        int enough = world.counts.getOrDefault("dealt iteration", 0) + 40;
        world.check(
                world.within(WAIT_MAX, () -> world.counts.getOrDefault("dealt iteration", 0) >= enough),
                "No more turns are dealt");
    }
}

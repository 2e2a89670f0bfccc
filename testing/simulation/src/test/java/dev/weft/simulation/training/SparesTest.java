package dev.weft.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.simulation.time.InSimulatedTime;
import dev.weft.simulation.training.world.Plant;
import dev.weft.simulation.training.world.Server;
import dev.weft.simulation.training.world.Taps;
import dev.weft.simulation.training.world.World;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.records.TrainRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

@InSimulatedTime(standIns = {Taps.class, Plant.class})
final class SparesTest {
    private static final int WORKERS = 5;

    @Test
    void aLongJobPreparesItsSparesUnlessMostNodesAreLeftOver() {
        assertThat(preparedBeside(3)).isEqualTo(2);
        assertThat(preparedBeside(2)).isZero();
    }

    private static long preparedBeside(int nodes) {
        var world = new World(1);
        world.iterationTime = Duration.ofSeconds(1);
        world.run(() -> {
            for (int index = 0; index <= WORKERS; index++) {
                world.add("machine-" + index, index == 0, index > 0).start();
            }
            world.check(
                    world.within(
                            Duration.ofMinutes(1), () -> world.servers.stream().allMatch(Server::isReady)),
                    "No cluster forms");
            Server gateway = world.servers.getFirst();
            world.scheduler.spawn(gateway.boot.life, () -> train(new Statements(world, gateway.boot), nodes));
            world.scheduler.pass(Duration.ofMinutes(1));
        });
        return world.servers.stream()
                .filter(server -> !server.gateway)
                .filter(server -> server.traffic.bytesByEndpoint.containsKey(JobCalls.PREPARE.name()))
                .count();
    }

    private static void train(Statements statements, int nodes) {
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
        statements.train(new TrainRequest.Iterations(100_000), 10, nodes);
    }
}

package dev.weft.cluster.raft;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * When docs/cluster.md promises that the catalog goes on: the nodes that it names are up, have sound disks, and reach each other. This
 * counts nodes, and uses none of the product's rules. Each exception is proved in journal/serving-with-the-nodes-that-are-up.md.
 */
final class Manual {
    private final ModelWorld world;
    private final Set<ModelNode> lastServing;

    /** @param lastServing the nodes with which the catalog last ran for a while */
    Manual(ModelWorld world, Set<ModelNode> lastServing) {
        this.world = world;
        this.lastServing = lastServing;
    }

    boolean promisesService() {
        return Sets.powerSet(Set.copyOf(world.gateways)).stream()
                .filter(some -> some.size() > world.gateways.size() / 2)
                .filter(some -> some.stream().allMatch(one -> some.stream().allMatch(one::reaches)))
                .anyMatch(some -> witnesses(some).allMatch(seated -> suffice(some, seated)));
    }

    /** While the witnesses change, both the old ones and the new are needed. A fault that comes just then finds them so. */
    private Stream<List<ModelWorker>> witnesses(Set<ModelGateway> gateways) {
        ModelGateway newest = Collections.max(
                world.gateways.stream()
                        .filter(one -> gateways.stream().anyMatch(other -> other.reaches(one)))
                        .toList(),
                comparing((ModelGateway one) -> one.memory.log.last()).thenComparingLong(one -> one.memory.commit));
        return newest.panelsInLog().stream()
                .map(panel -> panel.seats().stream().map(world::worker).toList());
    }

    private boolean suffice(Set<ModelGateway> gateways, List<ModelWorker> seated) {
        Set<ModelWorker> witnesses = seated.stream()
                .filter(worker -> !worker.diskFails && gateways.stream().allMatch(one -> one.reaches(worker)))
                .collect(toSet());
        Set<ModelGateway> running = Sets.filter(gateways, Manual::hasKeptRunning);
        if (!areEnough(gateways.size(), witnesses.size(), seated.size())) {
            return false;
        }
        if (gateways.size() == world.gateways.size()) {
            // "They go on once all are up, with most witnesses. That is both of two."
            return running.size() > gateways.size() / 2 || seated.size() != 2 || witnesses.size() == 2;
        }
        if (running.size() < gateways.size()) {
            // "Restart gateways one at a time", and "Nothing, if there are workers".
            if (world.gateways.stream()
                            .filter(one -> one.up && !hasKeptRunning(one))
                            .count()
                    > 1) {
                return false;
            }
            // The first exception: a witness that has restarted too may be on an old disk.
            if (running.size() <= world.gateways.size() / 2) {
                witnesses.removeIf(worker -> !worker.current);
                if (witnesses.isEmpty() || !areEnough(gateways.size(), witnesses.size(), seated.size())) {
                    return false;
                }
            }
        }
        // The second: three gateways beside one witness cannot always go on if two more nodes have gone at once.
        return witnesses.size() > 1
                || seated.isEmpty()
                || world.gateways.size() == 5
                || Sets.difference(lastServing, Sets.union(running, witnesses)).size() <= 1;
    }

    private static boolean hasKeptRunning(ModelGateway gateway) {
        return gateway.memory.caughtUp() && !gateway.memory.gate.isUnvouched();
    }

    /** "More than half of its witnesses, or one of two. Five gateways need four of six with one worker, and five of seven with two." */
    private boolean areEnough(int gateways, int witnesses, int seats) {
        if (seats > 2) {
            return witnesses > seats / 2;
        }
        return witnesses >= seats - 1 && (world.gateways.size() < 5 || gateways + witnesses >= 3 + seats);
    }
}

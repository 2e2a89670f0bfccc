package dev.weft.cluster.raft;

import static java.util.Comparator.comparingInt;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogTail;
import dev.weft.cluster.raft.rejoin.Survivors;
import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Does what {@code weft recover} does, and what it tells an operator to do. The referee lets it lose only what no running gateway has. */
final class ModelOperator {
    private static final int ATTEMPTS = 3;

    private final ModelWorld world;

    ModelOperator(ModelWorld world) {
        this.world = world;
    }

    void recoverUntil(BooleanSupplier serves) {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            recover();
            if (serves.getAsBoolean()) {
                return;
            }
        }
        throw new AssertionError("The catalog does not serve after a recovery: "
                + world.gateways.stream().map(ModelGateway::describe).toList());
    }

    void recover() {
        List<ModelGateway> running =
                world.gateways.stream().filter(ModelNode::runs).toList();
        ModelGateway best = running.stream()
                .max(comparingInt(this::confirmedAt).thenComparing(one -> one.memory.log.last()))
                .orElseThrow();
        world.confirmed.subList(confirmedAt(best), world.confirmed.size()).clear();
        Survivors survivors;
        try {
            survivors = survivorsAmong(running);
        } catch (ClusterException _) {
            world.note(best, "needs the operator's choice of a branch");
            running.stream()
                    .filter(other -> haveParted(best, other))
                    .forEach(other -> other.memory = new ModelMemory());
            running.forEach(gateway -> gateway.memory = gateway.memory.boot());
            return;
        }
        for (ModelGateway gateway : running) {
            survivors
                    .rejoinsWith(gateway.memory.log, gateway.memory.commit, gateway.memory.caughtUp())
                    .ifPresent(gateway::stopAsForgetful);
            if (gateway.memory.caughtUp()) {
                gateway.heardOfTerm(Lineage.after(gateway.memory.knownTerm(), Instant.EPOCH));
            } else {
                gateway.memory.mayBeForced = true;
            }
        }
        world.note(best, "recovered");
    }

    private Survivors survivorsAmong(List<ModelGateway> running) {
        return Survivors.of(running.stream().map(this::accountOf).toList());
    }

    private Survivors.Account accountOf(ModelGateway gateway) {
        ModelMemory memory = gateway.memory;
        EntryId confirmed = memory.log.entryAt(memory.commit).orElse(EntryId.NONE);
        LogTail tail = gateway.plants(Plant.RECOVERY_KEEPS_ONLY_KNOWN_COMMITS)
                ? new LogTail(List.of(confirmed))
                : LogTail.of(
                        memory.log,
                        memory.commit,
                        gateway.others().stream()
                                .map(other -> other.memory.commit)
                                .toList());
        return new Survivors.Account(gateway.address, List.of(), List.of(), confirmed, tail, true, false);
    }

    private static boolean haveParted(ModelGateway one, ModelGateway other) {
        return one.memory.log.wouldReplace(other.memory.log.lastEntry())
                || other.memory.log.wouldReplace(one.memory.log.lastEntry());
    }

    private int confirmedAt(ModelGateway gateway) {
        return (int) world.confirmed.stream()
                .takeWhile(entry -> gateway.memory.log.holds(entry.id()))
                .count();
    }
}

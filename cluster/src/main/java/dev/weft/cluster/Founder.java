package dev.weft.cluster;

import dev.weft.cluster.Founding.Standing;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.cluster.rpc.Secret;
import dev.weft.cluster.rpc.SocketRpc;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The operator's side of {@code weft found}. It only lets empty gateways elect a leader, and the first commit names the
 * cluster, so any number of these may run at once or be cut short, and one cluster results.
 */
public final class Founder implements AutoCloseable {
    /** In this time every running worker speaks to the gateways, even if it has just begun a call that will time out. */
    public static final Duration HEARING = Duration.ofSeconds(3);

    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration PAUSE = Duration.ofMillis(100);

    /** A node has a cluster already. */
    public static final class AlreadyFounded extends ClusterException {
        AlreadyFounded(Address node, String clusterId) {
            super("Nothing was founded, because the node at %s belongs to cluster %s already"
                    .formatted(node, clusterId));
        }
    }

    private record Roll(Map<Address, Standing> answers, Map<Address, RpcException> failures) {}

    private final SocketRpc rpc;
    private final Duration patience;
    private final Consumer<String> onWait;

    /**
     * @param patience for the gateways to answer, and then again for them to agree
     * @param onWait is told again and again what the founding waits for, and may throw to end it
     */
    public Founder(Secret secret, boolean encrypt, Duration patience, Consumer<String> onWait) {
        this.rpc = new SocketRpc(new Handshake(secret, "operator", encrypt), Address::rpcPort);
        this.patience = patience;
        this.onWait = onWait;
    }

    /**
     * Founds a cluster, and returns its id.
     *
     * @param named nodes of the new cluster, of which one is enough, since each names all the gateways
     * @param hearing {@link #HEARING}, unless no worker of an earlier cluster can know the secret
     */
    public String found(List<Address> named, Duration hearing) throws InterruptedException {
        List<Address> gateways = awaitEmptyGateways(named);
        if (hearing.isPositive()) {
            Thread.sleep(hearing);
            gateways = awaitEmptyGateways(named);
        }
        order(gateways);
        return awaitName(gateways);
    }

    /** All must answer, since an absent one may be the one that has kept its folder. */
    private List<Address> awaitEmptyGateways(List<Address> named) throws InterruptedException {
        Set<Address> asked = new LinkedHashSet<>(named);
        Deadline deadline = Deadline.after(patience);
        while (true) {
            Roll roll = ask(asked);
            refuseUnlessNew(roll);
            if (asked.addAll(gatewaysIn(roll))) {
                continue;
            }
            if (roll.failures.isEmpty()) {
                return gatewaysIn(roll);
            }
            String silence = roll.failures.values().iterator().next().getMessage();
            if (deadline.passed()) {
                throw refusal("all gateways must be running. " + silence);
            }
            pause("all gateways to answer. " + silence);
        }
    }

    private static List<Address> gatewaysIn(Roll roll) {
        return roll.answers.values().stream()
                .findFirst()
                .map(Standing::gateways)
                .orElse(List.of());
    }

    private static void refuseUnlessNew(Roll roll) {
        roll.answers.forEach((node, standing) -> {
            if (!standing.clusterId().isEmpty()) {
                throw new AlreadyFounded(node, standing.clusterId());
            }
        });
        roll.failures.forEach((node, failure) -> {
            if (failure.getCause() instanceof Handshake.Refused refused) {
                throw refusal("the node at %s turns this command away: %s".formatted(node, refused.getMessage()));
            }
        });
        List<Address> gateways = gatewaysIn(roll);
        for (Standing standing : roll.answers.values()) {
            if (standing.objection().isPresent()) {
                throw refusal(standing.objection().get());
            }
            if (!Set.copyOf(standing.gateways()).equals(Set.copyOf(gateways))) {
                throw refusal("the nodes were started with different lists of gateways, %s and %s"
                        .formatted(gateways, standing.gateways()));
            }
        }
    }

    private static ClusterException refusal(String reason) {
        return new ClusterException("Nothing was founded, because " + reason);
    }

    private void order(List<Address> gateways) {
        for (Address gateway : gateways) {
            try {
                rpc.call(Peer.at(gateway), Founding.FOUND, null, TIMEOUT);
            } catch (RpcException e) {
                // Those that were told may have founded the cluster meanwhile, whose workers then speak to the rest.
                if (nameAmong(gateways).isEmpty()) {
                    throw new ClusterException(
                            "The founding was cut short, and can be repeated. The gateway at %s did not take the order: %s"
                                    .formatted(gateway, e.getMessage()),
                            e);
                }
            }
        }
    }

    private String awaitName(List<Address> gateways) throws InterruptedException {
        Deadline deadline = Deadline.after(patience);
        while (true) {
            Optional<String> name = nameAmong(gateways);
            if (name.isPresent()) {
                return name.get();
            }
            if (deadline.passed()) {
                throw new ClusterException(
                        "The gateways were told to found a cluster, but have not yet; their logs say why. If they are restarted first, repeat this command");
            }
            pause("the gateways to elect a leader");
        }
    }

    private Optional<String> nameAmong(List<Address> gateways) {
        return ask(gateways).answers.values().stream()
                .map(Standing::clusterId)
                .filter(id -> !id.isEmpty())
                .findFirst();
    }

    private Roll ask(Collection<Address> nodes) {
        Map<Address, RpcException> failures = new ConcurrentHashMap<>();
        Function<Address, Standing> call = node -> {
            try {
                return rpc.call(Peer.at(node), Founding.ASK, null, TIMEOUT);
            } catch (RpcException e) {
                failures.put(node, e);
                throw e;
            }
        };
        return new Roll(FanOut.ask(nodes, Function.identity(), call, Thread::startVirtualThread), failures);
    }

    private void pause(String waitsFor) throws InterruptedException {
        onWait.accept(waitsFor);
        Thread.sleep(PAUSE);
    }

    @Override
    public void close() {
        rpc.close();
    }
}

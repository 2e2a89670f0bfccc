package dev.weft.cluster;

import static dev.weft.cluster.raft.RaftCatalog.CLUSTER_KEY;

import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.Registration;
import dev.weft.cluster.base.WaitLogger;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Lineage;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.MembershipRules;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Handshake;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.cluster.rpc.Unreachable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Makes a starting node a member. It waits for the gateways for as long as it takes, unless most of them refuse this
 * node.
 */
final class ClusterJoiner {
    private static final Endpoint<Void, String> CLUSTER_ID = new Endpoint<>("cluster.id", Void.class, String.class);
    private static final Endpoint<Void, String> BOOT_ID = new Endpoint<>("cluster.boot", Void.class, String.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration REJOIN_PERIOD = Duration.ofSeconds(1);

    private final Identity identity;
    private final String bootId;
    private final Member self;
    private final List<Address> gateways;
    private final JoinCondition condition;
    private final Rpc rpc;

    ClusterJoiner(Identity identity, String bootId, Member self, NodeSettings settings, Rpc rpc) {
        this.identity = identity;
        this.bootId = bootId;
        this.self = self;
        this.gateways = settings.gateways();
        this.condition = settings.joinCondition();
        this.rpc = rpc;
        rpc.handle(CLUSTER_ID, _ -> identity.clusterId());
        rpc.handle(BOOT_ID, _ -> bootId);
    }

    /** @param prepare runs before each attempt */
    void join(Catalog catalog, Runnable prepare) {
        WaitLogger waitLogger = new WaitLogger();
        while (true) {
            checkWelcome();
            try {
                prepare.run();
                attempt(catalog);
                return;
            } catch (CatalogUnavailable | RpcException e) {
                waitLogger.waiting("Waiting for the gateways %s. %s"
                        .formatted(
                                gateways, (e.getCause() instanceof ClusterException cause ? cause : e).getMessage()));
            }
            try {
                Thread.sleep(100);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new ClusterException("Interrupted while waiting for the gateways", e);
            }
        }
    }

    private void attempt(Catalog catalog) {
        if (self.gateway()) {
            catalog.update(this::found);
        }
        identity.bindTo(
                catalog.snapshot(CLUSTER_KEY).get(CLUSTER_KEY, String.class).orElseThrow());
        condition.require(catalog, self);
        Snapshot snapshot;
        Transaction joining;
        do {
            snapshot = catalog.snapshot(Member.key(self.id()), MembershipRules.addressKey(self.address()));
            Member.in(snapshot, self.id())
                    .filter(known -> !known.address().equals(self.address()))
                    .ifPresent(this::checkGone);
            Member.in(snapshot, self.id()).ifPresent(this::checkKeepsVote);
            joining = MembershipRules.join(snapshot, self);
        } while (!joining.writesNothing() && !catalog.commit(joining).committed());
        catalog.follow(Member.PREFIX);
    }

    /** A gateway that came back as a worker would leave its vote with an address at which there is no node to drain. */
    private void checkKeepsVote(Member known) {
        if (known.gateway() && !self.gateway()) {
            throw new ClusterException(
                    "This directory is that of the gateway %s, but this node, at %s, is not among the gateways %s. Start it at its old address, or first run 'weft drain' on that"
                            .formatted(known.address(), self.address(), gateways));
        }
    }

    /**
     * Joins again after each recovery, which may have given up this node's joining. A node that has seen itself removed
     * stays out.
     */
    Registration rejoinAfterRecoveries(Catalog catalog) {
        AtomicReference<Snapshot> seen = new AtomicReference<>(catalog.latest());
        WaitLogger waitLogger = new WaitLogger();
        return BackgroundLoop.start("rejoin", () -> REJOIN_PERIOD, () -> {
            Snapshot latest = catalog.latest();
            try {
                if (Lineage.startOf(latest.revision()) > seen.get().revision()
                        && Member.in(seen.get(), self.id()).isPresent()) {
                    attempt(catalog);
                    latest = catalog.snapshot(Member.PREFIX);
                }
                if (latest.revision() > seen.get().revision()) {
                    seen.set(latest);
                }
            } catch (ClusterException e) {
                waitLogger.waiting("This node cannot join the recovered catalog yet. " + e.getMessage());
            }
        });
    }

    /** A disk may move to another address. A copy of it must not take the place of a node that still runs. */
    private void checkGone(Member known) {
        try {
            // The old address may be another name for this very process.
            if (!rpc.call(known, BOOT_ID, null, TIMEOUT).equals(bootId)) {
                throw new ClusterException(
                        "Node %s is already running at %s, and this directory is a copy of its own. Stop that node, or start this one with an empty directory"
                                .formatted(known.id(), known.address()));
            }
        } catch (Unreachable _) {
            // Silence proves nothing, but a dead machine must not keep its disk from being used elsewhere.
        }
    }

    /** The first gateway to find the catalog empty names the cluster. */
    private Transaction found(Snapshot snapshot) {
        Transaction.Builder change = Transaction.on(snapshot).requireAbsent(CLUSTER_KEY);
        if (snapshot.get(CLUSTER_KEY).isEmpty()) {
            if (!identity.clusterId().isEmpty()) {
                throw new ClusterException(
                        "This node's directory belongs to cluster %s, but the gateways' catalog is empty"
                                .formatted(identity.clusterId()));
            }
            change.put(CLUSTER_KEY, Identity.randomId());
        }
        return change.build();
    }

    /**
     * Fails if most of the gateways turn this node away. A single refusal proves nothing, since that gateway may be the
     * one that is set up wrongly.
     */
    private void checkWelcome() {
        int majority = gateways.size() / 2 + 1;
        List<String> objections = FanOut.gather(
                        gateways,
                        this::objection,
                        sofar -> sofar.stream().filter(String::isEmpty).count() >= majority,
                        TIMEOUT,
                        Thread::startVirtualThread)
                .stream()
                .filter(objection -> !objection.isEmpty())
                .toList();
        if (objections.size() >= majority) {
            throw new ClusterException(objections.getFirst());
        }
    }

    private String objection(Address gateway) {
        try {
            String theirs = rpc.call(Peer.at(gateway), CLUSTER_ID, null, TIMEOUT);
            String ours = identity.clusterId();
            boolean foreign = !theirs.isEmpty() && !ours.isEmpty() && !theirs.equals(ours);
            return foreign
                    ? "This node's directory belongs to cluster %s, but the gateways to cluster %s"
                            .formatted(ours, theirs)
                    : "";
        } catch (Unreachable e) {
            if (e.getCause() instanceof Handshake.Refused) {
                return e.getMessage();
            }
            throw e;
        }
    }
}

package dev.weft.sql.tables.connector.scope;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.sql.tables.catalog.WeftError;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Keeps a record in the cluster's catalog of each commit to an attached catalog, for as long as it is under way. Other
 * storage knows nothing of a user's fence, so the record passes the fence in the commit's place, and {@link
 * SettleWrites} waits for it to go. There is at most one for each running statement, so a full catalog admits it too.
 */
public final class AttachedCommits {
    private static final String PREFIX = "committing/";

    /** @param gateway the id of the member that commits */
    private record Commit(String user, String gateway) {}

    private final Catalog catalog;
    private final String gateway;

    /** The keys of this process's commits, from before their records are sent. */
    private final Set<String> underWay = ConcurrentHashMap.newKeySet();

    public AttachedCommits(Catalog catalog, String gateway) {
        this.catalog = catalog;
        this.gateway = gateway;
    }

    /** The keys of a user's records, each with the gateway that commits. */
    static Map<String, Member> of(Snapshot snapshot, String user) {
        Map<String, Member> gateways = new HashMap<>();
        for (Entry entry : snapshot.scan(PREFIX)) {
            Commit commit = entry.as(Commit.class);
            if (commit.user().equals(user)) {
                gatewayIn(snapshot, commit.gateway()).ifPresent(member -> gateways.put(entry.key(), member));
            }
        }
        return gateways;
    }

    private static Optional<Member> gatewayIn(Snapshot snapshot, String id) {
        return Member.in(snapshot, id).filter(Member::gateway);
    }

    /**
     * Runs a commit once it is recorded.
     *
     * @param awaitClient returns when the client has listened since the user's last settling in the given snapshot
     */
    <T, X extends Throwable> T run(String user, Consumer<Snapshot> awaitClient, ScopedValue.CallableOp<T, X> commit)
            throws X {
        String key = PREFIX + UUID.randomUUID();
        underWay.add(key);
        try {
            record(key, user, awaitClient);
            return commit.call();
        } finally {
            underWay.remove(key);
            removeEnded();
        }
    }

    private void record(String key, String user, Consumer<Snapshot> awaitClient) {
        try {
            catalog.update(snapshot -> {
                awaitClient.accept(snapshot);
                return Transaction.on(snapshot)
                        .require(SettleWrites.notSince(snapshot, user))
                        .requirePresent(Member.key(gateway))
                        .put(key, new Commit(user, gateway))
                        .build();
            });
        } catch (CatalogUnavailable e) {
            throw WeftError.CATALOG_UNAVAILABLE.withoutRestart(
                    e.getMessage() + "; nothing was changed, and the statement can be retried", e);
        }
    }

    /**
     * Removes the records that this gateway has left behind, also in an earlier process, and those of gateways that
     * have been removed or have started again as workers. Each gateway calls it again and again, since it may fail, and a record may arrive late.
     */
    public void removeEnded() {
        Snapshot snapshot = catalog.latest();
        Transaction.Builder change = Transaction.on(snapshot);
        for (Entry entry : snapshot.scan(PREFIX)) {
            String owner = entry.as(Commit.class).gateway();
            if (owner.equals(gateway)
                    ? !underWay.contains(entry.key())
                    : gatewayIn(snapshot, owner).isEmpty()) {
                change.delete(entry.key());
            }
        }
        Transaction removal = change.build();
        try {
            if (!removal.writesNothing()) {
                catalog.commit(removal);
            }
        } catch (ClusterException _) {
            // The next call tries again.
        }
    }
}

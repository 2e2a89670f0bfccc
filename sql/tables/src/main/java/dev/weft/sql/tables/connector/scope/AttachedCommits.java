package dev.weft.sql.tables.connector.scope;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.catalog.WeftError;
import io.trino.spi.TrinoException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Keeps a record in the cluster's catalog of each commit to an attached catalog, for as long as it can take effect. Other
 * storage knows nothing of a user's fence, so the record passes the fence in the commit's place, and {@link
 * SettleWrites} waits for it to go. These records are small and go by themselves, so a full catalog admits them too.
 */
public final class AttachedCommits {
    /** How long a request that got no answer may still be carried out. Amazon refuses one that is older. */
    static final Duration IN_FLIGHT_MAX = Duration.ofMinutes(15);

    private static final String PREFIX = "committing/";

    /** @param gateway the id of the member that commits */
    private record Commit(String user, String gateway) {}

    private final Catalog catalog;
    private final String gateway;
    private final Clock clock;
    private final String prefixOfProcess = PREFIX + UUID.randomUUID() + "/";

    /** The keys of this process's commits, from before their records are sent. */
    private final Set<String> underWay = ConcurrentHashMap.newKeySet();

    /** The keys of the commits that have ended without an answer, or with their process, and until when each may take effect. */
    private final Map<String, Deadline> inFlight = new ConcurrentHashMap<>();

    public AttachedCommits(Catalog catalog, String gateway, Clock clock) {
        this.catalog = catalog;
        this.gateway = gateway;
        this.clock = clock;
    }

    /** The keys of a user's records, each with the gateway that commits, unless that is one no longer. */
    static Map<String, Optional<Member>> of(Snapshot snapshot, String user) {
        Map<String, Optional<Member>> gateways = new HashMap<>();
        for (Entry entry : snapshot.scan(PREFIX)) {
            Commit commit = entry.as(Commit.class);
            if (Accounts.userOf(commit.user()).equals(Accounts.userOf(user))) {
                gateways.put(entry.key(), gatewayIn(snapshot, commit.gateway()));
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
        String key = prefixOfProcess + UUID.randomUUID();
        underWay.add(key);
        try {
            record(key, user, awaitClient);
            return commit.call();
        } catch (TrinoException e) {
            if (e.getErrorCode().equals(WeftError.OUTCOME_UNKNOWN.toErrorCode())) {
                noteInFlight(key);
            }
            throw e;
        } finally {
            underWay.remove(key);
            removeEnded();
        }
    }

    private void noteInFlight(String key) {
        inFlight.computeIfAbsent(key, _ -> Deadline.after(IN_FLIGHT_MAX, clock));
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
     * Removes the records whose commits can no longer take effect. They are this gateway's, also of an earlier process, and those of gateways that
     * have been removed or have started again as workers. Each gateway calls it again and again, since it may fail, and a record may arrive late.
     */
    public void removeEnded() {
        Snapshot snapshot = catalog.latest();
        Transaction.Builder change = Transaction.on(snapshot);
        for (Entry entry : snapshot.scan(PREFIX)) {
            if (isOver(entry, snapshot)) {
                change.delete(entry.key());
            }
        }
        inFlight.entrySet()
                .removeIf(commit -> commit.getValue().passed()
                        && snapshot.get(commit.getKey()).isEmpty());
        Transaction removal = change.build();
        try {
            if (!removal.writesNothing()) {
                catalog.commit(removal);
            }
        } catch (ClusterException _) {
            // The next call tries again.
        }
    }

    private boolean isOver(Entry record, Snapshot snapshot) {
        String key = record.key();
        String owner = record.as(Commit.class).gateway();
        if (underWay.contains(key)
                || (!owner.equals(gateway) && gatewayIn(snapshot, owner).isPresent())) {
            return false;
        }
        if (!key.startsWith(prefixOfProcess)) {
            // Its process has ended, perhaps just after it sent the request.
            noteInFlight(key);
        }
        return Optional.ofNullable(inFlight.get(key)).map(Deadline::passed).orElse(true);
    }
}

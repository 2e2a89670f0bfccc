package dev.weft.sql.tables.connector.scope;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Condition;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.spi.syntax.Tokens;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.catalog.WeftError;
import io.trino.spi.connector.ColumnMetadata;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * {@code SETTLE WRITES}, after which no statement of the same user can commit whose client had stopped listening. It
 * rewrites the user's fence, a key in the catalog. Each statement's commit requires that the fence is unchanged,
 * and is sent only if the client has listened since it last changed. No clock is involved, so this holds also for a
 * commit that is delayed in a paused gateway or in the network. A commit to an attached catalog cannot be stopped once
 * it has begun, so the statement succeeds only when those of the user's {@link AttachedCommits} can no longer take effect.
 */
public record SettleWrites(Catalog catalog) implements Extension, Command {
    private static final String FENCES = "settled/";

    /** How long to wait for commits to attached catalogs. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final Duration LOOK_INTERVAL = Duration.ofMillis(100);

    /** The revision at which a user last settled, or zero. */
    static long revision(Snapshot snapshot, String user) {
        return snapshot.get(fenceOf(user)).map(Entry::revision).orElse(0L);
    }

    private static String fenceOf(String login) {
        return FENCES + Accounts.userOf(login);
    }

    /** Whether a transaction is this statement's own, which must work also when the catalog is full. */
    static boolean isSettling(Transaction transaction) {
        return transaction.puts().stream().allMatch(put -> put.key().startsWith(FENCES));
    }

    static Condition notSince(Snapshot snapshot, String user) {
        long revision = revision(snapshot, user);
        return revision == 0 ? new Condition.Absent(fenceOf(user)) : new Condition.AtRevision(fenceOf(user), revision);
    }

    @Override
    public Optional<Command> command(String sql) {
        Tokens tokens = new Tokens(sql);
        if (!tokens.accept("SETTLE")) {
            return Optional.empty();
        }
        tokens.expect("WRITES");
        tokens.expectEnd();
        return Optional.of(this);
    }

    @Override
    public List<ColumnMetadata> columns() {
        return List.of();
    }

    @Override
    public List<List<Object>> run(Context context) {
        try {
            settle(context.scope().user());
            awaitAttachedCommits(context.scope().user(), Deadline.after(PATIENCE));
        } catch (CatalogUnavailable e) {
            throw WeftError.CATALOG_UNAVAILABLE.withoutRestart(e.getMessage() + "; the statement can be retried", e);
        }
        return List.of();
    }

    void settle(String user) {
        catalog.update(
                snapshot -> Transaction.on(snapshot).put(fenceOf(user), true).build());
    }

    /** Waits for the commits that are recorded now. Those that follow have passed the new fence. */
    void awaitAttachedCommits(String user, Deadline deadline) {
        Map<String, Optional<Member>> awaited = AttachedCommits.of(catalog.snapshot(), user);
        while (!awaited.isEmpty()) {
            if (deadline.passed() || Thread.currentThread().isInterrupted()) {
                String gateway = awaited.values()
                        .iterator()
                        .next()
                        .map(member -> "the gateway at " + member.address())
                        .orElse("a former gateway");
                throw WeftError.OUTCOME_UNKNOWN.withoutRestart(
                        ("The outcome of a write is not known yet: %s has begun to commit it in an attached catalog."
                                        + " Send SETTLE WRITES again; if that gateway is down, first start it or drain it."
                                        + " A commit that got no answer, or whose gateway ended, is waited for %d minutes")
                                .formatted(gateway, AttachedCommits.IN_FLIGHT_MAX.toMinutes()),
                        null);
            }
            LockSupport.parkNanos(LOOK_INTERVAL.toNanos());
            awaited.keySet()
                    .retainAll(AttachedCommits.of(catalog.snapshot(), user).keySet());
        }
    }
}

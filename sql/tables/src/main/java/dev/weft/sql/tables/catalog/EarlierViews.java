package dev.weft.sql.tables.catalog;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.cluster.catalog.TransactionTooLarge;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.sql.tables.accounts.Rights;
import io.airlift.log.Logger;
import io.trino.spi.connector.ConnectorViewDefinition;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The migration of views. Its part that needs the engine fixes what each view of an earlier release means. A gateway does so before it
 * serves, and a restore before its records are in place, so no source can change first. A view that cannot be analysed then, as when an attached
 * catalog is down, is tried again. One that fails holds up no other.
 */
public final class EarlierViews implements Extension, AutoCloseable {
    private static final Logger LOG = Logger.get(EarlierViews.class);
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration PAUSE_MAX = Duration.ofMinutes(1);

    private static final int PIECE_BYTES = 256 << 10;

    private final Catalog catalog;

    /** How long the gateway's start waits for the next view. It waits for any number of them, but not for one that hangs. */
    private final Duration patience;

    private final AtomicLong viewsBound = new AtomicLong();

    /** The views whose bound record would not fit in a transaction. They are bound for each read. */
    private final Set<Entry> tooLarge = new HashSet<>();

    private volatile @Nullable InternalQueries queries;
    private volatile @Nullable BackgroundLoop loop;
    private Duration pause = Duration.ofMillis(500);

    /** The catalog before this gateway served, for as long as a view is left that should mean what it did then. */
    private Snapshot atStart = Snapshot.EMPTY;

    public EarlierViews(Catalog catalog) {
        this(catalog, PATIENCE);
    }

    EarlierViews(Catalog catalog, Duration patience) {
        this.catalog = catalog;
        this.patience = patience;
    }

    /** A step of the migration to format 6. It needs no engine, so it also makes room for the views that cannot be analysed. */
    public static void compactNext(Transaction.Builder change) {
        long bytes = 0;
        for (Entry entry : change.snapshot().scan(Tables.RELATIONS)) {
            if (isView(entry) && viewOf(entry).charge().isEmpty()) {
                if (bytes > 0 && bytes + entry.json().length() > PIECE_BYTES) {
                    return;
                }
                Relation.View compact = viewOf(entry).compact();
                if (fits(entry.key(), compact)) {
                    change.put(entry.key(), compact);
                    bytes += entry.key().length() + entry.json().length();
                }
            }
        }
    }

    @Override
    public void gatewayStarted(InternalQueries engine) {
        queries = engine;
        atStart = catalog.latest();
        var tried = new CountDownLatch(1);
        loop = BackgroundLoop.start("earlier-views", this::nextPause, () -> {
            try {
                bindStored();
            } catch (ClusterException e) {
                LOG.warn("Views of an earlier release must wait to be bound: %s", e.getMessage());
            } finally {
                tried.countDown();
            }
        });
        long seen = 0;
        while (!Uninterruptibles.awaitUninterruptibly(tried, patience)) {
            if (viewsBound.get() == seen) {
                LOG.warn("Views of an earlier release are still being bound");
                return;
            }
            seen = viewsBound.get();
            LOG.info("%s views of an earlier release are bound; SQL is served after the rest", seen);
        }
    }

    /** A record of a backup, bound to that backup's tables if it is such a view. */
    public Put bound(Put record, Snapshot backup) {
        return backup.get(record.key())
                .filter(this::isUnbound)
                .flatMap(entry -> boundText(entry, backup).map(viewOf(entry)::boundAs))
                .filter(view -> fits(record.key(), view))
                .map(view -> new Put(record.key(), Json.write(view), record.roots()))
                .orElse(record);
    }

    private void bindStored() {
        Snapshot now = catalog.latest();
        List<Entry> unbound = now.scan(Tables.RELATIONS).stream()
                .filter(this::isUnbound)
                .filter(entry -> !tooLarge.contains(entry))
                .toList();
        if (unbound.isEmpty()) {
            atStart = Snapshot.EMPTY;
        }
        for (Entry entry : unbound) {
            atStart.get(entry.key())
                    .filter(then -> isSameView(then, entry))
                    .flatMap(then -> boundText(then, atStart))
                    .or(() -> boundText(entry, now))
                    .ifPresent(text -> store(entry, text));
        }
    }

    private void store(Entry unbound, String text) {
        try {
            catalog.update(snapshot -> {
                Transaction.Builder change = Transaction.on(snapshot).requireUnchanged(unbound.key());
                snapshot.get(unbound.key())
                        .filter(present -> isSameView(present, unbound))
                        .ifPresent(present ->
                                change.put(present.key(), viewOf(present).boundAs(text)));
                return change.build();
            });
            viewsBound.incrementAndGet();
        } catch (TransactionTooLarge e) {
            tooLarge.add(unbound);
            LOG.warn("The view %s is too large to be bound: %s", Tables.nameOf(unbound.key()), e.getMessage());
        }
    }

    private static boolean fits(String key, Relation.View view) {
        try {
            var _ = Transaction.on(Snapshot.EMPTY).put(key, view).build().encode();
            return true;
        } catch (TransactionTooLarge _) {
            return false;
        }
    }

    private Optional<String> boundText(Entry entry, Snapshot tables) {
        ConnectorViewDefinition view = viewOf(entry).decoded();
        String user = view.getOwner().or(Rights.of(tables, entry.key())::owner).orElse("admin");
        try {
            return Optional.of(Objects.requireNonNull(queries).bind(view, user, tables))
                    .filter(ViewText::isBound);
        } catch (RuntimeException | StackOverflowError e) {
            LOG.debug(e, "The view %s cannot be bound yet", Tables.nameOf(entry.key()));
            return Optional.empty();
        }
    }

    private boolean isUnbound(Entry entry) {
        return isView(entry) && !viewOf(entry).bound();
    }

    private static boolean isView(Entry entry) {
        return Tables.isRelationKey(entry.key()) && entry.as(Relation.class) instanceof Relation.View;
    }

    private boolean isSameView(Entry one, Entry unbound) {
        return isUnbound(one) && viewOf(one).content().equals(viewOf(unbound).content());
    }

    private static Relation.View viewOf(Entry entry) {
        return (Relation.View) entry.as(Relation.class);
    }

    private Duration nextPause() {
        pause = pause.compareTo(PAUSE_MAX) < 0 ? pause.multipliedBy(2) : pause;
        return pause;
    }

    @Override
    public void close() {
        Optional.ofNullable(loop).ifPresent(BackgroundLoop::close);
    }
}

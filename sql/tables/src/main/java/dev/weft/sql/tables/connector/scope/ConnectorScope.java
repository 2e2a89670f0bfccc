package dev.weft.sql.tables.connector.scope;

import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.base.Preconditions;
import com.google.common.collect.Sets;
import dev.weft.cluster.catalog.CatalogReads;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.spi.query.FileShare;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.spi.query.InternalQuery;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.tables.accounts.SenderMark;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.sql.tables.connector.handle.ChangeReads;
import dev.weft.store.Lease;
import dev.weft.store.OpenLease;
import dev.weft.store.PinnedSnapshot;
import dev.weft.store.Store;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.security.ConnectorIdentity;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * One statement's view of the catalog, and what it holds on to. It is pinned when first looked at, so a statement that
 * reads no table costs nothing. Trino sends it to the workers too, where only its id arrives.
 */
public final class ConnectorScope implements ConnectorTransactionHandle, StatementScope, AutoCloseable {
    private final String id;
    private final Store store;
    private final CatalogReads reads = new CatalogReads();
    private final Set<String> keysRead = new HashSet<>();
    private final Set<String> keysKept = new HashSet<>();
    private final Map<String, Entry> versionsRead = new HashMap<>();
    private final Set<SchemaTableName> scanned = new HashSet<>();
    private final Set<SchemaTableName> readAhead = new HashSet<>();
    private final Map<Object, Object> remembered = new HashMap<>();
    private final List<Runnable> releases = new ArrayList<>();
    private Optional<InternalQuery> internal = Optional.empty();
    private Snapshot snapshot;
    private long snapshotNanos;
    private Optional<Instant> snapshotTime = Optional.empty();
    private Optional<PinnedSnapshot> pin = Optional.empty();
    private volatile boolean isBeingAnalyzed;
    private volatile long pinnedRevision;
    private boolean oneStatement;
    private boolean manyStatements;
    private String user;
    private Map<String, String> credentials = Map.of();
    private boolean closed;
    private Optional<Outages.OfStatement> waits = Optional.empty();

    @JsonCreator
    public ConnectorScope(@JsonProperty("id") String id) {
        this(id, null);
    }

    public ConnectorScope(Store store) {
        this(UUID.randomUUID().toString(), store);
    }

    private ConnectorScope(String id, Store store) {
        this.id = id;
        this.store = store;
    }

    @JsonProperty
    public String id() {
        return id;
    }

    @Override
    public synchronized Snapshot snapshot() {
        if (snapshot == null) {
            Snapshot base = internal.flatMap(InternalQuery::snapshot).orElseGet(this::pin);
            SenderMark.requireNoNamesake(base, user, credentials);
            List<Entry> frozen = new ArrayList<>();
            internal.map(InternalQuery::frozen)
                    .ifPresent(tables ->
                            tables.records().forEach((key, json) -> frozen.add(new Entry(key, json, 0, List.of()))));
            snapshot = base.advance(base.revision(), frozen, List.of()).notingReadsIn(reads);
            snapshotNanos = System.nanoTime();
        }
        return snapshot;
    }

    /** Gives a scope that has not yet looked at the catalog its snapshot. That is not pinned, so its files may be gone. */
    public synchronized void readAt(Snapshot unpinned) {
        Preconditions.checkState(snapshot == null, "The scope has its snapshot");
        snapshot = unpinned.notingReadsIn(reads);
        snapshotNanos = System.nanoTime();
    }

    /** How long it has had its snapshot. */
    synchronized Duration snapshotAge() {
        return Duration.ofNanos(System.nanoTime() - snapshotNanos);
    }

    /** When it took its snapshot, by the catalog's time. The first estimate stays, so that all its reads agree. */
    synchronized Instant snapshotTime(Supplier<Instant> estimate) {
        snapshotTime = Optional.of(snapshotTime.orElseGet(estimate));
        return snapshotTime.get();
    }

    /** All that has been read from its snapshot, and that will be. */
    public CatalogReads reads() {
        return reads;
    }

    @Override
    public synchronized String user() {
        return Objects.requireNonNull(user, "user");
    }

    /**
     * Records who sent the statement. Only the first call counts, since later ones can come from inside a view, in the
     * name of its owner.
     */
    public synchronized void identify(ConnectorIdentity sender) {
        if (user == null) {
            user = sender.getUser();
            credentials = sender.getExtraCredentials();
        }
    }

    @Override
    public synchronized boolean isFrozenFor(String reader, String key) {
        return internal.filter(query -> query.frozen().records().containsKey(key))
                .filter(query -> !query.rechecks(reader, key))
                .isPresent();
    }

    /** The tables and views that the statement has looked up so far. */
    public synchronized FrozenTables frozen() {
        Map<String, String> records = new HashMap<>();
        Set<String> roots =
                new TreeSet<>(internal.map(query -> query.frozen().roots()).orElse(List.of()));
        for (String key : keysRead) {
            Optional.ofNullable(versionsRead.get(key))
                    .or(() -> snapshot().get(key))
                    .ifPresent(entry -> {
                        records.put(key, entry.json());
                        roots.addAll(entry.roots());
                    });
        }
        Map<String, Long> versions = new HashMap<>();
        long rows = 0;
        for (Object value : remembered.values()) {
            if (value instanceof Optional<?> found && found.orElse(null) instanceof ResolvedTable.Stored stored) {
                versions.merge(stored.name().toString(), stored.version().number(), Math::max);
                rows += stored.version().rows();
            }
        }
        return new FrozenTables(records, versions, rows, List.copyOf(roots));
    }

    /** Lets the files of all other tables and versions be collected, unless more statements may follow in this scope. */
    public synchronized void keepOnlyWhatWasRead() {
        if (oneStatement) {
            pin.ifPresent(pinned -> pinned.keepOnly(Sets.union(keysRead, keysKept)));
        }
    }

    synchronized void limitToOneStatement(Outages outages) {
        waits = Optional.of(outages.new OfStatement());
        oneStatement = true;
    }

    synchronized void allowManyStatements() {
        manyStatements = true;
    }

    @Override
    public synchronized boolean spansStatements() {
        return manyStatements && internal.isEmpty();
    }

    @Override
    public synchronized boolean isQueryOfAModel() {
        return internal.filter(InternalQuery::isOfAModel).isPresent();
    }

    public synchronized boolean isInternal() {
        return internal.isPresent();
    }

    /** The part of a table that the statement reads, if that is not all of it. */
    public synchronized Optional<FileShare> shareOf(SchemaTableName table) {
        return internal.flatMap(InternalQuery::share)
                .filter(share -> share.tables().contains(table.toString()));
    }

    synchronized void serve(InternalQuery query) {
        internal = Optional.of(query);
    }

    @Override
    public synchronized void noteRead(String key) {
        keysRead.add(key);
    }

    /** Notes an earlier version of a table, as a record that stands alone, since the catalog may have none of it. */
    synchronized void noteRead(Entry version) {
        keysRead.add(version.key());
        versionsRead.put(version.key(), version);
    }

    /** Keeps a record's files for this statement, but not for a job that repeats it. */
    synchronized void keepFilesOf(String key) {
        keysKept.add(key);
    }

    synchronized void noteScan(SchemaTableName table, boolean isOfCurrentRows) {
        isBeingAnalyzed = false;
        if (isOfCurrentRows) {
            scanned.add(table);
        }
    }

    synchronized boolean hasScanned(SchemaTableName table) {
        return scanned.contains(table);
    }

    /** Notes that a read by time has found a version of the table that the snapshot lacks. */
    synchronized void noteReadAhead(SchemaTableName table) {
        readAhead.add(table);
    }

    synchronized boolean hasReadAhead(SchemaTableName table) {
        return readAhead.contains(table);
    }

    /** Computes a value once for the statement. The key's class tells values of different types apart. */
    @SuppressWarnings("unchecked")
    public synchronized <T> T remember(Object key, Supplier<T> compute) {
        if (!remembered.containsKey(key)) {
            remembered.put(key, compute.get());
        }
        return (T) remembered.get(key);
    }

    public Store store() {
        return store;
    }

    /** A statement changes one table at most. */
    public ChangeReads changeReads() {
        return remember(ChangeReads.class, ChangeReads::new);
    }

    public synchronized Lease openLease(String purpose) {
        isBeingAnalyzed = false;
        OpenLease open = reachingCatalog(() -> store.openLease(purpose));
        hold(open::close);
        return open.lease();
    }

    @Override
    public synchronized void close() {
        closed = true;
        releases.forEach(Runnable::run);
        releases.clear();
        remembered.clear();
    }

    /**
     * The revision of its snapshot, or an earlier one, for as long as it may yet turn out to be a DELETE, UPDATE or MERGE. It takes no
     * lock, since the statement may be stalled with it.
     */
    OptionalLong revisionWhileAnalyzed() {
        return isBeingAnalyzed ? OptionalLong.of(pinnedRevision) : OptionalLong.empty();
    }

    private Snapshot pin() {
        isBeingAnalyzed = oneStatement && internal.isEmpty();
        PinnedSnapshot pinned = reachingCatalog(store::pin);
        pinnedRevision = pinned.snapshot().revision();
        hold(pinned::close);
        pin = Optional.of(pinned);
        return pinned.snapshot();
    }

    /**
     * Registers something to release when the statement ends. If it has ended already, as when it was cancelled while
     * being planned, this releases it and throws.
     */
    public synchronized void hold(Runnable release) {
        if (closed) {
            release.run();
            throw new TrinoException(GENERIC_USER_ERROR, "The statement has ended");
        }
        releases.add(release);
    }

    public synchronized <T> T reachingCatalog(Supplier<T> call) {
        try {
            return waits.isPresent() ? waits.get().unlessKnown(call) : call.get();
        } catch (CatalogUnavailable e) {
            throw WeftError.CATALOG_UNAVAILABLE.because(
                    e.getMessage() + "; nothing was changed, and the statement can be retried", e);
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ConnectorScope that && id.equals(that.id);
    }

    @Override
    public int hashCode() {
        return id.hashCode();
    }
}

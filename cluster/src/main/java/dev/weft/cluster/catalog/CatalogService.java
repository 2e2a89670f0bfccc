package dev.weft.cluster.catalog;

import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Rpc;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** A gateway's side of {@link RemoteCatalog}. */
public final class CatalogService {
    static final Endpoint<Delta.Since, Delta> READ = new Endpoint<>("catalog.read", Delta.Since.class, Delta.class);
    static final Endpoint<Transaction, TransactionOutcome> COMMIT =
            new Endpoint<>("catalog.commit", Transaction.class, TransactionOutcome.class);

    static final Endpoint<Instant, Instant> SETTLE = new Endpoint<>("catalog.settle", Instant.class, Instant.class);
    static final Endpoint<Void, Boolean> IS_SLOW = new Endpoint<>("catalog.is-slow", Void.class, Boolean.class);

    private static final int INDEXES_MAX = 8;

    private final Catalog catalog;

    /**
     * An index for each set of followed prefixes. Workers follow the same prefixes, except while they start, so one
     * index serves them all.
     */
    private final Map<List<String>, DeltaIndex> followed = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(INDEXES_MAX)
            .<List<String>, DeltaIndex>build()
            .asMap();

    public CatalogService(Catalog catalog, Rpc rpc) {
        this.catalog = catalog;
        rpc.handle(READ, this::read);
        rpc.handle(COMMIT, catalog::commit);
        rpc.handle(SETTLE, catalog::settleUpTo);
        rpc.handle(IS_SLOW, _ -> catalog.awaitsSlowWitnesses());
    }

    private Delta read(Delta.Since since) {
        Snapshot snapshot = catalog.snapshot();
        DeltaIndex index = followed.containsKey(since.prefixes())
                ? index(snapshot, since.prefixes())
                : DeltaIndex.NONE.advance(snapshot, since.prefixes());
        return index.since(since.revision());
    }

    /** The changes that bring a worker's copy up to this gateway's latest snapshot. */
    public Delta news(Delta.Since since) {
        return index(catalog.latest(), since.prefixes()).since(since.revision());
    }

    /** Returns the index of these prefixes at this snapshot or a later one, and builds it if necessary. */
    private synchronized DeltaIndex index(Snapshot snapshot, List<String> prefixes) {
        DeltaIndex index = followed.getOrDefault(prefixes, DeltaIndex.NONE);
        if (index.revision() < snapshot.revision()) {
            index = index.advance(snapshot, prefixes);
            followed.put(prefixes, index);
        }
        return index;
    }
}

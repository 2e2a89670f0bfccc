package dev.weft.cluster.catalog;

import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Rpc;
import java.util.List;
import java.util.Map;

/** A gateway's side of {@link RemoteCatalog}. */
public final class CatalogService {
    static final Endpoint<Delta.Since, Delta> READ = new Endpoint<>("catalog.read", Delta.Since.class, Delta.class);
    static final Endpoint<Transaction, TransactionOutcome> COMMIT =
            new Endpoint<>("catalog.commit", Transaction.class, TransactionOutcome.class);

    private static final int DIGESTS_MAX = 8;

    private final Catalog catalog;

    /** Workers follow the same prefixes, except while they start, so one digest serves them all. */
    private final Map<List<String>, DeltaIndex> followed = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(DIGESTS_MAX)
            .<List<String>, DeltaIndex>build()
            .asMap();

    public CatalogService(Catalog catalog, Rpc rpc) {
        this.catalog = catalog;
        rpc.handle(READ, this::read);
        rpc.handle(COMMIT, catalog::commit);
    }

    private Delta read(Delta.Since since) {
        Snapshot snapshot = catalog.snapshot();
        DeltaIndex digest = followed.containsKey(since.prefixes())
                ? digest(snapshot, since.prefixes())
                : DeltaIndex.NONE.advance(snapshot, since.prefixes());
        return digest.since(since.revision());
    }

    /** What a follower lacks of this gateway's latest snapshot. */
    public Delta news(Delta.Since since) {
        return digest(catalog.latest(), since.prefixes()).since(since.revision());
    }

    /** Of this snapshot or a later one. */
    private synchronized DeltaIndex digest(Snapshot snapshot, List<String> prefixes) {
        DeltaIndex digest = followed.getOrDefault(prefixes, DeltaIndex.NONE);
        if (digest.revision() < snapshot.revision()) {
            digest = digest.advance(snapshot, prefixes);
            followed.put(prefixes, digest);
        }
        return digest;
    }
}

package dev.weft.cluster.catalog;

import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Rpc;
import java.util.List;
import java.util.Map;

/** A gateway's side of {@link RemoteCatalog}. */
public final class CatalogService {
    static final Endpoint<Delta.Since, Delta> READ = new Endpoint<>("catalog.read", Delta.Since.class, Delta.class);
    static final Endpoint<Transaction, Outcome> COMMIT =
            new Endpoint<>("catalog.commit", Transaction.class, Outcome.class);

    private static final int DIGESTS_MAX = 8;

    private final Catalog catalog;

    /** Workers follow the same prefixes, except while they start, so one digest serves them all. */
    private final Map<List<String>, Digest> followed = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(DIGESTS_MAX)
            .<List<String>, Digest>build()
            .asMap();

    public CatalogService(Catalog catalog, Rpc rpc) {
        this.catalog = catalog;
        rpc.handle(READ, this::read);
        rpc.handle(COMMIT, catalog::commit);
    }

    private Delta read(Delta.Since since) {
        Snapshot snapshot = catalog.snapshot();
        Digest digest = followed.containsKey(since.prefixes())
                ? digest(snapshot, since.prefixes())
                : Digest.NONE.advance(snapshot, since.prefixes());
        return digest.since(since.revision());
    }

    /** What a follower lacks of this gateway's latest snapshot. */
    public Delta news(Delta.Since since) {
        return digest(catalog.latest(), since.prefixes()).since(since.revision());
    }

    /** Of this snapshot or a later one. */
    private synchronized Digest digest(Snapshot snapshot, List<String> prefixes) {
        Digest digest = followed.getOrDefault(prefixes, Digest.NONE);
        if (digest.revision() < snapshot.revision()) {
            digest = digest.advance(snapshot, prefixes);
            followed.put(prefixes, digest);
        }
        return digest;
    }
}

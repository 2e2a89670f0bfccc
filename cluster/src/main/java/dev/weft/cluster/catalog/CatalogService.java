package dev.weft.cluster.catalog;

import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Rpc;
import java.util.List;

/** A gateway's side of {@link RemoteCatalog}. */
public final class CatalogService {
    static final Endpoint<Delta.Since, Delta> READ = new Endpoint<>("catalog.read", Delta.Since.class, Delta.class);
    static final Endpoint<Transaction, Outcome> COMMIT =
            new Endpoint<>("catalog.commit", Transaction.class, Outcome.class);

    private final Catalog catalog;
    /** Every worker follows the same prefixes, so one scan serves them all. */
    private volatile Scan lastScan = new Scan(-1, List.of(), List.of());

    private record Scan(long revision, List<String> prefixes, List<Entry> entries) {}

    public CatalogService(Catalog catalog, Rpc rpc) {
        this.catalog = catalog;
        rpc.handle(READ, this::read);
        rpc.handle(COMMIT, catalog::commit);
    }

    private Delta read(Delta.Since since) {
        Snapshot snapshot = catalog.snapshot();
        return Delta.of(snapshot.revision(), Delta.entriesUnder(snapshot, since.prefixes()), since.revision());
    }

    /** What a follower lacks of this gateway's latest snapshot. */
    public Delta news(Delta.Since since) {
        Snapshot snapshot = catalog.latest();
        Scan scan = lastScan;
        if (scan.revision() != snapshot.revision() || !scan.prefixes().equals(since.prefixes())) {
            scan = new Scan(snapshot.revision(), since.prefixes(), Delta.entriesUnder(snapshot, since.prefixes()));
            lastScan = scan;
        }
        return Delta.of(scan.revision(), scan.entries(), since.revision());
    }
}

package dev.weft.simulation.training.world;

import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.language.Operator;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.tensor.sparse.SparseRows;
import dev.weft.training.encoding.EncodingOptions;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.input.BatchReader;
import dev.weft.training.input.Feed;
import dev.weft.training.input.Feeds;
import dev.weft.training.input.SamplingForecast;
import dev.weft.training.input.SamplingTally;
import dev.weft.training.input.Spool;
import dev.weft.training.source.Drawings;
import dev.weft.training.source.FeedSpec;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.source.StatementDrawings;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;

/** Stands in for the feed. The source is a file with one number, and a spool is a single scratch copy of it. */
public final class ToyFeeds implements Feeds {
    public static final String TABLE = "table/source";

    private static final int ITERATIONS_PER_SPOOL = 25;

    private final World world;
    private final Store store;

    ToyFeeds(World world, Store store) {
        this.world = world;
        this.store = store;
    }

    public static ByteBuffer encode(long value) {
        return ByteBuffer.allocate(Long.BYTES).putLong(0, value);
    }

    public static long read(Store store, FileRef file) {
        return ByteBuffer.wrap(store.readAll(file)).getLong();
    }

    @Override
    public FrozenQuery freeze(SourceQuery query, Snapshot snapshot) {
        Entry table = snapshot.get(TABLE).orElseThrow();
        return new FrozenQuery(query, table.json(), table.roots(), List.of(TABLE), 0);
    }

    @Override
    public long countRows(FeedSpec spec, StatementDrawings drawn) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Fitted fit(
            FrozenQuery source,
            Optional<SourceQuery> marked,
            EncodingOptions options,
            Optional<Holdout> holdout,
            StatementDrawings drawn) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Feed open(FeedSpec spec, Drawings drawings) {
        return new Feed() {
            @Override
            public Optional<RowCounts> counts() {
                return Optional.of(RowCounts.NONE);
            }

            private final Map<Spool, OpenLease> leases = new HashMap<>();
            private boolean closed;

            /** A search's feed is released by rows, while its trials read batches. */
            private int rowsInBatch = 1;

            @Override
            public Spool spool(long from, long until) {
                FileRef source = FileRef.parse(spec.source().files().getFirst());
                if (Plant.CHANGED_SOURCE.isIn(world)) {
                    store.discard(source);
                }
                long value = world.withPieces ? new ToyScan(world, store, drawings).read(source) : read(store, source);
                OpenLease lease = store.openLease("spool");
                try {
                    Spool spool = new Spool(
                            from,
                            from + ITERATIONS_PER_SPOOL - 1,
                            store.write(lease.lease(), CopyPlacement.scratch(), encode(value))
                                    .ref());
                    leases.put(spool, lease);
                    return spool;
                } finally {
                    if (closed || !leases.containsValue(lease)) {
                        lease.close();
                    }
                }
            }

            @Override
            public Spool spool(int batchSize, long from, long until) {
                rowsInBatch = batchSize;
                return spool(from, until);
            }

            @Override
            public SamplingTally tally() {
                return SamplingTally.NONE;
            }

            @Override
            public void discard(Spool spool) {
                Optional.ofNullable(leases.remove(spool)).ifPresent(OpenLease::close);
            }

            @Override
            public void releaseBefore(long iteration) {
                leases.keySet().stream()
                        .filter(spool -> spool.lastIteration() * rowsInBatch < iteration)
                        .toList()
                        .forEach(this::discard);
            }

            @Override
            public void close() {
                closed = true;
                releaseBefore(Long.MAX_VALUE);
            }
        };
    }

    @Override
    public LongFunction<SamplingForecast> forecast(FeedSpec spec, double scanCoreSeconds, int nodes, int cores) {
        throw new UnsupportedOperationException("Nothing is explained in a simulation");
    }

    @Override
    public BatchReader reader() {
        return new BatchReader() {
            private final Set<Spool> spools = new LinkedHashSet<>();
            private final Map<Spool, Long> sources = new HashMap<>();

            @Override
            public void add(Spool spool) {
                spools.add(spool);
            }

            @Override
            public void prefetch(long iteration) {}

            @Override
            public SparseRows readNonZeros(long iteration, Rect rect) {
                throw new UnsupportedOperationException("A simulated model's features are dense");
            }

            @Override
            public SparseRows readKeys(long iteration, int input, Span rows) {
                throw new UnsupportedOperationException("A simulated model has no keys");
            }

            @Override
            public void read(long iteration, Operator.BatchPart part, Rect rect, Matrix into) {
                Spool spool = spools.stream()
                        .filter(added -> added.covers(iteration))
                        .toList()
                        .getLast();
                if (!sources.containsKey(spool)) {
                    sources.put(spool, ToyFeeds.read(store, spool.index()));
                }
                into.set(0, 0, Arithmetic.batch(sources.get(spool), iteration));
            }

            @Override
            public void close() {}
        };
    }
}

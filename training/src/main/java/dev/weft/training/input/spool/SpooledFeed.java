package dev.weft.training.input.spool;

import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.input.Feed;
import dev.weft.training.input.SamplingTally;
import dev.weft.training.input.Spool;
import dev.weft.training.source.FeedSpec;
import io.airlift.log.Logger;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/** A feed that gives each spool a lease of its own. No catalog entry names a spool, so ending the lease frees it. */
final class SpooledFeed implements Feed {
    private static final Logger LOG = Logger.get(SpooledFeed.class);

    private final IntSupplier nodes;
    private final Store store;
    private final FeedSpec spec;
    private final SourceSampler sampler;
    private final Map<Spool, OpenLease> leases = new HashMap<>();
    private boolean closed;
    private volatile SamplingTally tally = SamplingTally.NONE;

    SpooledFeed(Store store, FeedSpec spec, SourceSampler sampler, IntSupplier nodes) {
        this.nodes = nodes;
        this.store = store;
        this.spec = spec;
        this.sampler = sampler;
    }

    @Override
    public Spool spool(long from, long until) {
        if (from < 1) {
            throw new IllegalArgumentException("Batches count from 1, not " + from);
        }
        return find(from).orElseGet(() -> {
            synchronized (sampler) {
                return find(from).orElseGet(() -> sample(from, until));
            }
        });
    }

    private Spool sample(long from, long until) {
        long started = System.nanoTime();
        OpenLease lease = store.openScratchLease("Sampling from iteration " + from);
        try {
            var limits = new SpoolLimits(spec.encoding(), sampler.rows(), nodes.getAsInt());
            SpoolIndex index =
                    sampler.sample(from, iterations(from, until, limits), limits.gatheredBytesMax(), lease.lease());
            Spool spool = new Spool(index.firstIteration(), index.lastIteration(), index.write(store, lease.lease()));
            keep(spool, lease);
            long drawn = index.starts()[index.window().size()] - index.starts()[0];
            long nanos = System.nanoTime() - started;
            tally = tally.plus(new SamplingTally(1, drawn, index.bytes(), nanos / 1e9));
            LOG.info(
                    "Spooled %d of %d rows, as %d bytes on %d nodes, in %d ms",
                    drawn, index.rows(), index.bytes(), index.pieces().size(), nanos / 1_000_000);
            return spool;
        } catch (RuntimeException e) {
            lease.close();
            throw e;
        }
    }

    private long iterations(long from, long until, SpoolLimits limits) {
        long rowsMax = limits.rowsMax(tally.spools() == 0);
        return Math.max(1, Math.min(until - from + 1, rowsMax / spec.batchSize()));
    }

    private synchronized Optional<Spool> find(long iteration) {
        return leases.keySet().stream()
                .filter(spool -> spool.covers(iteration))
                .max(Comparator.comparingLong(Spool::lastIteration));
    }

    private synchronized void keep(Spool spool, OpenLease lease) {
        if (closed) {
            throw new CancellationException("The feed is closed");
        }
        leases.put(spool, lease);
    }

    @Override
    public SamplingTally tally() {
        return tally;
    }

    @Override
    public Optional<RowCounts> counts() {
        return sampler.counts();
    }

    @Override
    public void discard(Spool spool) {
        release(spool::equals);
    }

    @Override
    public void releaseBefore(long iteration) {
        release(spool -> spool.lastIteration() < iteration);
    }

    @Override
    public synchronized void close() {
        closed = true;
        release(_ -> true);
    }

    private synchronized void release(Predicate<Spool> unwanted) {
        leases.keySet().stream()
                .filter(unwanted)
                .toList()
                .forEach(spool -> leases.remove(spool).close());
    }
}

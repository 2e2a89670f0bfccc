package dev.weft.training.input.spool;

import dev.weft.cluster.base.ClusterException;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.input.Feed;
import dev.weft.training.input.SamplingTally;
import dev.weft.training.input.Spool;
import dev.weft.training.source.FeedSpec;
import io.airlift.log.Logger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** A feed that gives each spool a lease of its own. No catalog entry names a spool, so ending the lease frees it. */
final class SpooledFeed implements Feed {
    private static final Logger LOG = Logger.get(SpooledFeed.class);

    /** The rows of one scan, and the index that has been written for each size of batch. */
    private record Sample(SpoolIndex index, OpenLease lease, Map<Integer, Spool> byBatchSize) {}

    private final IntSupplier nodes;
    private final Store store;
    private final FeedSpec spec;
    private final SourceSampler sampler;
    private final List<Sample> samples = new ArrayList<>();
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
        return spool(spec.batchSize(), from, until);
    }

    @Override
    public Spool spool(int batchSize, long from, long until) {
        if (from < 1) {
            throw new IllegalArgumentException("Batches count from 1, not " + from);
        }
        Sample sample = find(batchSize, from).orElseGet(() -> {
            synchronized (sampler) {
                return find(batchSize, from).orElseGet(() -> sample(batchSize, from, until));
            }
        });
        if (!sample.byBatchSize.containsKey(batchSize)) {
            try {
                sample.byBatchSize.putIfAbsent(batchSize, write(sample.index.inBatchesOf(batchSize), sample.lease));
            } catch (ClusterException e) {
                // The lease may have lapsed, and the rows with it.
                if (!Thread.currentThread().isInterrupted()) {
                    release(sample::equals);
                }
                throw e;
            }
        }
        return sample.byBatchSize.get(batchSize);
    }

    private Spool write(SpoolIndex index, OpenLease lease) {
        return new Spool(index.firstIteration(), index.lastIteration(), index.write(store, lease.lease()));
    }

    private Sample sample(int batchSize, long from, long until) {
        long started = System.nanoTime();
        OpenLease lease = store.openScratchLease("Sampling from iteration " + from);
        try {
            var limits = new SpoolLimits(spec.encoding(), sampler.rows(), nodes.getAsInt());
            SpoolIndex index = sampler.sample(
                    batchSize,
                    from,
                    iterations(batchSize, from, until, limits),
                    limits.gatheredBytesMax(),
                    lease.lease());
            var sample = new Sample(index, lease, new ConcurrentHashMap<>(Map.of(batchSize, write(index, lease))));
            keep(sample);
            long drawn = index.starts()[index.window().size()] - index.starts()[0];
            long nanos = System.nanoTime() - started;
            tally = tally.plus(new SamplingTally(1, drawn, index.bytes(), nanos / 1e9));
            LOG.info(
                    "Spooled %d of %d rows, as %d bytes on %d nodes, in %d ms",
                    drawn, index.rows(), index.bytes(), index.pieces().size(), nanos / 1_000_000);
            return sample;
        } catch (RuntimeException e) {
            lease.close();
            throw e;
        }
    }

    private long iterations(int batchSize, long from, long until, SpoolLimits limits) {
        long rowsMax = limits.rowsMax(tally.spools() == 0);
        return Math.max(1, Math.min(until - from + 1, rowsMax / batchSize));
    }

    private synchronized Optional<Sample> find(int batchSize, long iteration) {
        ToLongFunction<Sample> last =
                sample -> sample.index.inBatchesOf(batchSize).lastIteration();
        return samples.stream()
                .filter(sample -> sample.index.inBatchesOf(batchSize).firstIteration() <= iteration
                        && iteration <= last.applyAsLong(sample))
                .max(Comparator.comparingLong(last));
    }

    private synchronized void keep(Sample sample) {
        if (closed) {
            throw new CancellationException("The feed is closed");
        }
        samples.add(sample);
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
        release(sample -> sample.byBatchSize.containsValue(spool));
    }

    @Override
    public void releaseBefore(long iteration) {
        release(sample -> sample.index.inBatchesOf(spec.batchSize()).lastIteration() < iteration);
    }

    @Override
    public synchronized void close() {
        closed = true;
        release(_ -> true);
    }

    private synchronized void release(Predicate<Sample> unwanted) {
        for (Sample sample : samples.stream().filter(unwanted).toList()) {
            samples.remove(sample);
            sample.lease.close();
        }
    }
}

package dev.weft.training.input.spool;

import com.google.common.collect.Sets;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.input.Feed;
import dev.weft.training.input.SamplingTally;
import dev.weft.training.input.Spool;
import dev.weft.training.input.scan.LowestRows;
import dev.weft.training.input.scan.ScanRunner;
import dev.weft.training.source.Drawings;
import dev.weft.training.source.DrawnRows;
import dev.weft.training.source.FeedSpec;
import io.airlift.log.Logger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** A feed that holds each spool by a lease of its own, and also keeps it in the job's {@link Drawings}, where the next driver finds it. */
final class SpooledFeed implements Feed {
    private static final Logger LOG = Logger.get(SpooledFeed.class);

    /**
     * The rows of one scan, and the index that has been written for each size of batch.
     *
     * @param kept a manifest of its first index, with what the sampler knew then
     */
    private record Sample(SpoolIndex index, FileRef kept, OpenLease lease, Map<Integer, Spool> byBatchSize) {}

    private final IntSupplier nodes;
    private final Store store;
    private final FeedSpec spec;
    private final SourceSampler sampler;
    private final List<Sample> samples = new ArrayList<>();
    private final ScanRunner scans;
    private final Drawings drawings;
    private final String folder;

    /** Rows that could not be kept are not drawn. */
    private final Optional<KeptHeldOut> heldOut;

    /** The spools that were let go, and those of them that are no longer recorded. */
    private final Set<FileRef> released = ConcurrentHashMap.newKeySet();

    private final Set<FileRef> dropped = ConcurrentHashMap.newKeySet();

    private boolean closed;
    private volatile SamplingTally tally = SamplingTally.NONE;

    SpooledFeed(
            Store store, FeedSpec spec, SourceSampler sampler, ScanRunner scans, Drawings drawings, IntSupplier nodes) {
        this.scans = scans;
        this.drawings = drawings;
        folder = "feed/%s/".formatted(Drawings.nameOf(spec));
        heldOut = spec.heldOut()
                .filter(_ -> drawings.sourceCoreSeconds().isPresent())
                .map(_ -> KeptHeldOut.of(store, drawings, spec));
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
                adoptKept();
                return find(batchSize, from)
                        .orElseGet(() -> ProgressWatch.asOneTry(() -> sample(batchSize, from, until)));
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

    private void adoptKept() {
        for (FileRef kept : drawings.under(folder + "spool/")) {
            if (!knows(kept)) {
                try {
                    adopt(kept);
                } catch (UnreadableFileException _) {
                    released.add(kept);
                }
            }
        }
        dropReleased();
    }

    private synchronized boolean knows(FileRef kept) {
        return released.contains(kept) || samples.stream().anyMatch(sample -> sample.kept.equals(kept));
    }

    private void adopt(FileRef kept) {
        Manifest manifest = store.readManifest(kept);
        FileRef file = manifest.children().getFirst();
        SpoolIndex index = SpoolIndex.read(store, file);
        sampler.learn(index, Json.read(manifest.payload(), SourceSampler.Knowledge.class));
        var spool = new Spool(index.firstIteration(), index.lastIteration(), file);
        OpenLease lease = store.openScratchLease("Sampled rows from iteration " + spool.firstIteration());
        keep(new Sample(
                index, kept, lease, new ConcurrentHashMap<>(Map.of(index.shape().batchSize(), spool))));
        tally = tally.plus(new SamplingTally(1, index.drawnRows(), index.bytes(), 0));
    }

    private Spool write(SpoolIndex index, OpenLease lease) {
        return new Spool(index.firstIteration(), index.lastIteration(), index.write(store, lease.lease()));
    }

    private Sample sample(int batchSize, long from, long until) {
        long started = System.nanoTime();
        OpenLease lease = drawings.openLease(store, "Sampling from iteration " + from);
        try {
            var limits = new SpoolLimits(spec.encoding(), sampler.rows(), nodes.getAsInt());
            Optional<LowestRows.Taker> taker = heldOut.filter(KeptHeldOut::isMissing)
                    .map(rows -> new LowestRows.Taker(rows.hold(), lease.lease()));
            SpoolIndex index = sampler.sample(
                    scans.keepingIn(drawings, folder + "scan/%d/".formatted((from - 1) * batchSize)),
                    new SourceSampler.Request(
                            batchSize,
                            from,
                            iterations(batchSize, from, until, limits),
                            limits.gatheredBytesMax(),
                            taker,
                            lease.lease()));
            taker.ifPresent(taken -> heldOut.orElseThrow().keep(scans, taken, lease.lease()));
            Spool spool = write(index, lease);
            var manifest = new Manifest(List.of(spool.index()), Json.toBytes(sampler.knowledge()));
            FileRef kept = store.writeManifest(lease.lease(), CopyPlacement.upTo(3), manifest)
                    .ref();
            drawings.keep(folder + "spool/" + kept, kept, lease.lease(), folder + "scan/");
            var sample = new Sample(index, kept, lease, new ConcurrentHashMap<>(Map.of(batchSize, spool)));
            keep(sample);
            long drawn = index.drawnRows();
            long nanos = System.nanoTime() - started;
            tally = tally.plus(new SamplingTally(1, drawn, index.bytes(), nanos / 1e9));
            LOG.info(
                    "Spooled %d of %d rows, as %d bytes on %d nodes, in %d ms",
                    drawn,
                    index.shape().blend().allExamples(),
                    index.bytes(),
                    index.pieces().size(),
                    nanos / 1_000_000);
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
            sample.lease.close();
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
    public Optional<DrawnRows> drawnBefore(long position) {
        return sampler.blend().flatMap(blend -> blend.drawnBefore(position));
    }

    @Override
    public void discard(Spool spool) {
        release(sample -> sample.byBatchSize.containsValue(spool));
    }

    @Override
    public void releaseBefore(long iteration) {
        long kept = iteration - RecentRows.iterationsOf(spec);
        release(sample -> sample.index.inBatchesOf(spec.batchSize()).lastIteration() < kept);
    }

    @Override
    public synchronized void close() {
        closed = true;
        samples.forEach(sample -> sample.lease.close());
        samples.clear();
    }

    private void release(Predicate<Sample> unwanted) {
        synchronized (this) {
            for (Sample sample : samples.stream().filter(unwanted).toList()) {
                samples.remove(sample);
                sample.lease.close();
                released.add(sample.kept);
            }
        }
        dropReleased();
    }

    private void dropReleased() {
        Set<FileRef> files = Set.copyOf(Sets.difference(released, dropped));
        try {
            if (!files.isEmpty()) {
                drawings.drop(files);
                dropped.addAll(files);
            }
        } catch (ClusterException _) {
            // The next release tries again, and the job's end drops all.
        }
    }
}

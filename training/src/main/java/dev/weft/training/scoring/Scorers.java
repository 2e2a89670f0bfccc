package dev.weft.training.scoring;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.executor.NodeMemory;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.model.Model;
import dev.weft.training.model.SharedLoading;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionManifest;
import dev.weft.training.version.Versions;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/** Scoring on one node: its threads, and the weights that it has cached. */
public final class Scorers implements AutoCloseable {
    private static final Duration KEPT_WHEN_IDLE = Duration.ofMinutes(2);
    private static final int SCORERS_MAX = 8;

    /** What a statement scores with. It is sent to the nodes as JSON. */
    public record Subject(Model model, Version version) {
        /** A committed version, with its own definition. */
        public static Subject of(Snapshot snapshot, Model model, Version version) {
            return new Subject(Versions.definedFor(snapshot, model, version), version);
        }
    }

    private final Store store;
    private final NodeMemory memory;
    private final PanelCache panelCache;
    private final StoredVectors storedVectors;
    private final RemoteProducts remoteProducts;
    private final ScoringThreads scoringThreads;
    private final BackgroundLoop eviction;

    private final Cache<Subject, Scorer> scorers = CacheBuilder.newBuilder()
            .maximumSize(SCORERS_MAX)
            .expireAfterAccess(KEPT_WHEN_IDLE)
            .build();
    private final SharedLoading<Subject, Scorer> loading = new SharedLoading<>(scorers);

    /**
     * @param cacheBytes for weights, off the heap. A version that needs more is scored where it is stored
     * @param memory lends what an unusually large pass needs
     */
    public Scorers(ClusterNode node, Store store, int threads, long cacheBytes, NodeMemory memory) {
        this.memory = memory;
        this.store = store;
        scoringThreads = new ScoringThreads(threads);
        panelCache = new PanelCache(store, node.clock(), cacheBytes);
        storedVectors = new StoredVectors(node, store, scoringThreads.promptVisits, KEPT_WHEN_IDLE);
        remoteProducts = new RemoteProducts(node, store, panelCache, scoringThreads);
        eviction = BackgroundLoop.start("score-eviction", () -> Duration.ofMinutes(1), () -> {
            panelCache.evict(KEPT_WHEN_IDLE, 0);
            storedVectors.evict();
        });
    }

    /**
     * From now on, holds {@link #pacedThreads} to the quota, and also the work that other nodes' paced threads ask of
     * this one.
     */
    public void limitBy(CpuQuota cpuQuota) {
        scoringThreads.limitBy(cpuQuota);
    }

    /** The scorer of a version, which is cached. Making one reads the version's manifest, but no weights. */
    public Scorer of(Subject subject) {
        return loading.get(subject, this::load);
    }

    /** The threads for the system's own scoring, and for what is {@link Scorer#isBrief brief}. */
    public ExecutorService threads() {
        return scoringThreads.prompt;
    }

    /** Does some work on one of the {@link #threads}, and waits for it. An interrupt cancels it. */
    public <T> T onOwnThread(Callable<T> work) {
        Future<T> scoring = threads().submit(work);
        try {
            return scoring.get();
        } catch (InterruptedException _) {
            scoring.cancel(true);
            Thread.currentThread().interrupt();
            throw new CancellationException("Scoring was cancelled");
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw new IllegalStateException(e.getCause());
        }
    }

    /** The threads for the rest of clients' scoring. */
    public Executor pacedThreads() {
        return scoringThreads.paced;
    }

    /** The keyed tables of a version. This reads the version's manifest, which the store caches, but no vectors. */
    public VersionVectors vectorsOf(Subject subject) {
        FileRef manifest = subject.version().manifest();
        return new VersionVectors(
                storedVectors, subject.model().program(), manifest, VersionManifest.read(store, manifest));
    }

    public Encoding encodingOf(Subject subject) {
        return subject.model().encoding(store);
    }

    private Scorer load(Subject subject) {
        VersionManifest versionManifest =
                VersionManifest.read(store, subject.version().manifest());
        return new Scorer(
                subject.model().program(),
                subject.model().options().network().isPresent(),
                subject.version().number(),
                subject.model().encoding(store),
                memory,
                scoringThreads,
                forward -> {
                    boolean fits = forward.cachedBytes() <= panelCache.budgetBytes();
                    return new VersionWeights(
                            store,
                            versionManifest,
                            panelCache,
                            fits ? Optional.empty() : Optional.of(remoteProducts.of(versionManifest)),
                            new ConcurrentHashMap<>(),
                            vectorsOf(subject));
                });
    }

    @Override
    public void close() {
        scoringThreads.close();
        eviction.close();
    }
}

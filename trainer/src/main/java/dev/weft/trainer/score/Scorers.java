package dev.weft.trainer.score;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.UncheckedExecutionException;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Loop;
import dev.weft.store.Store;
import dev.weft.trainer.model.Model;
import dev.weft.trainer.version.Contents;
import dev.weft.trainer.version.Version;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;

/** Scoring on one node: its threads, and the weights that it has cached. */
public final class Scorers implements AutoCloseable {
    private static final Duration KEPT_WHEN_IDLE = Duration.ofMinutes(2);
    private static final int SCORERS_MAX = 8;

    /** What a statement scores with. It is sent to the nodes as JSON. */
    public record Subject(Model model, Version version) {}

    private final Store store;
    private final Panels panels;
    private final Holders holders;
    private final Crews crews;
    private final Loop eviction;

    private final LoadingCache<Subject, Scorer> scorers = CacheBuilder.newBuilder()
            .maximumSize(SCORERS_MAX)
            .expireAfterAccess(KEPT_WHEN_IDLE)
            .build(CacheLoader.from(this::load));

    /** @param cacheBytes for weights, off the heap. A version that needs more is scored where it is stored */
    public Scorers(ClusterNode node, Store store, int threads, long cacheBytes) {
        this.store = store;
        crews = new Crews(threads);
        panels = new Panels(store, node.clock(), cacheBytes);
        holders = new Holders(node, store, panels, crews);
        eviction = Loop.start("score-eviction", () -> Duration.ofMinutes(1), () -> panels.evict(KEPT_WHEN_IDLE, 0));
    }

    /** From now on, holds {@link #pacedThreads} to the ration, and what those of other nodes ask of this one. */
    public void rationBy(Ration ration) {
        crews.rationBy(ration);
    }

    /** Cached. It reads the version's manifest, but no weights. */
    public Scorer of(Subject subject) {
        try {
            return scorers.getUnchecked(subject);
        } catch (UncheckedExecutionException e) {
            Throwables.throwIfUnchecked(e.getCause());
            throw e;
        }
    }

    /** For the system's own scoring, and for what is {@link Scorer#isBrief brief}. */
    public ExecutorService threads() {
        return crews.prompt;
    }

    /** For the rest of clients' scoring. */
    public Executor pacedThreads() {
        return crews.paced;
    }

    private Scorer load(Subject subject) {
        Contents contents = Contents.read(store, subject.version().manifest());
        return new Scorer(
                subject.model().program(),
                subject.version().number(),
                subject.model().encoding(store),
                forward -> {
                    boolean fits = forward.stateBytes() <= panels.budgetBytes();
                    return new Weights(
                            store,
                            contents,
                            panels,
                            fits ? Optional.empty() : Optional.of(holders),
                            new ConcurrentHashMap<>());
                });
    }

    @Override
    public void close() {
        crews.close();
        eviction.close();
    }
}

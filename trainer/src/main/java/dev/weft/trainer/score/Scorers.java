package dev.weft.trainer.score;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.UncheckedExecutionException;
import dev.weft.cluster.ClusterNode;
import dev.weft.store.Store;
import dev.weft.trainer.model.Model;
import dev.weft.trainer.version.Contents;
import dev.weft.trainer.version.Version;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Scoring on one node: its threads, and the weights that it has cached. */
public final class Scorers implements AutoCloseable {
    private static final Duration KEPT_WHEN_IDLE = Duration.ofMinutes(2);
    private static final int SCORERS_MAX = 8;

    /** What a statement scores with. It is sent to the nodes as JSON. */
    public record Subject(Model model, Version version) {}

    private final Store store;
    private final Panels panels;
    private final Holders holders;
    private final ExecutorService scoringThreads;

    /** Apart from the scoring threads, which wait for these on other nodes. */
    private final ScheduledExecutorService holderThreads;

    private final LoadingCache<Subject, Scorer> scorers = CacheBuilder.newBuilder()
            .maximumSize(SCORERS_MAX)
            .expireAfterAccess(KEPT_WHEN_IDLE)
            .build(CacheLoader.from(this::load));

    /** @param cacheBytes for weights, off the heap. A version that needs more is scored where it is stored */
    public Scorers(ClusterNode node, Store store, int threads, long cacheBytes) {
        this.store = store;
        scoringThreads = Executors.newFixedThreadPool(
                threads + 1, Thread.ofPlatform().daemon().name("score-", 0).factory());
        holderThreads = Executors.newScheduledThreadPool(
                threads, Thread.ofPlatform().daemon().name("score-holder-", 0).factory());
        panels = new Panels(store, node.clock(), cacheBytes);
        holders = new Holders(node, store, panels, holderThreads);
        holderThreads.scheduleWithFixedDelay(() -> panels.evict(KEPT_WHEN_IDLE, 0), 1, 1, TimeUnit.MINUTES);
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

    /** Score on these, as their number is what bounds the memory that activations take. */
    public ExecutorService threads() {
        return scoringThreads;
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
        scoringThreads.shutdownNow();
        holderThreads.shutdownNow();
    }
}

package dev.weft.sql.trino.heap;

import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.Heap;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.execution.SqlTask;
import io.trino.execution.SqlTaskManager;
import io.trino.tpch.TextPool;
import jakarta.annotation.PostConstruct;
import jakarta.annotation.PreDestroy;
import java.lang.ref.Reference;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;

/**
 * Lets go of the text from which the catalog {@code tpch} takes its comments, soon after the last query. The
 * library holds it softly, which in a roomy heap means for twenty minutes or more, and with the serial collector for good.
 */
public final class TpchTextRelease {
    private static final Duration PERIOD = Duration.ofSeconds(5);
    private static final Duration KEPT = Duration.ofSeconds(25);

    /**
     * The largest heap in which a collection is forced. A larger one has a collector that runs by itself when idle, and
     * a full collection would pause it for too long.
     */
    private static final long COLLECTED_HEAP_BYTES_MAX = 2L << 30;

    private final Provider<SqlTaskManager> tasks;
    private BackgroundLoop loop;
    private boolean used;

    @Inject
    TpchTextRelease(Provider<SqlTaskManager> tasks) {
        this.tasks = tasks;
    }

    @PostConstruct
    public void start() {
        ReplayedTextPool.install();
        loop = BackgroundLoop.start("sample-text", () -> PERIOD, this::releaseIfIdle);
    }

    @PreDestroy
    public void stop() {
        loop.close();
    }

    private void releaseIfIdle() {
        boolean inUse = tasks.get().getAllTasks().stream().anyMatch(TpchTextRelease::usedLately);
        if (used && !inUse) {
            release();
            if (Heap.BYTES <= COLLECTED_HEAP_BYTES_MAX) {
                Heap.shrink();
            }
        }
        used = inUse;
    }

    private static boolean usedLately(SqlTask task) {
        Instant end = task.getTaskEndTime();
        return (end == null || end.plus(KEPT).isAfter(Instant.now()))
                && task.getCatalogs().orElse(Set.of()).stream()
                        .anyMatch(catalog -> catalog.getCatalogName().toString().equals("tpch"));
    }

    private static void release() {
        Object holder = TextPool.getDefaultTextPool();
        synchronized (holder) {
            PrivateField.<Reference<?>>of(holder.getClass(), "shared")
                    .get(holder)
                    .clear();
        }
    }
}

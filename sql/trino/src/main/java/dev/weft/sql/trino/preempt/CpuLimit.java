package dev.weft.sql.trino.preempt;

import static io.trino.spi.StandardErrorCode.EXCEEDED_CPU_LIMIT;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weft.sql.preempt.HotLoops;
import dev.weft.sql.preempt.Stops;
import dev.weft.sql.spi.query.CpuBudget;
import io.trino.spi.TrinoException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Stops some work of the current thread at a checkpoint, once it has spent its budget of processor time. */
public final class CpuLimit {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final ScopedValue<CpuLimit> CURRENT = ScopedValue.newInstance();

    private final long startNanos = cpuNanos();
    private final long nanosMax;
    private volatile boolean ended;
    private boolean stopped;

    private CpuLimit(long nanosMax) {
        this.nanosMax = nanosMax;
    }

    public static <T> T within(CpuBudget budget, Supplier<T> work) {
        CpuLimit limit = new CpuLimit(budget.nanosLeft());
        if (limit.nanosMax <= 0) {
            throw exceeded();
        }
        CompletableFuture.delayedExecutor(limit.nanosMax, NANOSECONDS, Runnable::run)
                .execute(() -> {
                    if (!limit.ended) {
                        HotLoops.switchOn("An analysis has run long");
                    }
                });
        try {
            T outcome = ScopedValue.where(CURRENT, limit).call(work::get);
            if (!limit.stopped) {
                return outcome;
            }
        } catch (RuntimeException e) {
            if (!limit.stopped) {
                throw e;
            }
        } finally {
            limit.ended = true;
            budget.spend(limit.spentNanos());
        }
        // It is only this work that was stopped, and not the query that asked for it.
        Stops.forget();
        throw exceeded();
    }

    static boolean isExceeded() {
        return CURRENT.isBound() && CURRENT.get().spentNanos() > CURRENT.get().nanosMax;
    }

    /** The planner would swallow a bare {@link TrinoException} from a constant, and evaluate it again. */
    static void stop() {
        CURRENT.get().stopped = true;
        throw new RuntimeException(exceeded());
    }

    private long spentNanos() {
        return cpuNanos() - startNanos;
    }

    /** The processor time of a virtual thread is not known, so all of its time counts. */
    private static long cpuNanos() {
        return Thread.currentThread().isVirtual() ? System.nanoTime() : THREADS.getCurrentThreadCpuTime();
    }

    private static TrinoException exceeded() {
        return new TrinoException(EXCEEDED_CPU_LIMIT, "Analyzing the query took too long");
    }
}

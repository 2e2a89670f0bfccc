package dev.weft.sql.preempt;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Runs the turns of splits so that none can keep one of the engine's few threads. A split is asked to yield
 * after 50 ms, but cannot do so in the midst of a row, and one row can take hours. So the engine's thread only lends each
 * turn to another thread, and stops waiting if it overruns. Turns that have overrun then take the cores in rotation.
 */
public final class TurnRunner {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long OVERRUN_CPU_NANOS = MILLISECONDS.toNanos(150);

    /**
     * A turn that runs on for this long after it was asked to pause is taken to be in one of the {@link HotLoops}. An ordinary
     * sort or join may well do so for a second, so that little counts only if its query has ended.
     */
    private static final long HEEDLESS_CPU_NANOS = SECONDS.toNanos(3);

    private static final long HEEDLESS_OF_END_CPU_NANOS = SECONDS.toNanos(1);

    private static final long SLICE_NANOS = MILLISECONDS.toNanos(50);
    private static final Executor SLICE_END =
            CompletableFuture.delayedExecutor(SLICE_NANOS, NANOSECONDS, Runnable::run);

    /** The longest wait for a core. It is bounded because whoever has a core may be inside a call that has no checkpoint. */
    private static final long CORE_WAIT_SECONDS_MAX = 30;

    private final Executor threads;
    private final Semaphore cores;
    private final LongSupplier pauseNanos;

    /** @param pauseNanos how long a turn that has overrun must wait before its next slice */
    public TurnRunner(String name, int cores, LongSupplier pauseNanos) {
        this.threads = Executors.newCachedThreadPool(work -> new TurnThread(work, name));
        this.cores = new Semaphore(cores, true);
        this.pauseNanos = pauseNanos;
    }

    /** Returns when the work is done or has overrun. The account is told of the processor time as it goes, in nanoseconds. */
    public <T> CompletableFuture<T> run(LongConsumer account, Supplier<T> work) {
        return run(account, work, () -> true);
    }

    /** The same, but it also returns once the caller is no longer patient, as it may not be with work that is blocked. */
    public <T> CompletableFuture<T> run(LongConsumer account, Supplier<T> work, BooleanSupplier patient) {
        Turn turn = new Turn(this, account);
        CompletableFuture<T> result = CompletableFuture.supplyAsync(() -> turn.take(work), threads);
        while (!result.isDone() && !turn.pauseIfOverrun() && patient.getAsBoolean()) {
            try {
                result.get(SLICE_NANOS, NANOSECONDS);
            } catch (TimeoutException | ExecutionException _) {
                // The caller finds a failure in the result.
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                break;
            }
        }
        return result;
    }

    /**
     * Takes over the turn of the current thread, if it has one, once that has used so much processor time. From then on it has this
     * runner's cores and pauses, and that account. This is for work that finds out only on the way whose it is.
     */
    public void takeOverAfter(Duration cpuTime, LongConsumer account) {
        if (Thread.currentThread() instanceof TurnThread thread) {
            thread.succession = new Succession(this, cpuTime.toNanos(), account);
        }
    }

    record Succession(TurnRunner runner, long afterCpuNanos, LongConsumer account) {}

    private static final class Turn {
        private TurnRunner runner;
        private LongConsumer account;
        private TurnThread thread;
        private long startCpuNanos;
        private long chargedCpuNanos;
        private long askedCpuNanos;
        private boolean hasCore;

        Turn(TurnRunner runner, LongConsumer account) {
            this.runner = runner;
            this.account = account;
        }

        <T> T take(Supplier<T> work) {
            synchronized (this) {
                thread = (TurnThread) Thread.currentThread();
                startCpuNanos = THREADS.getCurrentThreadCpuTime();
                chargedCpuNanos = startCpuNanos;
            }
            try (var _ = BlindAllocation.begin()) {
                return work.get();
            } finally {
                synchronized (this) {
                    thread.pause = null;
                    thread.succession = null;
                    thread = null;
                }
                endSlice();
            }
        }

        synchronized boolean pauseIfOverrun() {
            if (thread == null || THREADS.getThreadCpuTime(thread.threadId()) - startCpuNanos < OVERRUN_CPU_NANOS) {
                return false;
            }
            askToPause();
            watch();
            return true;
        }

        private synchronized void askToPause() {
            if (thread != null) {
                thread.pause = this::pause;
                askedCpuNanos = THREADS.getThreadCpuTime(thread.threadId());
            }
        }

        /** Watches a turn for as long as it runs. */
        private synchronized void watch() {
            if (thread == null) {
                return;
            }
            if (thread.pause != null
                    && THREADS.getThreadCpuTime(thread.threadId()) - askedCpuNanos
                            > (thread.isInterrupted() ? HEEDLESS_OF_END_CPU_NANOS : HEEDLESS_CPU_NANOS)) {
                HotLoops.switchOn("A query has run long without a checkpoint");
            }
            SLICE_END.execute(this::watch);
        }

        private void pause() {
            thread.pause = null;
            endSlice();
            if (thread.succession instanceof Succession next
                    && chargedCpuNanos - startCpuNanos > next.afterCpuNanos()) {
                runner = next.runner();
                account = next.account();
            }
            try {
                hasCore = runner.cores.tryAcquire(CORE_WAIT_SECONDS_MAX, SECONDS);
                NANOSECONDS.sleep(runner.pauseNanos.getAsLong());
            } catch (InterruptedException _) {
                // The next checkpoint ends the turn.
                Thread.currentThread().interrupt();
            }
            SLICE_END.execute(this::askToPause);
        }

        private void endSlice() {
            long cpuNanos = THREADS.getCurrentThreadCpuTime();
            account.accept(cpuNanos - chargedCpuNanos);
            chargedCpuNanos = cpuNanos;
            if (hasCore) {
                hasCore = false;
                runner.cores.release();
            }
        }
    }
}

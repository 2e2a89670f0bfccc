package dev.weft.sql.trino.preempt;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.weft.sql.spi.statement.CpuAccount;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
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
    private static final long SLICE_NANOS = MILLISECONDS.toNanos(50);

    /** The longest wait for a core. It is bounded because whoever has a core may be inside a call that has no checkpoint. */
    private static final long CORE_WAIT_SECONDS_MAX = 30;

    private final Executor threads = Executors.newCachedThreadPool(TurnThread::new);
    private final Semaphore cores;
    private final LongSupplier pauseNanos;

    /** @param pauseNanos how long a turn that has overrun must wait before its next slice */
    public TurnRunner(int cores, LongSupplier pauseNanos) {
        this.cores = new Semaphore(cores, true);
        this.pauseNanos = pauseNanos;
    }

    /** Returns when the work is done or has overrun. The account is charged as it goes. */
    public <T> CompletableFuture<T> run(CpuAccount account, Supplier<T> work) {
        Turn turn = new Turn(account);
        CompletableFuture<T> result = CompletableFuture.supplyAsync(() -> turn.take(work), threads);
        while (!result.isDone() && !turn.throttleIfOverrun()) {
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

    private final class Turn {
        private final CpuAccount account;
        private TurnThread thread;
        private long startCpuNanos;
        private long chargedCpuNanos;
        private boolean hasCore;
        private long sliceEndNanos = System.nanoTime();

        Turn(CpuAccount account) {
            this.account = account;
        }

        <T> T take(Supplier<T> work) {
            synchronized (this) {
                thread = (TurnThread) Thread.currentThread();
                startCpuNanos = THREADS.getCurrentThreadCpuTime();
                chargedCpuNanos = startCpuNanos;
            }
            try {
                return ScopedValue.where(CpuAccount.CURRENT, account).call(work::get);
            } finally {
                synchronized (this) {
                    thread.throttle = null;
                    thread = null;
                }
                endSlice();
            }
        }

        synchronized boolean throttleIfOverrun() {
            if (thread == null || THREADS.getThreadCpuTime(thread.threadId()) - startCpuNanos < OVERRUN_CPU_NANOS) {
                return false;
            }
            thread.throttle = this::throttle;
            return true;
        }

        private void throttle() {
            if (System.nanoTime() - sliceEndNanos < 0) {
                return;
            }
            endSlice();
            try {
                hasCore = cores.tryAcquire(CORE_WAIT_SECONDS_MAX, SECONDS);
                NANOSECONDS.sleep(pauseNanos.getAsLong());
            } catch (InterruptedException _) {
                // The next checkpoint ends the turn.
                Thread.currentThread().interrupt();
            }
            sliceEndNanos = System.nanoTime() + SLICE_NANOS;
        }

        private void endSlice() {
            long cpuNanos = THREADS.getCurrentThreadCpuTime();
            account.charge(cpuNanos - chargedCpuNanos);
            chargedCpuNanos = cpuNanos;
            if (hasCore) {
                hasCore = false;
                cores.release();
            }
        }
    }
}

package dev.weft.training.scoring;

import com.google.common.base.Throwables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Numbered pieces of work, which the caller shares with those threads of a pool that come free in time. It waits only for the
 * helpers that have begun, so it may be one of that pool's threads itself.
 */
final class SharedPieces {
    /** Takes pieces by {@link #next} until none is left. */
    interface Worker {
        void work(SharedPieces pieces);
    }

    private final int count;
    private final List<Throwable> failures = new ArrayList<>();
    private final Set<Thread> helping = new HashSet<>();
    private int taken;

    /** Is dropped at the end, so that a helper which is still waiting for a thread holds on to no rows. */
    private Optional<Worker> worker;

    private SharedPieces(int count, Worker worker) {
        this.count = count;
        this.worker = Optional.of(worker);
    }

    /** Returns, or throws the first failure, once no thread is working any more. */
    static void run(int count, int threads, Executor pool, Worker worker) {
        var pieces = new SharedPieces(count, worker);
        try {
            for (int helper = 1; helper < Math.min(threads, count); helper++) {
                pool.execute(pieces::help);
            }
            worker.work(pieces);
        } catch (RuntimeException | Error e) {
            pieces.fail(e);
        }
        pieces.finish();
    }

    /** The number of a piece that no one else has, or -1. */
    synchronized int next() {
        return taken < count && failures.isEmpty() ? taken++ : -1;
    }

    private void help() {
        try {
            join().ifPresent(joined -> joined.work(this));
        } catch (RuntimeException | Error e) {
            fail(e);
        } finally {
            leave();
        }
    }

    private synchronized Optional<Worker> join() {
        helping.add(Thread.currentThread());
        return worker;
    }

    private synchronized void leave() {
        helping.remove(Thread.currentThread());
        notifyAll();
    }

    private synchronized void fail(Throwable failure) {
        failures.add(failure);
        helping.forEach(Thread::interrupt);
    }

    private synchronized void finish() {
        worker = Optional.empty();
        boolean interrupted = false;
        while (!helping.isEmpty()) {
            try {
                wait();
            } catch (InterruptedException _) {
                interrupted = true;
                fail(ScoringThrottle.cancelled());
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
        failures.stream().findFirst().ifPresent(Throwables::throwIfUnchecked);
    }
}

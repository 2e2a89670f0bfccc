package dev.weft.executor.run;

import dev.weft.executor.memory.MemoryPool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The threads of a run. When one fails they all stop, and the run's memory is freed only after the last has left it.
 */
final class RunThreads {
    interface Duty {
        void perform() throws IOException, InterruptedException;
    }

    private final MemoryPool pool;
    private final BiConsumer<Integer, Throwable> onFailure;
    private final List<Thread> running = new ArrayList<>();
    private boolean stopped;

    RunThreads(MemoryPool pool, BiConsumer<Integer, Throwable> onFailure) {
        this.pool = pool;
        this.onFailure = onFailure;
    }

    /**
     * @param peer the node to blame for an I/O error, or -1
     * @return false if the run has already stopped
     */
    synchronized boolean start(String name, int peer, Duty duty) {
        if (stopped || !pool.enter()) {
            return false;
        }
        running.add(Thread.ofPlatform().daemon().name("train-" + name).start(() -> {
            try {
                duty.perform();
            } catch (IOException e) {
                fail(peer, e);
            } catch (InterruptedException | RuntimeException | Error e) {
                fail(-1, e);
            } finally {
                forgetThisThread();
                pool.leave();
            }
        }));
        return true;
    }

    /** A thread that has ended still refers to its duty, and so to all that the duty has read. */
    private synchronized void forgetThisThread() {
        running.remove(Thread.currentThread());
    }

    void fail(int peer, Throwable cause) {
        if (stop()) {
            onFailure.accept(peer, cause);
        }
    }

    /**
     * Stops all threads, and returns true unless they were stopped already. An interrupt also closes the channel that a
     * thread is blocked on.
     */
    synchronized boolean stop() {
        if (stopped) {
            return false;
        }
        stopped = true;
        running.stream().filter(thread -> thread != Thread.currentThread()).forEach(Thread::interrupt);
        pool.leave();
        return true;
    }

    synchronized boolean isStopped() {
        return stopped;
    }
}

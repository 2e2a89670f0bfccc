package dev.weft.training.scoring;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that score. Their number is what bounds the memory that activations take. Work that waits for the quota
 * of processor time has threads of its own, so that it holds up neither a job's held-out loss nor a client's few rows;
 * and so has the work that is done for other nodes, whose threads wait for it.
 */
final class ScoringThreads implements AutoCloseable {
    /**
     * How many requests from other nodes may wait. Each holds its activations on the heap, and there may be hundreds of
     * nodes that send them.
     */
    private static final int PACED_VISITS_WAITING_MAX = 8;

    private final List<ExecutorService> all = new ArrayList<>();
    private volatile CpuQuota cpuQuota;

    final int cores;
    final ExecutorService prompt;
    final Executor paced;
    final Executor promptVisits;

    /** Runs other nodes' paced requests, and rejects them when too many are waiting. */
    final Executor pacedVisits;

    ScoringThreads(int threads) {
        cores = threads;
        prompt = pool("score-", threads + 1, new LinkedBlockingQueue<>());
        paced = pacing(pool("score-paced-", threads + 1, new LinkedBlockingQueue<>()));
        promptVisits = pool("score-holder-", threads, new LinkedBlockingQueue<>());
        pacedVisits = pacing(pool("score-holder-paced-", threads, new ArrayBlockingQueue<>(PACED_VISITS_WAITING_MAX)));
    }

    void limitBy(CpuQuota cpuQuota) {
        this.cpuQuota = cpuQuota;
    }

    /** Makes a pool keep to the quota. A node that is still starting has no quota, and does not train. */
    private Executor pacing(Executor pool) {
        return work -> pool.execute(cpuQuota == null ? work : () -> ScoringThrottle.run(cpuQuota, work));
    }

    private ExecutorService pool(String name, int threads, BlockingQueue<Runnable> waiting) {
        var pool = new ThreadPoolExecutor(
                threads,
                threads,
                1,
                TimeUnit.MINUTES,
                waiting,
                Thread.ofPlatform().daemon().name(name, 0).factory());
        pool.allowCoreThreadTimeOut(true);
        all.add(pool);
        return pool;
    }

    @Override
    public void close() {
        all.forEach(ExecutorService::shutdownNow);
    }
}

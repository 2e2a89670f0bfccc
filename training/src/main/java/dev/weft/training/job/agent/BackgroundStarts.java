package dev.weft.training.job.agent;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import dev.weft.training.job.protocol.JobCalls.StartAnswer;
import dev.weft.training.job.protocol.RunId;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Starts runs on threads of their own. A start binds the job's program, which takes seconds on a cold node. On the
 * virtual thread of the call it would keep a small node's only carrier thread, and the node would answer nobody.
 */
final class BackgroundStarts {
    private static final int RUNS_REMEMBERED = 1_000;

    /** The driver hears from a node that is still starting about as often as from one that reports. */
    private static final Duration ANSWER_WITHIN = Duration.ofSeconds(2);

    private final Map<RunId, FutureTask<Boolean>> byRun = CacheBuilder.newBuilder()
            .maximumSize(RUNS_REMEMBERED)
            .<RunId, FutureTask<Boolean>>build()
            .asMap();

    /** @param start is run once however often this is asked, and returns whether the node takes part */
    StartAnswer ask(RunId run, Callable<Boolean> start) throws InterruptedException {
        FutureTask<Boolean> task = new FutureTask<>(start);
        FutureTask<Boolean> earlier = byRun.putIfAbsent(run, task);
        if (earlier == null) {
            Thread.ofPlatform().daemon().name("train-start").start(task);
        }
        try {
            boolean started = (earlier == null ? task : earlier).get(ANSWER_WITHIN.toNanos(), TimeUnit.NANOSECONDS);
            return started ? StartAnswer.STARTED : StartAnswer.OUTDATED;
        } catch (TimeoutException _) {
            return StartAnswer.STARTING;
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(e.getCause());
            throw new IllegalStateException(e.getCause());
        }
    }
}

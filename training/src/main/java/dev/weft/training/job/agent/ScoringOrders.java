package dev.weft.training.job.agent;

import com.google.common.base.Throwables;
import dev.weft.cluster.base.ClusterException;
import dev.weft.training.job.protocol.JobCalls.ScoreAnswer;
import dev.weft.training.job.protocol.JobCalls.Scored;
import dev.weft.training.job.protocol.JobCalls.Scoring;
import java.time.Duration;
import java.util.BitSet;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Carries out each of an attempt's orders to score once, however often it arrives. In a second pass a node would wait for peers that never come. */
final class ScoringOrders {
    private final BitSet begun = new BitSet();
    private final SortedMap<Integer, FutureTask<Scored>> awaited = new TreeMap<>();

    ScoreAnswer ask(Scoring order, Duration patience, Callable<Scored> score) throws InterruptedException {
        FutureTask<Scored> task = taskOf(order, score);
        try {
            return new ScoreAnswer(Optional.of(task.get(patience.toNanos(), TimeUnit.NANOSECONDS)));
        } catch (TimeoutException _) {
            return new ScoreAnswer(Optional.empty());
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw new IllegalStateException(e.getCause());
        }
    }

    private synchronized FutureTask<Scored> taskOf(Scoring order, Callable<Scored> score) {
        awaited.headMap(order.oldestAwaited()).clear();
        if (!begun.get(order.number())) {
            begun.set(order.number());
            var task = new FutureTask<>(score);
            awaited.put(order.number(), task);
            Thread.ofVirtual().name("score-" + order.run()).start(task);
        }
        return Optional.ofNullable(awaited.get(order.number()))
                .orElseThrow(() -> new ClusterException("The order to score is no longer awaited"));
    }
}

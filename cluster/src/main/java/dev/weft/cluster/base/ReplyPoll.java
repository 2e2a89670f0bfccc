package dev.weft.cluster.base;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.Predicate;

/** Asks many nodes at once, without waiting for the slowest. */
public final class ReplyPoll {
    private ReplyPoll() {}

    /**
     * Gathers answers until they are enough, or all have answered or failed, or the time is up. Stragglers finish in
     * the background, so each question needs a deadline of its own.
     */
    public static <T, A> List<A> gather(
            Collection<T> targets, Function<T, A> ask, Predicate<List<A>> enough, Duration timeout, Executor threads) {
        BlockingQueue<Optional<A>> results = new LinkedBlockingQueue<>();
        for (T target : targets) {
            threads.execute(() -> {
                try {
                    results.add(Optional.of(ask.apply(target)));
                } catch (ClusterException _) {
                    results.add(Optional.empty());
                }
            });
        }
        Deadline deadline = Deadline.after(timeout);
        List<A> answers = new ArrayList<>();
        try {
            for (int awaited = targets.size(); awaited > 0 && !enough.test(answers); awaited--) {
                Optional<A> result = results.poll(deadline.remaining().toNanos(), NANOSECONDS);
                if (result == null) {
                    break;
                }
                result.ifPresent(answers::add);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return answers;
    }
}

package dev.weft.cluster.base;

import com.google.common.base.Throwables;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Makes many blocking calls at once. The caller needs all of them to succeed ({@link #run}), or every answer that can be
 * had ({@link #ask}), or only enough answers ({@link #gather}).
 */
public final class FanOut {
    private static final Logger log = Logger.get(FanOut.class);
    private static final long CHECK_EVERY_MILLIS = 500;

    private FanOut() {}

    /** Makes a call for each item. The first failure interrupts the others, and none outlives the method. */
    public static <T> void run(Collection<T> items, Consumer<T> call) {
        run(items, call, () -> {});
    }

    /** @param check runs now and then while calls are slow, and may throw to end them */
    public static <T> void run(Collection<T> items, Consumer<T> call, Runnable check) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            CompletionService<Void> calls = new ExecutorCompletionService<>(threads);
            items.forEach(item -> calls.submit(() -> call.accept(item), null));
            try {
                await(calls, items.size(), check);
            } finally {
                threads.shutdownNow();
            }
        }
    }

    /** Waits for every call, and returns the answers by their targets' keys. A call that fails gives no answer. */
    public static <T, K, A> Map<K, A> ask(
            Collection<T> targets, Function<T, K> key, Function<T, A> ask, Executor threads) {
        Map<K, CompletableFuture<Optional<A>>> calls = new LinkedHashMap<>();
        for (T target : targets) {
            calls.put(key.apply(target), CompletableFuture.supplyAsync(() -> answerOf(target, ask), threads));
        }
        Map<K, A> answers = new LinkedHashMap<>();
        calls.forEach((target, call) -> call.join().ifPresent(answer -> answers.put(target, answer)));
        return answers;
    }

    /**
     * Gathers answers until they are enough, or all have answered or failed, or the time is up. Stragglers finish in
     * the background, so each question needs a deadline of its own.
     */
    public static <T, A> List<A> gather(
            Collection<T> targets, Function<T, A> ask, Predicate<List<A>> enough, Duration timeout, Executor threads) {
        BlockingQueue<Optional<A>> results = new LinkedBlockingQueue<>();
        for (T target : targets) {
            threads.execute(() -> results.add(answerOf(target, ask)));
        }
        Deadline deadline = Deadline.after(timeout);
        List<A> answers = new ArrayList<>();
        try {
            for (int awaited = targets.size(); awaited > 0 && !enough.test(answers); awaited--) {
                Optional<A> result = results.poll(deadline.remaining().toNanos(), TimeUnit.NANOSECONDS);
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

    private static <T, A> Optional<A> answerOf(T target, Function<T, A> ask) {
        try {
            return Optional.ofNullable(ask.apply(target));
        } catch (ClusterException e) {
            log.debug("No answer from %s: %s", target, e.getMessage());
            return Optional.empty();
        }
    }

    private static void await(CompletionService<Void> calls, int count, Runnable check) {
        try {
            for (int left = count; left > 0; ) {
                Future<Void> done = calls.poll(CHECK_EVERY_MILLIS, TimeUnit.MILLISECONDS);
                if (done == null) {
                    check.run();
                } else {
                    done.get();
                    left--;
                }
            }
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(e.getCause());
            throw new IllegalStateException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CancellationException("Interrupted");
        }
    }
}

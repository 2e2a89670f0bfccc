package dev.weft.cluster.base;

import com.google.common.base.Throwables;
import java.util.Collection;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Makes many blocking calls at once. The first failure interrupts the others, and none outlives the method. */
public final class FanOut {
    private static final long CHECK_EVERY_MILLIS = 500;

    private FanOut() {}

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

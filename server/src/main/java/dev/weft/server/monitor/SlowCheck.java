package dev.weft.server.monitor;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.cluster.base.Deadline;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A check that gives its last result while it is overdue. A slow catalog is slow on all gateways at once, and a load
 * balancer whose probes time out would then have none left. See journal/estate.md.
 */
final class SlowCheck<T> implements Supplier<T> {
    private static final Duration OVERDUE = Duration.ofMillis(500);
    private static final Duration GLANCE = Duration.ofMillis(50);

    private final Supplier<T> check;
    private final BooleanSupplier isOnlySlow;
    private Optional<Run<T>> run = Optional.empty();
    private volatile Optional<T> last = Optional.empty();

    private record Run<T>(Future<T> result, Deadline overdue) {}

    /** @param isOnlySlow whether the last result is likely to hold. Otherwise the check is waited for */
    SlowCheck(Supplier<T> check, BooleanSupplier isOnlySlow) {
        this.check = check;
        this.isOnlySlow = isOnlySlow;
    }

    @Override
    public T get() {
        Run<T> current = current();
        while (true) {
            try {
                return requireNonNull(Uninterruptibles.getUninterruptibly(current.result(), GLANCE));
            } catch (TimeoutException _) {
                if (current.overdue().passed() && last.isPresent() && isOnlySlow.getAsBoolean()) {
                    return last.orElseThrow();
                }
            } catch (ExecutionException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    private synchronized Run<T> current() {
        Run<T> current = run.filter(begun -> !begun.result().isDone())
                .orElseGet(() -> new Run<>(
                        CompletableFuture.supplyAsync(this::checkNow, Thread::startVirtualThread),
                        Deadline.after(OVERDUE)));
        run = Optional.of(current);
        return current;
    }

    private T checkNow() {
        T result = check.get();
        last = Optional.of(result);
        return result;
    }
}

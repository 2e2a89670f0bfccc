package dev.weft.sql.feed;

import com.google.common.base.Throwables;
import io.trino.spi.function.table.TableFunctionProcessorState;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Work that a table function waits for. Trino's few threads must not block, or other queries would stand still. */
public final class Background<T> implements AutoCloseable {
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final Thread thread;

    public Background(Supplier<T> work) {
        thread = Thread.ofPlatform()
                .daemon()
                .name("table-function")
                .start(() -> result.completeAsync(() -> UserErrors.reported(work), Runnable::run));
    }

    public boolean isDone() {
        return result.isDone();
    }

    public TableFunctionProcessorState blocked() {
        return TableFunctionProcessorState.Blocked.blocked(result.handle((_, _) -> null));
    }

    public T result() {
        if (result.isCompletedExceptionally()) {
            Throwables.throwIfUnchecked(result.exceptionNow());
        }
        return result.resultNow();
    }

    @Override
    public void close() {
        if (!result.isDone()) {
            thread.interrupt();
        }
    }
}

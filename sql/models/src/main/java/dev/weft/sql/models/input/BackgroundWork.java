package dev.weft.sql.models.input;

import com.google.common.base.Throwables;
import dev.weft.sql.spi.statement.CpuAccount;
import io.trino.spi.function.table.TableFunctionProcessorState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;

/** Work that a table function waits for. Trino's few threads must not block, or other queries would stand still. */
public final class BackgroundWork<T> implements AutoCloseable {
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private final FutureTask<T> task;

    public BackgroundWork(Executor executor, Supplier<T> work) {
        this(executor, CpuAccount.current(), work);
    }

    public BackgroundWork(Executor executor, CpuAccount account, Supplier<T> work) {
        task = new FutureTask<>(() -> account.charging(() -> UserErrors.reported(work))) {
            @Override
            protected void done() {
                done.complete(null);
            }
        };
        executor.execute(task);
    }

    public boolean isDone() {
        return task.isDone();
    }

    public TableFunctionProcessorState blocked() {
        return TableFunctionProcessorState.Blocked.blocked(done.copy());
    }

    public T result() {
        if (task.state() == FutureTask.State.FAILED) {
            Throwables.throwIfUnchecked(task.exceptionNow());
        }
        return task.resultNow();
    }

    @Override
    public void close() {
        task.cancel(true);
    }
}

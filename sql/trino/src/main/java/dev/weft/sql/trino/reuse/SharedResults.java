package dev.weft.sql.trino.reuse;

import static io.trino.spi.StandardErrorCode.GENERIC_INTERNAL_ERROR;

import io.trino.dispatcher.DispatchQuery;
import io.trino.execution.TaskId;
import io.trino.execution.buffer.CompressionCodec;
import io.trino.execution.buffer.PagesSerdeFactory;
import io.trino.execution.buffer.PagesSerdes;
import io.trino.spi.QueryId;
import io.trino.spi.TrinoException;
import io.trino.spi.block.BlockEncodingSerde;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;

/** The shared results of the statements that run on this gateway. Each is kept until its statement ends. */
public final class SharedResults {
    /** A statement that is restarted computes its results anew. */
    private record Key(int attempt, SharedResultHandle result) {}

    private final Path folder;
    private final LongConsumer diskSpace;
    private final PagesSerdeFactory serde;
    private final Map<QueryId, Map<Key, PageSpool>> winners = new HashMap<>();

    /** @param diskSpace as for a {@link PageSpool} */
    public SharedResults(Path folder, LongConsumer diskSpace, BlockEncodingSerde blocks) {
        this.folder = folder;
        this.diskSpace = diskSpace;
        serde = PagesSerdes.createSpillingPagesSerdeFactory(blocks, CompressionCodec.NONE);
    }

    /** Must be called before a statement with shared results is scheduled. */
    public void expect(DispatchQuery query) {
        QueryId id = query.getQueryId();
        synchronized (this) {
            winners.putIfAbsent(id, new HashMap<>());
        }
        CancelledStages.watch(id);
        query.addStateChangeListener(state -> {
            if (state.isDone()) {
                forget(id).values().forEach(PageSpool::close);
                CancelledStages.forget(id);
            }
        });
    }

    public synchronized boolean areUsedBy(QueryId query) {
        return winners.containsKey(query);
    }

    private synchronized Map<Key, PageSpool> forget(QueryId query) {
        return Optional.ofNullable(winners.remove(query)).orElse(Map.of());
    }

    PagesSerdeFactory serde() {
        return serde;
    }

    PageSpool newSpool() {
        return new PageSpool(folder, diskSpace);
    }

    synchronized Optional<PageSpool> winner(TaskId task, SharedResultHandle result) {
        return Optional.ofNullable(winnersOf(task).get(new Key(task.attemptId(), result)));
    }

    /** Returns whether a spool whose input has ended is the first that is complete. If so, it is no longer the caller's to close. */
    synchronized boolean offer(TaskId task, SharedResultHandle result, PageSpool spool) {
        return !CancelledStages.include(task)
                && winnersOf(task).putIfAbsent(new Key(task.attemptId(), result), spool) == null;
    }

    private Map<Key, PageSpool> winnersOf(TaskId task) {
        Map<Key, PageSpool> results = winners.get(task.queryId());
        if (results == null) {
            throw new TrinoException(
                    GENERIC_INTERNAL_ERROR, "The statement has ended, or does not run on this gateway");
        }
        return results;
    }
}

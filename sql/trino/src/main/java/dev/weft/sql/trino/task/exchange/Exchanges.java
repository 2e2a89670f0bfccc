package dev.weft.sql.trino.task.exchange;

import com.google.inject.Inject;
import dev.weft.cluster.ClusterNode;
import dev.weft.sql.trino.heap.HeapGuard;
import dev.weft.sql.trino.task.host.TaskHosts;
import io.airlift.units.DataSize;
import io.opentelemetry.api.trace.Span;
import io.trino.FeaturesConfig.DataIntegrityVerification;
import io.trino.execution.TaskFailureListener;
import io.trino.memory.context.LocalMemoryContext;
import io.trino.operator.DirectExchangeBuffer;
import io.trino.operator.DirectExchangeClient;
import io.trino.operator.DirectExchangeClientConfig;
import io.trino.operator.DirectExchangeClientSupplier;
import io.trino.operator.ForExchange;
import io.trino.operator.RetryPolicy;
import io.trino.operator.StreamingDirectExchangeBuffer;
import io.trino.spi.QueryId;
import io.trino.spi.exchange.ExchangeId;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/**
 * The readers of tasks' output. Those that outlive a restart of their query get a {@link ResultBuffer}, since Trino's own
 * needs an external store for large results.
 */
public final class Exchanges implements DirectExchangeClientSupplier {
    /** How Trino names the reader from which a client is served. */
    private static final String OF_A_CLIENT = "query-results-exchange-";

    private final String self;
    private final DirectExchangeClientConfig config;
    private final TaskHosts hosts;
    private final HeapGuard heap;
    private final ResultSlots slots;
    private final ResultSlots.Owners owners;
    private final ScheduledExecutorService scheduler;
    private final Executor callbacks;

    @Inject
    Exchanges(
            ClusterNode node,
            TaskHosts hosts,
            HeapGuard heap,
            ResultSlots.Owners owners,
            DirectExchangeClientConfig config,
            @ForExchange ScheduledExecutorService scheduler) {
        this.self = node.self().address().toString();
        this.config = config;
        this.hosts = hosts;
        this.heap = heap;
        this.owners = owners;
        this.slots = new ResultSlots(config.getMaxBufferSize().toBytes());
        this.scheduler = scheduler;
        this.callbacks = Executors.newFixedThreadPool(
                2 + node.self().cores(),
                Thread.ofPlatform().daemon().name("exchange-", 0).factory());
    }

    @Override
    public DirectExchangeClient get(
            QueryId query,
            ExchangeId exchange,
            Span span,
            LocalMemoryContext memory,
            TaskFailureListener failures,
            RetryPolicy retries) {
        boolean outlivesRestarts = retries == RetryPolicy.QUERY;
        DirectExchangeBuffer buffer = outlivesRestarts
                ? new ResultBuffer(scheduler, config.getMaxBufferSize().toBytes())
                : new StreamingDirectExchangeBuffer(scheduler, config.getMaxBufferSize());
        ResultSlots.Claim claim = slots.claim(
                exchange.getId().startsWith(OF_A_CLIENT) ? Optional.of(owners.of(query)) : Optional.empty());
        var calls =
                new PageCalls(hosts, heap, claim, config.getMaxResponseSize().toBytes() / 2);
        // TaskCalls checks the pages, and each read acknowledges the one before.
        return new DirectExchangeClient(
                self,
                DataIntegrityVerification.NONE,
                buffer,
                DataSize.ofBytes(calls.bytesMax()),
                config.getConcurrentRequestMultiplier(),
                config.getMaxErrorDuration(),
                false,
                calls,
                scheduler,
                memory,
                callbacks,
                failures) {
            /** Finishes without waiting until the reads of an earlier attempt have given up on their dead node. */
            @Override
            public boolean isFinished() {
                return outlivesRestarts ? buffer.isFinished() : super.isFinished();
            }

            @Override
            public synchronized void close() {
                super.close();
                claim.close();
            }
        };
    }
}

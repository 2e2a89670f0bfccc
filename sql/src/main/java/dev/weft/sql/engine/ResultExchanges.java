package dev.weft.sql.engine;

import com.google.inject.Inject;
import io.airlift.http.client.HttpClient;
import io.airlift.node.NodeInfo;
import io.airlift.units.DataSize;
import io.opentelemetry.api.trace.Span;
import io.trino.FeaturesConfig;
import io.trino.FeaturesConfig.DataIntegrityVerification;
import io.trino.execution.TaskFailureListener;
import io.trino.memory.context.LocalMemoryContext;
import io.trino.operator.DirectExchangeClient;
import io.trino.operator.DirectExchangeClientConfig;
import io.trino.operator.DirectExchangeClientFactory;
import io.trino.operator.DirectExchangeClientSupplier;
import io.trino.operator.ForExchange;
import io.trino.operator.RetryPolicy;
import io.trino.spi.QueryId;
import io.trino.spi.exchange.ExchangeId;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** Gives the exchanges of restartable queries a {@link ResultBuffer}, since Trino's own needs an external store for large results. */
final class ResultExchanges implements DirectExchangeClientSupplier {
    private final DirectExchangeClientFactory plain;
    private final NodeInfo node;
    private final DataIntegrityVerification verification;
    private final DirectExchangeClientConfig config;
    private final HttpClient http;
    private final ScheduledExecutorService scheduler;
    private final Executor callbacks = Executors.newFixedThreadPool(
            8, Thread.ofPlatform().daemon().name("results-", 0).factory());

    @Inject
    ResultExchanges(
            DirectExchangeClientFactory plain,
            NodeInfo node,
            FeaturesConfig features,
            DirectExchangeClientConfig config,
            @ForExchange HttpClient http,
            @ForExchange ScheduledExecutorService scheduler) {
        this.plain = plain;
        this.node = node;
        this.verification = features.getExchangeDataIntegrityVerification();
        this.config = config;
        this.http = http;
        this.scheduler = scheduler;
    }

    @Override
    public DirectExchangeClient get(
            QueryId query,
            ExchangeId exchange,
            Span span,
            LocalMemoryContext memory,
            TaskFailureListener failures,
            RetryPolicy retries) {
        if (retries != RetryPolicy.QUERY) {
            return plain.get(query, exchange, span, memory, failures, retries);
        }
        ResultBuffer buffer =
                new ResultBuffer(scheduler, config.getMaxBufferSize().toBytes());
        DataSize responseSize = DataSize.ofBytes(config.getMaxResponseSize().toBytes() / 2);
        return new DirectExchangeClient(
                node.getExternalAddress(),
                verification,
                buffer,
                responseSize,
                config.getConcurrentRequestMultiplier(),
                config.getMaxErrorDuration(),
                config.isAcknowledgePages(),
                http,
                scheduler,
                memory,
                callbacks,
                failures) {
            /** Does not wait until the requests of an earlier attempt have given up on their dead node. */
            @Override
            public boolean isFinished() {
                return buffer.isFinished();
            }
        };
    }
}

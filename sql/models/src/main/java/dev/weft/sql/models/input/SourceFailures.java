package dev.weft.sql.models.input;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.rpc.RemoteFailure;
import dev.weft.executor.memory.OutOfBudgetException;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.store.LostFileException;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.LostSource;
import dev.weft.training.input.SuspectFailure;
import dev.weft.training.job.control.Diagnosis;
import io.trino.spi.ErrorCode;
import io.trino.spi.ErrorType;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says whose fault it is that a source's query failed, by the error's code and the types of its causes. */
public final class SourceFailures {
    /** The errors of a query that is too large in itself, unlike one that other queries have crowded out. */
    private static final Set<ErrorCode> OVER_A_LIMIT = Stream.of(
                    StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT,
                    StandardErrorCode.EXCEEDED_GLOBAL_MEMORY_LIMIT,
                    StandardErrorCode.EXCEEDED_FUNCTION_MEMORY_LIMIT,
                    StandardErrorCode.EXCEEDED_SPILL_LIMIT,
                    StandardErrorCode.EXCEEDED_CPU_LIMIT,
                    StandardErrorCode.EXCEEDED_TIME_LIMIT,
                    StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES,
                    StandardErrorCode.OPTIMIZER_TIMEOUT,
                    StandardErrorCode.PAGE_TOO_LARGE,
                    StandardErrorCode.QUERY_HAS_TOO_MANY_STAGES)
            .map(StandardErrorCode::toErrorCode)
            .collect(Collectors.toUnmodifiableSet());

    /** The codes that the engine gives to an exception that it does not know. */
    private static final Set<ErrorCode> UNNAMED = Stream.of(
                    StandardErrorCode.GENERIC_INTERNAL_ERROR,
                    StandardErrorCode.COMPILER_ERROR,
                    StandardErrorCode.FUNCTION_IMPLEMENTATION_ERROR)
            .map(StandardErrorCode::toErrorCode)
            .collect(Collectors.toUnmodifiableSet());

    /** The engine blames its client for these. A scan meets them when it is cancelled, or has stood in a queue for minutes. */
    private static final Set<ErrorCode> ENDED_FROM_OUTSIDE =
            Set.of(StandardErrorCode.USER_CANCELED.toErrorCode(), StandardErrorCode.ABANDONED_QUERY.toErrorCode());

    /** What a node that is stopping or overloaded throws in a query, besides what it throws in any work. */
    private static final List<Class<? extends Throwable>> OF_A_TROUBLED_NODE = List.of(
            RejectedExecutionException.class,
            TimeoutException.class,
            OutOfBudgetException.class,
            OutOfMemoryError.class);

    private SourceFailures() {}

    /**
     * The outcome of some queries, or nothing if their tables are gone, out of the cluster's reach or no longer suit them. A fault of the
     * cluster itself, or a cancellation, is thrown, since it says nothing of the tables.
     */
    public static <T> Optional<T> unlessUnreadable(InternalQueries queries, Supplier<T> work) {
        try {
            return Optional.of(work.get());
        } catch (TrinoException e) {
            List<RemoteFailure> causes = queries.causesOf(e);
            if (AttachedFailures.translate(e, causes).isEmpty()
                    && Diagnosis.of(translate(e, causes)).outlook() == Diagnosis.Outlook.PASSING) {
                throw e;
            }
            return Optional.empty();
        }
    }

    static RuntimeException translate(TrinoException failure, List<RemoteFailure> causes) {
        Optional<RuntimeException> ofACatalog = AttachedFailures.translate(failure, causes);
        if (ofACatalog.isPresent()) {
            return ofACatalog.get();
        }
        ErrorCode code = failure.getErrorCode();
        if (code.equals(StandardErrorCode.GENERIC_USER_ERROR.toErrorCode())) {
            return new FeedException(failure.getRawMessage(), failure);
        }
        if (code.getType() == ErrorType.USER_ERROR && !ENDED_FROM_OUTSIDE.contains(code)) {
            return new FeedException("The model's query failed: " + failure.getRawMessage(), failure);
        }

        String message = "Cannot read the model's source: " + failure.getRawMessage();
        Optional<String> loss = causes.stream()
                .filter(cause -> cause.is(LostFileException.class))
                .findFirst()
                .map(Throwable::getMessage);
        if (loss.isPresent()) {
            return new LostSource(message.contains(loss.get()) ? message : message + ": " + loss.get(), failure);
        }
        boolean overALimit = OVER_A_LIMIT.contains(code);
        boolean unexplained = UNNAMED.contains(code) && causes.stream().noneMatch(SourceFailures::isOfTheCluster);
        return overALimit || unexplained
                ? new SuspectFailure(message, overALimit, failure)
                : new ClusterException(message, failure);
    }

    private static boolean isOfTheCluster(RemoteFailure cause) {
        return Diagnosis.isFaultOfTheCluster(cause)
                || OF_A_TROUBLED_NODE.stream().anyMatch(cause::is);
    }
}

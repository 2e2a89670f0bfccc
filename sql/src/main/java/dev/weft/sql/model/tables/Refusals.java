package dev.weft.sql.model.tables;

import static io.trino.spi.StandardErrorCode.ALREADY_EXISTS;
import static io.trino.spi.StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES;
import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;
import static io.trino.spi.StandardErrorCode.INVALID_ARGUMENTS;
import static io.trino.spi.StandardErrorCode.NOT_FOUND;

import dev.weft.planner.ModelTooLargeException;
import dev.weft.trainer.feed.FeedException;
import dev.weft.trainer.feed.encoding.EncodingException;
import dev.weft.trainer.model.ModelException;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;

/** Gives the trainer's refusals the error codes that tell a client its own mistakes from the system's. */
public final class Refusals {
    private Refusals() {}

    public static RuntimeException forClient(RuntimeException failure) {
        return switch (failure) {
            case ModelException refusal -> coded(codeOf(refusal.reason()), failure);
            case ModelTooLargeException _ -> coded(GENERIC_INSUFFICIENT_RESOURCES, failure);
            case FeedException _, EncodingException _ -> coded(GENERIC_USER_ERROR, failure);
            default -> failure;
        };
    }

    private static StandardErrorCode codeOf(ModelException.Reason reason) {
        return switch (reason) {
            case NOT_FOUND -> NOT_FOUND;
            case ALREADY_EXISTS -> ALREADY_EXISTS;
            case INVALID -> INVALID_ARGUMENTS;
            case BUSY, LOST -> GENERIC_USER_ERROR;
            case TOO_LARGE -> GENERIC_INSUFFICIENT_RESOURCES;
        };
    }

    private static TrinoException coded(StandardErrorCode code, RuntimeException failure) {
        return new TrinoException(code, failure.getMessage(), failure);
    }
}

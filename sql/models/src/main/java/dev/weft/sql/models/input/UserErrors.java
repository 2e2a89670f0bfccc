package dev.weft.sql.models.input;

import static io.trino.spi.StandardErrorCode.ALREADY_EXISTS;
import static io.trino.spi.StandardErrorCode.GENERIC_INSUFFICIENT_RESOURCES;
import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;
import static io.trino.spi.StandardErrorCode.INVALID_ARGUMENTS;
import static io.trino.spi.StandardErrorCode.NOT_FOUND;

import dev.weft.language.ProgramException;
import dev.weft.planner.ModelTooLargeException;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.input.FeedException;
import dev.weft.training.model.ModelException;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.function.Supplier;

/**
 * Gives the training module's refusals their error codes. Trino takes any other exception for a fault of the system,
 * and may try again.
 */
public final class UserErrors {
    private UserErrors() {}

    public static <T> T reported(Supplier<T> work) {
        try {
            return work.get();
        } catch (RuntimeException e) {
            throw forClient(e);
        }
    }

    public static RuntimeException forClient(RuntimeException failure) {
        return switch (failure) {
            case ModelException refusal -> coded(codeOf(refusal.reason()), failure);
            case ModelTooLargeException _ -> coded(GENERIC_INSUFFICIENT_RESOURCES, failure);
            case FeedException _, EncodingException _, ProgramException _ -> coded(GENERIC_USER_ERROR, failure);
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

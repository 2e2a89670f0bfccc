package dev.weft.sql.trino.web;

import static io.trino.spi.StandardErrorCode.GENERIC_INTERNAL_ERROR;
import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;

import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.store.LostFileException;
import dev.weft.store.StoreException;
import dev.weft.store.UnreadableFileException;
import io.trino.client.FailureInfo;
import io.trino.client.QueryError;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gives the store's failures their error codes. The store knows nothing of the engine, which takes them for internal errors.
 * They may come from any node and from any part of a statement, so they are named only on their way to the client.
 */
final class StoreErrors {
    private static final Map<String, WeftError> BY_CLASS = Map.of(
            LostFileException.class.getName(), WeftError.FILE_LOST,
            UnreadableFileException.class.getName(), WeftError.FILE_UNAVAILABLE,
            StoreException.class.getName(), WeftError.CANNOT_STORE_FILES);

    /** The codes that the engine, and a command of our own, give to a failure that they do not know. */
    private static final Set<String> UNNAMED = Set.of(GENERIC_INTERNAL_ERROR.name(), GENERIC_USER_ERROR.name());

    private StoreErrors() {}

    /** The innermost of the store's failures decides, since a reader may wrap it to say what it was reading. */
    static QueryError named(QueryError error) {
        if (!UNNAMED.contains(error.getErrorName())) {
            return error;
        }
        return Stream.iterate(error.getFailureInfo(), Objects::nonNull, FailureInfo::getCause)
                .map(failure -> BY_CLASS.get(failure.getType()))
                .filter(Objects::nonNull)
                .reduce((_, inner) -> inner)
                .map(code -> QueryErrors.of(code, error.getMessage()))
                .orElse(error);
    }
}

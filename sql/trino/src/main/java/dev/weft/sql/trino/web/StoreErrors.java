package dev.weft.sql.trino.web;

import static io.trino.spi.StandardErrorCode.GENERIC_INTERNAL_ERROR;
import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;

import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.store.LostFileException;
import dev.weft.store.StoreException;
import dev.weft.store.UnreadableFileException;
import io.trino.client.FailureInfo;
import io.trino.client.QueryError;
import java.util.List;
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
        List<String> causes = Stream.iterate(error.getFailureInfo(), Objects::nonNull, FailureInfo::getCause)
                .map(FailureInfo::getType)
                .toList();
        return causes.stream()
                .map(BY_CLASS::get)
                .filter(Objects::nonNull)
                .reduce((_, inner) -> inner)
                .map(code -> QueryErrors.of(code, error.getMessage()))
                .orElseGet(() -> isOutageBeforeCommit(causes)
                        ? QueryErrors.of(
                                WeftError.CATALOG_UNAVAILABLE,
                                error.getMessage() + "; nothing was changed, and the statement can be retried")
                        : error);
    }

    /** The store passes on the catalog's own failure when it cannot look up or record where files go. */
    private static boolean isOutageBeforeCommit(List<String> causes) {
        return causes.contains(CatalogUnavailable.class.getName())
                && !causes.contains(CatalogUnavailable.DuringCommit.class.getName());
    }
}

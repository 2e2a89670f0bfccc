package dev.weft.sql.trino.web;

import io.trino.client.QueryError;
import io.trino.spi.ErrorCode;
import io.trino.spi.ErrorCodeSupplier;
import io.trino.spi.TrinoException;
import io.trino.util.Failures;

/** Makes errors in the form of the client protocol. */
public final class QueryErrors {
    private QueryErrors() {}

    public static QueryError of(ErrorCodeSupplier kind, String message) {
        ErrorCode code = kind.toErrorCode();
        return new QueryError(
                message,
                null,
                code.getCode(),
                code.getName(),
                code.getType().name(),
                null,
                Failures.toFailure(new TrinoException(kind, message)).toFailureInfo());
    }
}

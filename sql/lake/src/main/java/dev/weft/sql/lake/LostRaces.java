package dev.weft.sql.lake;

import com.google.common.base.Throwables;
import io.trino.spi.ErrorType;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.regex.Pattern;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ValidationException;

/** Reports a commit to an Iceberg table that another writer has overtaken as a conflict. The connector reports it as a fault of the store. */
final class LostRaces {
    /** Iceberg has one exception for these findings and for a change that is never valid. */
    private static final Pattern OVERTAKEN = Pattern.compile(
            "(?i)found (conflicting|new|concurrently)|missing (data|required) files|cannot determine history");

    private LostRaces() {}

    /** @param failure of a commit that was surely not made */
    static RuntimeException explained(RuntimeException failure) {
        if (failure instanceof TrinoException known && known.getErrorCode().getType() == ErrorType.USER_ERROR) {
            return failure;
        }
        return Throwables.getCausalChain(failure).stream()
                .filter(cause -> cause instanceof CommitFailedException
                        || (cause instanceof ValidationException
                                && OVERTAKEN
                                        .matcher(String.valueOf(cause.getMessage()))
                                        .find()))
                .findFirst()
                .<RuntimeException>map(cause -> new TrinoException(
                        StandardErrorCode.TRANSACTION_CONFLICT,
                        "The commit was refused (%s). Nothing was changed, so run the statement again"
                                .formatted(cause.getMessage()),
                        failure))
                .orElse(failure);
    }
}

package dev.weft.sql.feed;

import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;

import dev.weft.algebra.ProgramException;
import dev.weft.trainer.feed.FeedException;
import dev.weft.trainer.feed.encoding.EncodingException;
import dev.weft.trainer.model.ModelException;
import io.trino.spi.TrinoException;
import java.util.function.Supplier;

/** Trino takes any exception but its own for a fault of the system, and may try the query again. */
public final class UserErrors {
    private UserErrors() {}

    public static <T> T reported(Supplier<T> work) {
        try {
            return work.get();
        } catch (EncodingException | FeedException | ModelException | ProgramException e) {
            throw new TrinoException(GENERIC_USER_ERROR, e.getMessage(), e);
        }
    }
}

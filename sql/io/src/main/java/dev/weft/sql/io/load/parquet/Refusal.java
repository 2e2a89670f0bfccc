package dev.weft.sql.io.load.parquet;

import com.google.common.base.Throwables;
import com.google.common.base.VerifyException;
import io.airlift.compress.v3.MalformedInputException;
import io.trino.parquet.ParquetCorruptionException;
import java.io.IOException;
import org.apache.parquet.ParquetRuntimeException;
import shaded.parquet.org.apache.thrift.TException;

/** Says, in words for its user, why a Parquet file is not read. What the libraries throw is never shown as it is. */
public final class Refusal extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public Refusal(String message) {
        super(message);
    }

    /** Whether a failure is how the readers react to a file's bytes. One of the storage, which may pass, is not. */
    public static boolean isOfContent(Exception failure) {
        return switch (failure) {
            case IllegalArgumentException _, IndexOutOfBoundsException _, MalformedInputException _ -> true;
            case ParquetCorruptionException _, VerifyException _ -> true;
            case ParquetRuntimeException _ -> !(failure.getCause() instanceof IOException);
            default -> failure.getCause() instanceof TException;
        };
    }

    /** What to tell the user about any failure to read a file's bytes as Parquet. */
    public static String explain(Exception failure) {
        return Throwables.getCausalChain(failure).stream()
                .filter(cause -> cause instanceof Refusal
                        || cause instanceof TooLargeException
                        || cause instanceof DamageException)
                .map(Throwable::getMessage)
                .findFirst()
                .orElse("it is damaged, or uses a part of the Parquet format that Weft cannot read");
    }
}

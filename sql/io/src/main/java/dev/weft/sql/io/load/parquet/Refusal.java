package dev.weft.sql.io.load.parquet;

import com.google.common.base.Throwables;

/** Says, in words for its user, why a Parquet file is not read. What the libraries throw is never shown as it is. */
public final class Refusal extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public Refusal(String message) {
        super(message);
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

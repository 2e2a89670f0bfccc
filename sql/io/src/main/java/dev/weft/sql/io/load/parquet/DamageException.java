package dev.weft.sql.io.load.parquet;

import java.io.IOException;

/** Says how a file breaks the rules of the Parquet format. */
final class DamageException extends IOException {
    private static final long serialVersionUID = 1;

    DamageException(String how) {
        super("not a sound Parquet file: " + how);
    }
}

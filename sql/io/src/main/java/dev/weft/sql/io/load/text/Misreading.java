package dev.weft.sql.io.load.text;

import java.io.Serial;

/** Says why a value is refused though it is well formed. It has no stack trace, because a load that sets rows aside may meet millions. */
public final class Misreading extends RuntimeException {
    @Serial
    private static final long serialVersionUID = 1;

    Misreading(String message) {
        super(message, null, false, false);
    }
}

package dev.weft.bench.analysts;

import java.util.List;
import java.util.function.Predicate;

/**
 * A statement, and how to tell whether its answer is right. The check is not timed.
 *
 * @param shape its line in the report
 */
public record Question(Kind kind, String shape, String sql, Predicate<List<List<Object>>> isRight) {
    public enum Kind {
        LOOKUP,
        SCAN,
        MODEL,
        WRITE
    }

    /** The answer could not be checked, which does not make it wrong. */
    static final class Unverifiable extends RuntimeException {
        Unverifiable(Throwable cause) {
            super(cause);
        }
    }
}

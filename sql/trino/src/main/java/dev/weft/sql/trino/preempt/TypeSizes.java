package dev.weft.sql.trino.preempt;

import static io.trino.spi.StandardErrorCode.QUERY_TEXT_TOO_LARGE;

import io.trino.spi.TrinoException;
import io.trino.spi.type.TypeDescriptor;
import io.trino.spi.type.TypeParameter;

/**
 * Limits each type as it is made. Twenty levels of {@code row(x, x)} share their parts, but have a million when they are
 * written out, as they are for an error, for each task and for the client.
 */
public final class TypeSizes {
    private static final long CHARACTERS_MAX = 250_000;
    private static final long PART_CHARACTERS = 10;

    private TypeSizes() {}

    /** Returns about how long the type is when written out, or throws if that is too long. */
    public static long check(TypeDescriptor type) {
        long size = PART_CHARACTERS;
        for (TypeParameter parameter : type.getParameters()) {
            if (parameter instanceof TypeParameter.Type part) {
                size += part.name().orElse("").length() + check(part.type());
            }
            if (size > CHARACTERS_MAX) {
                throw new TrinoException(
                        QUERY_TEXT_TOO_LARGE,
                        "A type may have about %d characters when written out; nest fewer rows"
                                .formatted(CHARACTERS_MAX));
            }
        }
        return size;
    }
}

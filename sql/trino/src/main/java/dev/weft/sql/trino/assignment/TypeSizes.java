package dev.weft.sql.trino.assignment;

import static io.trino.spi.StandardErrorCode.QUERY_TEXT_TOO_LARGE;

import dev.weft.sql.tables.parquet.StoredType;
import io.trino.spi.TrinoException;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * Limits the types of a statement's expressions. Twenty levels of {@code row(x, x)} share their parts, but have a million
 * when they are written out, as they are for each task and for the client.
 */
final class TypeSizes {
    private static final long CHARACTERS_MAX = 250_000;
    private static final long PART_CHARACTERS = 10;

    private final Map<Type, Long> known = new IdentityHashMap<>();

    /** Returns about how long the type is when written out, or throws if that is too long. */
    long check(Type type) {
        if (known.get(type) instanceof Long size) {
            return size;
        }
        long size = PART_CHARACTERS;
        for (Type part : StoredType.parts(type)) {
            size += check(part);
        }
        if (type instanceof RowType row) {
            size += row.getFields().stream()
                    .mapToLong(field -> field.getName().orElse("").length())
                    .sum();
        }
        if (size > CHARACTERS_MAX) {
            throw new TrinoException(
                    QUERY_TEXT_TOO_LARGE,
                    "A type may have about %d characters when written out; nest fewer rows".formatted(CHARACTERS_MAX));
        }
        known.put(type, size);
        return size;
    }
}

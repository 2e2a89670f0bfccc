package dev.weft.sql.io.load.text;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognises a header among the rows of CSV. Files that were joined end to end repeat it. */
public final class HeaderNames {
    public enum Repeat {
        NONE,
        /** In a file of one column, that may as well be data. */
        ONLY_NAME,
        SAME_ORDER,
        OTHER_ORDER
    }

    private final List<String> names;
    private final BitSet initials = new BitSet();

    /** Under names such as 0, 1 and 2, the same numbers in another order are common data. */
    private final boolean hasWord;

    public HeaderNames(List<String> header) {
        names = IntStream.range(0, header.size())
                .mapToObj(column -> plain(header.get(column), column))
                .toList();
        names.forEach(name -> initials.set(name.charAt(0)));
        hasWord =
                header.stream().anyMatch(name -> !name.isBlank() && !TypeGuess.looksLikeValue(Slices.utf8Slice(name)));
    }

    /** The name that a table gives to a column of a file, which is counted from 0. */
    public static String plain(String written, int column) {
        return written.isBlank() ? "column" + (column + 1) : written.strip().toLowerCase(Locale.ROOT);
    }

    /** @param fields gives a field for each name, which is null if it is empty */
    public Repeat repeatIn(IntFunction<@Nullable Slice> fields) {
        if (!mayBeNames(fields)) {
            return Repeat.NONE;
        }
        List<String> row = IntStream.range(0, names.size())
                .mapToObj(column -> plain(written(fields.apply(column)), column))
                .toList();
        if (row.equals(names)) {
            return names.size() == 1 ? Repeat.ONLY_NAME : Repeat.SAME_ORDER;
        }
        return hasWord && Set.copyOf(row).containsAll(names) ? Repeat.OTHER_ORDER : Repeat.NONE;
    }

    /** Spares most rows the making of strings. */
    private boolean mayBeNames(IntFunction<@Nullable Slice> fields) {
        boolean hasText = false;
        for (int column = 0; column < names.size(); column++) {
            Slice text = fields.apply(column);
            if (text != null && text.length() > 0) {
                byte initial = text.getByte(0);
                if (initial > ' ' && !initials.get(Character.toLowerCase(initial))) {
                    return false;
                }
                hasText |= ValueSyntax.trim(text).length() > 0;
            }
        }
        return hasText;
    }

    private static String written(@Nullable Slice field) {
        return field == null ? "" : field.toStringUtf8();
    }
}

package dev.weft.training.encoding;

import java.util.Comparator;
import java.util.Locale;
import java.util.function.Predicate;

/**
 * Compares the names of columns in any case. The engine lowers some names and not others, and {@code İ} becomes two characters when it is
 * lowered, which the JDK's comparison does not match. So both names are lowered first.
 */
public final class ColumnSpelling {
    public static final Comparator<String> ORDER =
            Comparator.comparing(name -> name.toLowerCase(Locale.ENGLISH), String.CASE_INSENSITIVE_ORDER);

    private ColumnSpelling() {}

    public static boolean same(String one, String other) {
        return ORDER.compare(one, other) == 0;
    }

    /** Also takes {@code İ} for the capital of {@code i}, as Turkish does. Where that finds several columns, the {@link #same} one is meant. */
    public static Predicate<String> matching(String name) {
        return other -> same(name, other) || name.equalsIgnoreCase(other);
    }
}

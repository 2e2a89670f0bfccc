package dev.weft.sql.trino.mend;

import java.util.function.Supplier;

/** Lets a thread compute as an earlier release did, without the later mends, so that a stored version predicts what it did. */
public final class EarlierRelease {
    private static final ScopedValue<Integer> FORMAT = ScopedValue.newInstance();

    private EarlierRelease() {}

    /** @param format the {@code DataFormat} of that release */
    public static <T> T computing(int format, Supplier<T> computation) {
        return ScopedValue.where(FORMAT, format).call(computation::get);
    }

    /** Whether this thread computes as a release before that format did. */
    public static boolean predates(int format) {
        return FORMAT.isBound() && FORMAT.get() < format;
    }
}

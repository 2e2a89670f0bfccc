package dev.weft.sql.spi.function;

import java.util.function.Supplier;

/** Tells a table function that a view will keep the types which it returns, so that they must also hold what it may return later. */
public final class LastingTypes {
    private static final ScopedValue<Boolean> WANTED = ScopedValue.newInstance();

    private LastingTypes() {}

    public static <T> T wantedIn(Supplier<T> analysis) {
        return ScopedValue.where(WANTED, true).call(analysis::get);
    }

    public static boolean areWanted() {
        return WANTED.isBound();
    }
}

package dev.weft.language;

import java.util.function.Supplier;

/**
 * Lets a caller stop the binding or planning of a program. Every loop whose length a program decides calls {@link
 * #pass}, and the caller's check stops them by throwing. Without a caller's check nothing happens, so no plan ever
 * depends on one.
 */
public final class Cancellation {
    private static final ScopedValue<Runnable> CHECK = ScopedValue.newInstance();
    private static final Runnable NONE = () -> {};

    private Cancellation() {}

    /** @param check called very often, and perhaps by several threads at once */
    public static <T> T during(Runnable check, Supplier<T> work) {
        return ScopedValue.where(CHECK, check).call(work::get);
    }

    /** The current thread's check, for handing on to other threads. */
    public static Runnable current() {
        return CHECK.orElse(NONE);
    }

    public static boolean isWatched() {
        return CHECK.isBound();
    }

    public static void pass() {
        current().run();
    }
}

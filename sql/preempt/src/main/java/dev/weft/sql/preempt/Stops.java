package dev.weft.sql.preempt;

import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * Remembers that the current thread was told to stop, because its query has ended or was refused memory. That is said with an
 * exception, and some of the engine's code takes any exception for a property of the value, and answers with NULL or a default.
 * Whoever calls such code {@link #forget forgets} before it, and {@link #repeat repeats} after it.
 */
public final class Stops {
    private static final ThreadLocal<RuntimeException> LATEST = new ThreadLocal<>();
    private static final Set<Throwable> REASONS =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    private Stops() {}

    /** Returns the reason, for the caller to throw. */
    public static RuntimeException remember(RuntimeException reason) {
        LATEST.set(reason);
        REASONS.add(reason);
        return reason;
    }

    /** Whether a failure is one by which some thread was told to stop, and so says nothing about what it was computing. */
    public static boolean isReason(Throwable failure) {
        return REASONS.contains(failure);
    }

    public static void forget() {
        LATEST.set(null);
    }

    public static void repeat() {
        if (LATEST.get() instanceof RuntimeException reason) {
            throw reason;
        }
    }
}

package dev.weft.sql.spi.statement;

/**
 * Lets a task's work say that it is about to wait long, as for its client. The engine has
 * few threads, and would otherwise keep one of them for the whole wait.
 */
public final class LongWait {
    /** What the engine does on hearing of such a wait, while this thread works for a task. */
    public static final ScopedValue<Runnable> LISTENER = ScopedValue.newInstance();

    private LongWait() {}

    /** Does work, and before each long wait in it gives up something that others should not wait for. */
    public static void givingUp(Runnable release, Runnable work) {
        Runnable engine = LISTENER.orElse(() -> {});
        ScopedValue.where(LISTENER, () -> {
                    release.run();
                    engine.run();
                })
                .run(work);
    }

    public static void announce() {
        LISTENER.orElse(() -> {}).run();
    }
}

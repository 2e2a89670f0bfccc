package dev.weft.server.cli;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a command does when Ctrl-C or another signal ends it. Its exit status then says failure, although its write may have been made,
 * so it tells what may have happened.
 */
public final class Interruption {
    private static final List<Runnable> CANCELLATIONS = new CopyOnWriteArrayList<>();
    private static volatile @Nullable Supplier<String> advice;
    private static volatile boolean hasBegun;

    static {
        Runtime.getRuntime().addShutdownHook(new Thread(Interruption::run, "interruption"));
    }

    private Interruption() {}

    /** The advice holds until the command has ended by itself, since a signal may also come just after its work. */
    public static void advise(Supplier<String> what) {
        advice = what;
    }

    public static void commandHasEnded() {
        advice = null;
    }

    static void cancels(Runnable cancellation) {
        CANCELLATIONS.add(cancellation);
    }

    /**
     * Never returns once the program is being ended. Other threads run on meanwhile, and must neither begin a write that the advice has
     * ruled out, nor report a cancelled one as made or as failed.
     */
    static void holdIfBegun() {
        while (hasBegun) {
            LockSupport.park();
        }
    }

    private static void run() {
        hasBegun = true;
        Supplier<String> what = advice;
        if (what != null) {
            System.err.printf("%nweft: interrupted. %s%n", what.get());
        }
        CANCELLATIONS.forEach(Runnable::run);
    }
}

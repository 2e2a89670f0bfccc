package dev.weft.sql.preempt;

import static java.lang.invoke.MethodType.methodType;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MutableCallSite;
import java.util.concurrent.CompletableFuture;

/**
 * The checkpoints in the loops over rows and bytes, where even a few loads can be a third of a query's work. They are switched
 * off, and the compiler leaves them out, until a thread fails to reach any other checkpoint, or the {@link HeapAlarm} is raised. The JVM then compiles those loops
 * again, also the ones that are running.
 */
public final class HotLoops {
    private static final MethodHandle OFF = MethodHandles.empty(methodType(void.class));
    private static final MutableCallSite SWITCH = new MutableCallSite(OFF);
    private static final MethodHandle CHECKPOINT = SWITCH.dynamicInvoker();

    private HotLoops() {}

    public static void passIfSafe() throws Throwable {
        CHECKPOINT.invokeExact();
    }

    /** Switches the checkpoints on for a minute, so that no client can keep the compiler busy. */
    public static synchronized void switchOn(String reason) {
        if (areOn()) {
            return;
        }
        try {
            SWITCH.setTarget(MethodHandles.lookup().findStatic(Checkpoint.class, "passIfSafe", methodType(void.class)));
        } catch (ReflectiveOperationException e) {
            throw new AssertionError(e);
        }
        System.getLogger(HotLoops.class.getName())
                .log(System.Logger.Level.INFO, reason + ", so all loops get checkpoints for a minute");
        CompletableFuture.delayedExecutor(1, MINUTES).execute(HotLoops::switchOff);
    }

    static boolean areOn() {
        return SWITCH.getTarget() != OFF;
    }

    private static synchronized void switchOff() {
        SWITCH.setTarget(OFF);
    }
}

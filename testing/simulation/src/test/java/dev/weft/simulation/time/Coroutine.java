package dev.weft.simulation.time;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/** The JDK's continuations, which the compiler may not name. */
final class Coroutine {
    private static final Object SCOPE;
    private static final MethodHandle CREATE;
    private static final MethodHandle RUN;
    private static final MethodHandle YIELD;

    static {
        try {
            var lookup = MethodHandles.lookup();
            Class<?> type = Class.forName("jdk.internal.vm.Continuation");
            Class<?> scope = Class.forName("jdk.internal.vm.ContinuationScope");
            SCOPE = scope.getConstructor(String.class).newInstance("simulation");
            CREATE = lookup.unreflectConstructor(type.getConstructor(scope, Runnable.class))
                    .asType(MethodType.methodType(Object.class, Object.class, Runnable.class));
            RUN = lookup.unreflect(type.getMethod("run")).asType(MethodType.methodType(void.class, Object.class));
            YIELD = lookup.unreflect(type.getMethod("yield", scope)).bindTo(SCOPE);

        } catch (ReflectiveOperationException e) {
            throw new AssertionError("Run with --add-exports=java.base/jdk.internal.vm=ALL-UNNAMED", e);
        }
    }

    private final Object continuation;

    Coroutine(Runnable body) {
        try {
            continuation = (Object) CREATE.invokeExact(SCOPE, body);
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
    }

    /** Returns when the body has ended or suspended itself. */
    void resume() throws Throwable {
        RUN.invokeExact(continuation);
    }

    /** Returns false at once inside a library's monitor or a class's initialiser, where it cannot. */
    static boolean suspend() {
        try {
            return (boolean) YIELD.invokeExact();
        } catch (IllegalStateException _) {
            return false;
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
    }
}

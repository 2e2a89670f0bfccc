package dev.weft.sql.spi;

import com.google.common.reflect.Reflection;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.procedure.Procedure;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Changes a few methods of one of Trino's wide interfaces, without a class that forwards all the others. */
public final class Overlay {
    private static final MethodHandle CALL_WITHIN = findCallWithin();

    /** Something that makes a call of a session, and does more before or after it. */
    public interface Surrounding {
        Object run(ConnectorSession session, ScopedValue.CallableOp<Object, Throwable> call) throws Throwable;
    }

    private Overlay() {}

    /** An object that runs the methods which the class of {@code changes} declares, and takes the rest from {@code base}. */
    public static <T> T of(Class<T> type, T base, T changes) {
        Set<String> changed = Stream.of(changes.getClass().getDeclaredMethods())
                .map(Overlay::signature)
                .collect(Collectors.toSet());
        Map<Method, T> targets = new ConcurrentHashMap<>();
        return Reflection.newProxy(
                type,
                (_, method, arguments) -> call(
                        targets.computeIfAbsent(method, _ -> changed.contains(signature(method)) ? changes : base),
                        method,
                        arguments));
    }

    /** Calls a method, and throws whatever it throws. */
    public static Object call(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    /** The same procedure, each call of which is made within something else. One of its parameters must be the session. */
    public static Procedure around(Procedure procedure, Surrounding surrounding) {
        MethodHandle original = procedure.getMethodHandle();
        MethodHandle surrounded = MethodHandles.insertArguments(CALL_WITHIN, 0, surrounding, original)
                .asCollector(Object[].class, original.type().parameterCount())
                .asType(original.type());
        return new Procedure(
                procedure.getSchema(),
                procedure.getName(),
                procedure.getArguments(),
                surrounded,
                procedure.requiresNamedArguments());
    }

    private static void callWithin(Surrounding surrounding, MethodHandle procedure, Object[] arguments)
            throws Throwable {
        int session = procedure.type().parameterList().indexOf(ConnectorSession.class);
        surrounding.run((ConnectorSession) arguments[session], () -> procedure.invokeWithArguments(arguments));
    }

    private static MethodHandle findCallWithin() {
        try {
            return MethodHandles.lookup()
                    .findStatic(
                            Overlay.class,
                            "callWithin",
                            MethodType.methodType(void.class, Surrounding.class, MethodHandle.class, Object[].class));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static String signature(Method method) {
        return method.getName() + List.of(method.getParameterTypes());
    }
}

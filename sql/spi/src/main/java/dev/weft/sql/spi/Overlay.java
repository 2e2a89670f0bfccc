package dev.weft.sql.spi;

import com.google.common.reflect.Reflection;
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

    private static String signature(Method method) {
        return method.getName() + List.of(method.getParameterTypes());
    }
}

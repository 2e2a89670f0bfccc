package dev.weft.sql.trino.reflect;

import com.google.common.collect.MoreCollectors;
import com.google.common.primitives.Primitives;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Calls the methods of a library's classes that we cannot name. */
public final class PrivateMethod {
    private PrivateMethod() {}

    /** Calls the one method of this name, and fit for these arguments, that the owner's own class declares. */
    public static Object call(Object owner, String name, Object... arguments) throws Throwable {
        Method method = Stream.of(owner.getClass().getDeclaredMethods())
                .filter(candidate ->
                        candidate.getName().equals(name) && takes(candidate, arguments) && !candidate.isBridge())
                .collect(MoreCollectors.onlyElement());
        method.setAccessible(true);
        return MethodHandles.lookup().unreflect(method).bindTo(owner).invokeWithArguments(arguments);
    }

    private static boolean takes(Method method, Object[] arguments) {
        Class<?>[] types = method.getParameterTypes();
        return types.length == arguments.length
                && IntStream.range(0, types.length)
                        .allMatch(index -> arguments[index] == null
                                || Primitives.wrap(types[index]).isInstance(arguments[index]));
    }
}

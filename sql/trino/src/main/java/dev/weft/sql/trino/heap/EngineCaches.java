package dev.weft.sql.trino.heap;

import com.google.common.cache.Cache;
import com.google.common.cache.ForwardingCache;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Sets;
import com.google.inject.Injector;
import com.google.inject.Scopes;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Trino's caches of types, functions and compiled expressions. They count entries and not bytes, and an entry can hold a
 * client's constants of any size. They are dozens, so they are found by their type, in the fields of the engine's parts.
 */
final class EngineCaches {
    /** The caches in these packages hold only what can be made again. Elsewhere one holds the running tasks. */
    private static final List<String> PACKAGES = List.of(
            "io.trino.metadata.", "io.trino.operator.", "io.trino.spi.type.", "io.trino.sql.", "io.trino.type.");

    private static final int DEPTH_MAX = 4;

    private final Set<Object> seen = Sets.newIdentityHashSet();
    private final List<Cache<?, ?>> caches = new ArrayList<>();

    EngineCaches(Injector trino) {
        trino.getAllBindings().values().stream()
                .filter(binding -> Scopes.isSingleton(binding)
                        && isOfEngine(binding.getKey().getTypeLiteral().getRawType()))
                .forEach(binding -> search(binding.getProvider().get(), 0));
    }

    void clear() {
        caches.forEach(Cache::invalidateAll);
    }

    private void search(Object part, int depth) {
        if (part == null || depth > DEPTH_MAX || !seen.add(part)) {
            return;
        }
        try {
            switch (part) {
                case ForwardingCache<?, ?> wrapper -> {
                    // Trino's wrapper refuses to be emptied, since that would not stop a load that is under way.
                    Method delegate = ForwardingCache.class.getDeclaredMethod("delegate");
                    delegate.setAccessible(true);
                    search(delegate.invoke(wrapper), depth);
                }
                case Cache<?, ?> cache -> caches.add(cache);
                case ImmutableMap<?, ?> parts -> parts.values().forEach(each -> search(each, depth));
                default -> {
                    for (Field field : fieldsOf(part.getClass())) {
                        field.setAccessible(true);
                        search(field.get(part), depth + 1);
                    }
                }
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static List<Field> fieldsOf(Class<?> type) {
        return Stream.<Class<?>>iterate(type, each -> each != null, Class::getSuperclass)
                .filter(EngineCaches::isOfEngine)
                .flatMap(each -> Stream.of(each.getDeclaredFields()))
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .toList();
    }

    private static boolean isOfEngine(Class<?> type) {
        return PACKAGES.stream().anyMatch(type.getName()::startsWith);
    }
}

package dev.weft.sql.trino.reflect;

import java.lang.reflect.Field;

/** A private field of a library's class, reached by reflection. */
public record PrivateField<T>(Field field) {
    public static <T> PrivateField<T> of(Class<?> owner, String name) {
        try {
            Field field = owner.getDeclaredField(name);
            field.setAccessible(true);
            return new PrivateField<>(field);
        } catch (NoSuchFieldException e) {
            throw new IllegalStateException("This version of %s has no %s".formatted(owner.getName(), name), e);
        }
    }

    @SuppressWarnings("unchecked")
    public T get(Object owner) {
        try {
            return (T) field.get(owner);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    public void set(Object owner, T value) {
        try {
            field.set(owner, value);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Reads a field that the object's own class declares. */
    @SuppressWarnings("TypeParameterUnusedInFormals") // Reflection cannot know the type.
    public static <T> T read(Object owner, String name) {
        return PrivateField.<T>of(owner.getClass(), name).get(owner);
    }
}

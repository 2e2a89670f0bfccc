package dev.weft.sql.lake.iceberg;

import java.lang.reflect.Field;

/** Lets a mend see what Iceberg and its connector keep to themselves. */
final class PrivateFields {
    private PrivateFields() {}

    /** @param type the class that declares the field */
    static Object read(Object owner, Class<?> type, String name) throws ReflectiveOperationException {
        return open(type, name).get(owner);
    }

    static void write(Object owner, String name, Object value) throws ReflectiveOperationException {
        open(owner.getClass(), name).set(owner, value);
    }

    private static Field open(Class<?> type, String name) throws NoSuchFieldException {
        Field field = type.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}

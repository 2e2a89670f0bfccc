package dev.weft.sql.lake.iceberg;

import java.lang.reflect.Field;

/** Lets a mend see what Iceberg and its connector keep to themselves. */
final class PrivateFields {
    private PrivateFields() {}

    /** @param type the class that declares the field */
    static Object read(Object owner, Class<?> type, String name) throws ReflectiveOperationException {
        Field field = type.getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }
}

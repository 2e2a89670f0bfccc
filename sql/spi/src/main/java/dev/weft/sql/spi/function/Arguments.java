package dev.weft.sql.spi.function;

import io.airlift.slice.Slice;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ArgumentSpecification;
import io.trino.spi.function.table.ScalarArgument;
import io.trino.spi.function.table.ScalarArgumentSpecification;
import io.trino.spi.type.Type;
import java.util.Map;
import java.util.Optional;

/** Declares and reads the scalar arguments of a {@link TableFunction}. A value is empty if it is NULL. */
public final class Arguments {
    private Arguments() {}

    public static ArgumentSpecification required(String name, Type type) {
        return ScalarArgumentSpecification.builder().name(name).type(type).build();
    }

    public static ArgumentSpecification optional(String name, Type type, Object otherwise) {
        return ScalarArgumentSpecification.builder()
                .name(name)
                .type(type)
                .defaultValue(otherwise)
                .build();
    }

    public static Optional<String> text(Map<String, Argument> arguments, String name) {
        return value(arguments, name, Slice.class).map(Slice::toStringUtf8);
    }

    /** @param nativeType how Trino holds values of the argument's type */
    public static <T> Optional<T> value(Map<String, Argument> arguments, String name, Class<T> nativeType) {
        return Optional.ofNullable(nativeType.cast(((ScalarArgument) arguments.get(name)).getValue()));
    }
}

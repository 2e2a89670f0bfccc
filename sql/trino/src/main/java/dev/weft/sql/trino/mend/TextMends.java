package dev.weft.sql.trino.mend;

import static io.trino.spi.function.InvocationConvention.InvocationArgumentConvention.NEVER_NULL;
import static io.trino.spi.function.InvocationConvention.InvocationReturnConvention.FAIL_ON_NULL;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.airlift.slice.Slice;
import io.trino.metadata.OperatorNameUtil;
import io.trino.operator.scalar.ChoicesSpecializedSqlScalarFunction;
import io.trino.operator.scalar.SpecializedSqlScalarFunction;
import io.trino.spi.function.BoundSignature;
import io.trino.spi.function.InvocationConvention;
import io.trino.spi.function.OperatorType;
import io.trino.spi.type.Chars;
import io.trino.spi.type.TimeWithTimeZoneType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import io.trino.spi.type.Varchars;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;

/** Mends the casts that make a text which its type cannot hold. */
public final class TextMends {
    private TextMends() {}

    /** These casts are not told the length, so they are mended where it is bound. */
    @Fault(
            is = "A cast of a timestamp, or of a time with a zone, to `VARCHAR(n)` ignores n",
            cure = "The text is cut, as a cast of the whole text would cut it",
            test = "casts")
    @Mend("operator/scalar/ParametricScalar.specialize")
    public static SpecializedSqlScalarFunction cutTimes(
            MethodHandle original, Object scalar, BoundSignature signature, Object dependencies) throws Throwable {
        var function = (SpecializedSqlScalarFunction) original.invoke(scalar, signature, dependencies);
        if (!(signature.getReturnType() instanceof VarcharType text)
                || text.isUnbounded()
                || !signature
                        .getName()
                        .functionName()
                        .equalsIgnoreCase(OperatorNameUtil.mangleOperatorName(OperatorType.CAST))
                || !ignoresLength(signature.getArgumentType(0))) {
            return function;
        }
        MethodHandle whole = function.getScalarFunctionImplementation(
                        InvocationConvention.simpleConvention(FAIL_ON_NULL, NEVER_NULL))
                .getMethodHandle();
        MethodHandle cut = MethodHandles.publicLookup()
                .findStatic(
                        Varchars.class, "truncateToLength", MethodType.methodType(Slice.class, Slice.class, int.class));
        return new ChoicesSpecializedSqlScalarFunction(
                signature,
                FAIL_ON_NULL,
                List.of(NEVER_NULL),
                MethodHandles.filterReturnValue(whole, MethodHandles.insertArguments(cut, 1, text.getBoundedLength())));
    }

    public static boolean ignoresLength(Type from) {
        return from instanceof TimestampType
                || from instanceof TimestampWithTimeZoneType
                || from instanceof TimeWithTimeZoneType;
    }

    @Fault(
            is = "A cast to a shorter `CHAR` keeps the spaces at its new end, which no `CHAR` may hold",
            cure = "They are trimmed",
            test = "casts")
    @Mend("operator/scalar/CharacterStringCasts.charToCharCast")
    public static Slice shortenChar(MethodHandle original, Long from, Long to, Slice text) throws Throwable {
        return Chars.trimTrailingSpaces((Slice) original.invokeExact(from, to, text));
    }
}

package dev.weft.sql.trino.mend;

import static io.trino.spi.function.InvocationConvention.InvocationArgumentConvention.NEVER_NULL;
import static io.trino.spi.function.InvocationConvention.InvocationReturnConvention.FAIL_ON_NULL;

import com.google.common.collect.Streams;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.tables.parquet.StoredType;
import io.airlift.slice.Slice;
import io.trino.metadata.OperatorNameUtil;
import io.trino.operator.scalar.ChoicesSpecializedSqlScalarFunction;
import io.trino.operator.scalar.SpecializedSqlScalarFunction;
import io.trino.operator.scalar.TryCastFunction;
import io.trino.spi.function.BoundSignature;
import io.trino.spi.function.InvocationConvention;
import io.trino.spi.function.OperatorType;
import io.trino.spi.type.CharType;
import io.trino.spi.type.Chars;
import io.trino.spi.type.TimeWithTimeZoneType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import io.trino.spi.type.Varchars;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Expression;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.function.Supplier;

/** Mends the casts that make a text which its type cannot hold. */
public final class TextMends {
    private static final ScopedValue<Boolean> UNMENDED = ScopedValue.newInstance();

    /** The text of a timestamp without a fraction or a zone. */
    private static final int TIMESTAMP_LENGTH = "2026-01-01 00:00:00".length();

    /** No time is longer, with its fraction and the name of any zone. */
    private static final int ZONED_LENGTH_MAX = 80;

    private TextMends() {}

    /** Computes on this thread with these casts as they were before format 4, for the versions that were trained on their texts. */
    public static <T> T unmended(Supplier<T> computation) {
        return ScopedValue.where(UNMENDED, true).call(computation::get);
    }

    /** Whether this is a cast of which the mends can change the result, or a part of it. */
    public static boolean isChangedCast(Expression expression) {
        return switch (expression) {
            case Cast cast -> mayChange(cast.expression().type(), cast.type());
            case Call call ->
                call.function().name().functionName().equals(TryCastFunction.TRY_CAST_FUNCTION_NAME)
                        && mayChange(call.arguments().getFirst().type(), call.type());
            default -> false;
        };
    }

    private static boolean mayChange(Type from, Type to) {
        if (to instanceof VarcharType text) {
            return from instanceof TimestampType time
                    ? text.getLength().filter(length -> length < lengthOf(time)).isPresent()
                    : ignoresLength(from)
                            && text.getLength()
                                    .filter(length -> length < ZONED_LENGTH_MAX)
                                    .isPresent();
        }
        if (from instanceof CharType longer && to instanceof CharType shorter) {
            return shorter.getLength() < longer.getLength();
        }
        return Streams.zip(StoredType.parts(from).stream(), StoredType.parts(to).stream(), TextMends::mayChange)
                .anyMatch(changes -> changes);
    }

    private static int lengthOf(TimestampType time) {
        return TIMESTAMP_LENGTH + (time.getPrecision() == 0 ? 0 : 1 + time.getPrecision());
    }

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
        MethodHandle cut = MethodHandles.lookup()
                .findStatic(TextMends.class, "cut", MethodType.methodType(Slice.class, Slice.class, int.class));
        return new ChoicesSpecializedSqlScalarFunction(
                signature,
                FAIL_ON_NULL,
                List.of(NEVER_NULL),
                MethodHandles.filterReturnValue(whole, MethodHandles.insertArguments(cut, 1, text.getBoundedLength())));
    }

    @SuppressWarnings("UnusedMethod") // It is called through a handle.
    private static Slice cut(Slice text, int length) {
        return UNMENDED.isBound() ? text : Varchars.truncateToLength(text, length);
    }

    private static boolean ignoresLength(Type from) {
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
        Slice shortened = (Slice) original.invokeExact(from, to, text);
        return UNMENDED.isBound() ? shortened : Chars.trimTrailingSpaces(shortened);
    }
}

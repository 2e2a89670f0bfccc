package dev.weft.sql.trino.mend;

import com.google.common.primitives.Primitives;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.function.FunctionMetadata;
import io.trino.util.Reflection;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Mends functions and casts that get an internal error for some arguments. */
public final class ArgumentMends {
    private static final MethodHandle REQUIRE_KEY =
            Reflection.methodHandle(ArgumentMends.class, "requireKey", Object.class);

    private ArgumentMends() {}

    @Fault(
            is = "`mod(x, 0)` gets an internal error, which `try` does not catch",
            cure = "It fails as `x % 0` does",
            test = "unusual")
    @Mend("operator/scalar/MathFunctions.mod")
    public static long mod(MethodHandle original, long value, long divisor) throws Throwable {
        if (divisor == 0) {
            throw new TrinoException(StandardErrorCode.DIVISION_BY_ZERO, "Division by zero");
        }
        return (long) original.invokeExact(value, divisor);
    }

    @Fault.SameAs("ArgumentMends.mod")
    @Mend("operator/scalar/MathFunctions.modInteger")
    public static long modInteger(MethodHandle original, long value, long divisor) throws Throwable {
        return mod(original, value, divisor);
    }

    @Fault.SameAs("ArgumentMends.mod")
    @Mend("operator/scalar/MathFunctions.modSmallint")
    public static long modSmallint(MethodHandle original, long value, long divisor) throws Throwable {
        return mod(original, value, divisor);
    }

    @Fault.SameAs("ArgumentMends.mod")
    @Mend("operator/scalar/MathFunctions.modTinyint")
    public static long modTinyint(MethodHandle original, long value, long divisor) throws Throwable {
        return mod(original, value, divisor);
    }

    /** It is declared never to fail, so a {@code try} around it would be dropped, and it could be moved ahead of its guard. */
    @Fault.SameAs("ArgumentMends.mod")
    @Mend("spi/function/FunctionMetadata.getNeverFails")
    public static Object modCanFail(MethodHandle original, FunctionMetadata function) throws Throwable {
        return function.getCanonicalName().equals("mod") ? (Predicate<?>) _ -> false : original.invoke(function);
    }

    @Fault(
            is = "An HMAC with an empty key gets an internal error",
            cure = "Keys are padded with zeros, so one zero takes its place",
            test = "unusual")
    @Mend("operator/scalar/HmacFunctions.hmacMd5")
    public static Slice hmac(MethodHandle original, Slice message, Slice key) throws Throwable {
        Slice padded = key.length() == 0 ? Slices.allocate(1) : key;
        return (Slice) original.invokeExact(message, padded);
    }

    @Fault.SameAs("ArgumentMends.hmac")
    @Mend("operator/scalar/HmacFunctions.hmacSha1")
    public static Slice hmacSha1(MethodHandle original, Slice message, Slice key) throws Throwable {
        return hmac(original, message, key);
    }

    @Fault.SameAs("ArgumentMends.hmac")
    @Mend("operator/scalar/HmacFunctions.hmacSha256")
    public static Slice hmacSha256(MethodHandle original, Slice message, Slice key) throws Throwable {
        return hmac(original, message, key);
    }

    @Fault.SameAs("ArgumentMends.hmac")
    @Mend("operator/scalar/HmacFunctions.hmacSha512")
    public static Slice hmacSha512(MethodHandle original, Slice message, Slice key) throws Throwable {
        return hmac(original, message, key);
    }

    @Fault(
            is =
                    "A cast of a map gets an internal error if it cannot check that the new keys, such as maps, are not NULL",
            cure = "Keys of every type are checked",
            test = "unusual")
    @Mend("operator/scalar/MapToMapCast.nullChecker")
    public static MethodHandle checkOfKeys(MethodHandle original, Class<?> type) throws Throwable {
        return Primitives.isWrapperType(type)
                ? (MethodHandle) original.invokeExact(type)
                : REQUIRE_KEY.asType(MethodType.methodType(type, type));
    }

    public static Object requireKey(@Nullable Object key) {
        if (key == null) {
            throw new TrinoException(StandardErrorCode.INVALID_CAST_ARGUMENT, "map key is null");
        }
        return key;
    }
}

package dev.weft.sql.trino.mend;

import static io.trino.spi.function.InvocationConvention.InvocationArgumentConvention.NEVER_NULL;
import static io.trino.spi.function.InvocationConvention.InvocationReturnConvention.FAIL_ON_NULL;

import com.google.common.collect.Streams;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.tables.parquet.StoredType;
import dev.weft.sql.trino.reflect.PrivateField;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceUtf8;
import io.trino.metadata.OperatorNameUtil;
import io.trino.operator.scalar.ChoicesSpecializedSqlScalarFunction;
import io.trino.operator.scalar.SpecializedSqlScalarFunction;
import io.trino.operator.scalar.StringFunctions;
import io.trino.operator.scalar.TryCastFunction;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.function.BoundSignature;
import io.trino.spi.function.InvocationConvention;
import io.trino.spi.function.OperatorType;
import io.trino.spi.type.CharType;
import io.trino.spi.type.Chars;
import io.trino.spi.type.StandardTypes;
import io.trino.spi.type.TimeWithTimeZoneType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import io.trino.spi.type.Varchars;
import io.trino.sql.analyzer.ExpressionAnalyzer;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Expression;
import io.trino.sql.tree.GenericLiteral;
import io.trino.util.Failures;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.stream.IntStream;

/** Mends the casts that make a text which its type cannot hold, and functions of texts. */
public final class TextMends {
    /** The text of a timestamp without a fraction or a zone. */
    private static final int TIMESTAMP_LENGTH = "2026-01-01 00:00:00".length();

    /** No time is longer, with its fraction and the name of any zone. */
    private static final int ZONED_LENGTH_MAX = 80;

    private TextMends() {}

    /** Whether this may give other texts, in many rows, than it did in a release of that format. */
    static boolean hasChangedSince(int format, Expression expression) {
        return (format < 4 && isChangedCast(expression)) || (format < 5 && movesSpacesOfChar(expression));
    }

    private static boolean movesSpacesOfChar(Expression expression) {
        return expression instanceof Call(var function, List<Expression> arguments)
                && !arguments.isEmpty()
                && arguments.getFirst().type() instanceof CharType
                && (arguments.size() == 1 ? List.of("reverse") : List.of("rtrim", "trim"))
                        .contains(function.name().functionName());
    }

    private static boolean isChangedCast(Expression expression) {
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
        return EarlierRelease.predates(4) ? text : Varchars.truncateToLength(text, length);
    }

    private static boolean ignoresLength(Type from) {
        return from instanceof TimestampType
                || from instanceof TimestampWithTimeZoneType
                || from instanceof TimeWithTimeZoneType;
    }

    @Fault(
            is = "A cast to a shorter `CHAR`, or `reverse`, keeps the spaces at the new end, which no `CHAR` may hold",
            cure = "They are trimmed",
            test = "casts")
    @Mend(value = "operator/scalar/CharacterStringCasts.charToCharCast", since = 4)
    public static Slice shortenChar(MethodHandle original, Long from, Long to, Slice text) throws Throwable {
        return Chars.trimTrailingSpaces((Slice) original.invokeExact(from, to, text));
    }

    @Fault.SameAs("TextMends.shortenChar")
    @Mend(value = "operator/scalar/StringFunctions.charReverse", since = 5)
    public static Slice reverseChar(MethodHandle original, long length, Slice text) throws Throwable {
        return Chars.trimTrailingSpaces((Slice) original.invokeExact(length, text));
    }

    /** The result is a {@code VARCHAR}, which may end in spaces. */
    @Fault(
            is = "Trimming other characters off a `CHAR` also takes the spaces before them",
            cure = "Those stay",
            test = "texts")
    @Mend(value = "operator/scalar/StringFunctions.charRightTrim", since = 5)
    public static Slice trimEnd(MethodHandle original, Slice text, int[] characters) {
        return StringFunctions.rightTrim(text, characters);
    }

    @Fault.SameAs("TextMends.trimEnd")
    @Mend(value = "operator/scalar/StringFunctions.charTrim", since = 5)
    public static Slice trimBothEnds(MethodHandle original, Slice text, int[] characters) {
        return StringFunctions.trim(text, characters);
    }

    @Fault(is = "A `CHAR` literal gains a space for each emoji", cure = "Its length counts characters", test = "texts")
    @Mend(value = "sql/analyzer/ExpressionAnalyzer$Visitor.visitGenericLiteral", since = 5)
    public static Type typeOfLiteral(MethodHandle original, Object visitor, GenericLiteral literal, Object context)
            throws Throwable {
        Type type = (Type) original.invoke(visitor, literal, context);
        return literal.getType().equalsIgnoreCase(StandardTypes.CHAR)
                ? PrivateField.<ExpressionAnalyzer>read(visitor, "this$0")
                        .setExpressionType(literal, CharType.createCharType((int)
                                literal.getValue().codePoints().count()))
                : type;
    }

    @Fault(is = "`hamming_distance` does not get past a NUL", cure = "It counts as any character", test = "texts")
    @Mend("operator/scalar/StringFunctions.hammingDistance")
    public static long countDifferences(MethodHandle original, Slice left, Slice right) throws Throwable {
        if (left.indexOfByte(0) < 0 && right.indexOfByte(0) < 0) {
            return (long) original.invokeExact(left, right);
        }
        int[] first = left.toStringUtf8().codePoints().toArray();
        int[] second = right.toStringUtf8().codePoints().toArray();
        Failures.checkCondition(
                first.length == second.length,
                StandardErrorCode.INVALID_FUNCTION_ARGUMENT,
                "hamming_distance needs two texts of one length");
        return IntStream.range(0, first.length)
                .filter(place -> first[place] != second[place])
                .count();
    }

    @Fault(
            is =
                    "Padding to more bytes than an integer counts gives a short text, and `from_utf8` takes a negative number for a character",
            cure = "They fail",
            test = "texts")
    @Mend(value = "operator/scalar/StringFunctions.pad", since = 5)
    public static Slice pad(MethodHandle original, Slice text, long length, Slice filler, int place) throws Throwable {
        if (length <= Integer.MAX_VALUE && filler.length() > 0) {
            double bytesEach = (double) filler.length() / SliceUtf8.countCodePoints(filler);
            OverflowMends.check(length * bytesEach <= Integer.MAX_VALUE, "length of the padded text");
        }
        return (Slice) original.invokeExact(text, length, filler, place);
    }

    @Fault.SameAs("TextMends.pad")
    @Mend(value = "operator/scalar/StringFunctions.fromUtf8", since = 5)
    public static Slice decode(MethodHandle original, Slice bytes, long replacement) throws Throwable {
        return (Slice) original.invokeExact(bytes, replacement < 0 ? Long.MAX_VALUE : replacement);
    }
}

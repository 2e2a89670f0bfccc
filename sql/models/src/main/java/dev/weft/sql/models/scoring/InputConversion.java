package dev.weft.sql.models.scoring;

import static io.trino.spi.StandardErrorCode.TYPE_MISMATCH;
import static io.trino.spi.type.VarcharType.VARCHAR;

import com.google.common.collect.Streams;
import dev.weft.sql.models.input.cells.ScalarForm;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.CharType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Brings a column that is to be scored to the type that it had in training, since an expression such as {@code a / b} means
 * something else in other types. A value that this would change is refused, unless it is a number that is rounded to
 * floating point.
 *
 * @param given the column of the input
 * @param trained its type in the model's query
 */
record InputConversion(ColumnMetadata given, Type trained) {
    /** A cast to this type only drops the padding. */
    static final String LONGEST_CHAR = "char(%d)".formatted(CharType.MAX_LENGTH);

    private static final Set<ScalarForm> FLOATING = Set.of(ScalarForm.SINGLE, ScalarForm.FLOATING);
    private static final Set<ScalarForm> NUMBERS =
            Set.of(ScalarForm.INTEGRAL, ScalarForm.DECIMAL, ScalarForm.SINGLE, ScalarForm.FLOATING);
    private static final Set<ScalarForm> MOMENTS = Set.of(ScalarForm.DAY, ScalarForm.TIMESTAMP, ScalarForm.INSTANT);
    private static final Set<ScalarForm> SPELLED = Set.of(ScalarForm.TRUTH, ScalarForm.UNIQUE);

    /**
     * An item of a select list, with the column's own name.
     *
     * @throws TrinoException if the two types hold different kinds of value
     */
    String selectItem() {
        String column = quoted(given.getName());
        if (everyPart(given.getType(), trained, InputConversion::meansTheSame)
                && hasSameNames(given.getType(), trained)) {
            return column;
        }
        if (!isPossible()) {
            throw new TrinoException(
                    TYPE_MISMATCH,
                    "Column '%s' must be %s, not %s"
                            .formatted(
                                    given.getName(),
                                    trained.getDisplayName(),
                                    given.getType().getDisplayName()));
        }
        String cast = "CAST(%s AS %s)".formatted(column, inSql(trained));
        if (everyPart(given.getType(), trained, InputConversion::needsNoCheck)) {
            return cast + " AS " + column;
        }
        String refusal = "The model reads column '%s' as %s, and the input has a value that this type cannot hold"
                .formatted(given.getName(), trained.getDisplayName());
        // Text is the same with its padding and without.
        String unchanged = trained instanceof CharType
                ? "%s IS NOT DISTINCT FROM CAST(%s AS %s)".formatted(cast, column, LONGEST_CHAR)
                : "CAST(%s AS %s) IS NOT DISTINCT FROM %s".formatted(cast, inSql(given.getType()), column);
        return "IF(%s, %s, fail('%s')) AS %s".formatted(unchanged, cast, refusal.replace("'", "''"), column);
    }

    boolean isPossible() {
        return everyPart(given.getType(), trained, InputConversion::isSameKind);
    }

    /** Whether two types are built alike, and each pair of their simple parts passes a test. A NULL passes for anything. */
    private static boolean everyPart(Type from, Type to, BiPredicate<Type, Type> test) {
        List<Type> ours = partsOf(from);
        List<Type> theirs = partsOf(to);
        if (ours.isEmpty() || theirs.isEmpty()) {
            return test.test(from, to);
        }
        return from.getBaseName().equals(to.getBaseName())
                && ours.size() == theirs.size()
                && (fieldNames(from).equals(fieldNames(to)) || isUnnamed(from) || isUnnamed(to))
                && IntStream.range(0, ours.size()).allMatch(part -> everyPart(ours.get(part), theirs.get(part), test));
    }

    /** The fields of such a row go by their positions. */
    private static boolean isUnnamed(Type type) {
        return fieldNames(type).stream().allMatch(String::isEmpty);
    }

    private static boolean hasSameNames(Type from, Type to) {
        return fieldNames(from).equals(fieldNames(to))
                && Streams.zip(partsOf(from).stream(), partsOf(to).stream(), InputConversion::hasSameNames)
                        .allMatch(same -> same);
    }

    private static List<Type> partsOf(Type type) {
        return switch (type) {
            case ArrayType array -> List.of(array.getElementType());
            case MapType map -> List.of(map.getKeyType(), map.getValueType());
            case RowType row ->
                row.getFields().stream().map(RowType.Field::getType).toList();
            default -> List.of();
        };
    }

    private static List<String> fieldNames(Type type) {
        return type instanceof RowType row
                ? row.getFields().stream()
                        .map(field -> field.getName().orElse("").toLowerCase(Locale.ROOT))
                        .toList()
                : List.of();
    }

    private static boolean meansTheSame(Type from, Type to) {
        return from.equals(to) || (from instanceof VarcharType && to instanceof VarcharType);
    }

    private static boolean isSameKind(Type from, Type to) {
        ScalarForm ours = ScalarForm.of(from);
        ScalarForm theirs = ScalarForm.of(to);
        return needsNoCheck(from, to)
                || (ours == theirs && ours != ScalarForm.OTHER)
                || Stream.of(NUMBERS, MOMENTS).anyMatch(kind -> kind.contains(ours) && kind.contains(theirs));
    }

    private static boolean needsNoCheck(Type from, Type to) {
        return meansTheSame(from, to)
                || from.getBaseName().equals("unknown")
                || (NUMBERS.contains(ScalarForm.of(from)) && FLOATING.contains(ScalarForm.of(to)))
                || (from instanceof VarcharType && to.getDisplayName().equals(LONGEST_CHAR))
                // The cast itself refuses any text that spells no such value.
                || (from instanceof VarcharType && SPELLED.contains(ScalarForm.of(to)));
    }

    /** A type's name, with no bound on the length of text, since a cast would cut longer text short. */
    private static String inSql(Type type) {
        return switch (type) {
            case VarcharType _ -> VARCHAR.getDisplayName();
            case ArrayType array -> "array(%s)".formatted(inSql(array.getElementType()));
            case MapType map -> "map(%s, %s)".formatted(inSql(map.getKeyType()), inSql(map.getValueType()));
            case RowType row ->
                row.getFields().stream()
                        .map(field ->
                                field.getName().map(name -> quoted(name) + " ").orElse("") + inSql(field.getType()))
                        .collect(Collectors.joining(", ", "row(", ")"));
            default -> type.getDisplayName();
        };
    }

    private static String quoted(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }
}

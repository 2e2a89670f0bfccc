package dev.weft.sql.tables.parquet;

import io.airlift.slice.Slice;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.Range;
import io.trino.spi.predicate.ValueSet;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import io.trino.spi.type.VarcharType;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Files before format 4 can hold the whole text of a time in a {@code VARCHAR} that is too short for it. Such a value is read cut to
 * that length, but its bounds and its bucket are those of the whole text. This class keeps the two in step for one column.
 *
 * @param firstLengths those of the texts in the column's type before it was first widened, or none if it never was
 */
public record CutTimes(List<Integer> firstLengths) {
    public static final CutTimes NEVER_WIDENED = new CutTimes(List.of());

    /** What files call their writer if all their texts fit their types. */
    public static final String STRICT_WRITER = "weft-strict";

    private static final Pattern TIME =
            Pattern.compile("((\\d{4}|[+-]\\d{4,6})-\\d\\d-\\d\\d )?\\d\\d:\\d\\d:\\d\\d.*");
    private static final TypeOperators OPERATORS = new TypeOperators();

    /** The lengths of the texts in a type, in their order. */
    public static List<Integer> lengthsIn(Type type) {
        return type instanceof VarcharType text
                ? List.of(text.getLength().orElse(VarcharType.UNBOUNDED_LENGTH))
                : StoredType.parts(type).stream()
                        .flatMap(part -> lengthsIn(part).stream())
                        .toList();
    }

    /** The type in which to read the column from a file, so that a widening uncovers nothing. */
    public Type toRead(Type type, String writer) {
        return firstLengths.isEmpty() || writer.contains(STRICT_WRITER)
                ? type
                : withLengths(type, firstLengths.iterator());
    }

    /** Has every stored value that may be read as a wanted one. */
    public Domain possiblyIn(Domain wanted) {
        List<Range> spans = spansAtTheEnds(wanted, true);
        return spans.isEmpty() ? wanted : wanted.union(Domain.create(ValueSet.ofRanges(spans), false));
    }

    /** Has only stored values that are read as wanted ones. */
    public Domain surelyIn(Domain wanted) {
        List<Range> spans = spansAtTheEnds(wanted, false);
        return spans.isEmpty() ? wanted : wanted.subtract(Domain.create(ValueSet.ofRanges(spans), false));
    }

    public boolean mayBeCut(VarcharType type, Slice stored) {
        return stored.length() > lengthOf(type) && beginsATime(stored.slice(0, lengthOf(type)));
    }

    /** A text and its beginning lie on different sides only of an end that has the same beginning. */
    private List<Range> spansAtTheEnds(Domain wanted, boolean ofWantedTexts) {
        if (!(wanted.getType() instanceof VarcharType type) || lengthOf(type) == VarcharType.UNBOUNDED_LENGTH) {
            return List.of();
        }
        int length = lengthOf(type);
        return wanted.getValues().getRanges().getOrderedRanges().stream()
                .flatMap(range -> Stream.concat(range.getLowValue().stream(), range.getHighValue().stream()))
                .map(Slice.class::cast)
                .filter(end -> end.length() >= length)
                .map(end -> end.slice(0, length))
                .filter(cut -> beginsATime(cut) && wanted.includesNullableValue(cut) == ofWantedTexts)
                .map(cut -> beginningWith(type, cut))
                .toList();
    }

    private int lengthOf(VarcharType type) {
        return (firstLengths.isEmpty() ? lengthsIn(type) : firstLengths).getFirst();
    }

    @SuppressWarnings("JdkObsolete") // Only hitEnd tells that a text could go on to match.
    private static boolean beginsATime(Slice text) {
        Matcher time = TIME.matcher(text.toStringUtf8());
        return time.matches() || time.hitEnd();
    }

    private static Range beginningWith(Type type, Slice ascii) {
        if (ascii.length() == 0) {
            return Range.all(type);
        }
        Slice next = ascii.copy();
        next.setByte(next.length() - 1, next.getByte(next.length() - 1) + 1);
        return Range.range(type, ascii, true, next, false);
    }

    private static Type withLengths(Type type, Iterator<Integer> lengths) {
        return switch (type) {
            case VarcharType _ -> {
                int length = lengths.next();
                yield length == VarcharType.UNBOUNDED_LENGTH
                        ? VarcharType.VARCHAR
                        : VarcharType.createVarcharType(length);
            }
            case ArrayType array -> new ArrayType(withLengths(array.getElementType(), lengths));
            case MapType map ->
                new MapType(
                        withLengths(map.getKeyType(), lengths), withLengths(map.getValueType(), lengths), OPERATORS);
            case RowType row ->
                RowType.from(row.getFields().stream()
                        .map(field -> new RowType.Field(field.getName(), withLengths(field.getType(), lengths)))
                        .toList());
            default -> type;
        };
    }
}

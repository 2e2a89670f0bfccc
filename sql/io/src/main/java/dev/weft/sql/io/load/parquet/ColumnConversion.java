package dev.weft.sql.io.load.parquet;

import dev.weft.sql.io.load.text.Conventions;
import dev.weft.sql.io.load.text.FieldParser;
import dev.weft.sql.io.load.text.Misreading;
import dev.weft.sql.io.load.text.NumberMeaning;
import dev.weft.sql.io.load.text.TextRows;
import dev.weft.sql.tables.parquet.StoredType;
import io.airlift.slice.SliceUtf8;
import io.trino.spi.block.Block;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.CharType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.NumberType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.StandardTypes;
import io.trino.spi.type.TimeWithTimeZoneType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Timestamps;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Readies a column of a Parquet file for a column of a table, and guards, field by field, what INSERT would change without a word. A
 * fraction may be rounded to the precision that a type declares, but no value may become a value of another kind.
 */
public final class ColumnConversion {
    /** The types that Parquet lacks, or that many writers leave as text. */
    private static final Set<String> KEPT_AS_TEXT = Set.of(
            StandardTypes.JSON,
            StandardTypes.NUMBER,
            StandardTypes.UUID,
            StandardTypes.IPADDRESS,
            StandardTypes.TIME_WITH_TIME_ZONE,
            StandardTypes.INTERVAL_DAY_TO_SECOND,
            StandardTypes.INTERVAL_YEAR_TO_MONTH);

    private interface Check {
        boolean passes(Block values, int position);
    }

    private final String column;
    private final Type inFile;
    private final Type inTable;
    private final Conventions conventions;
    private final ValueStep whole;

    /** @throws Refusal if INSERT would give the values another meaning */
    public ColumnConversion(String column, Type inFile, Type inTable, Conventions conventions) {
        this.conventions = conventions;
        this.column = column;
        this.inFile = inFile;
        this.inTable = inTable;
        whole = step(inFile, inTable);
    }

    /** The type of the converted values, from which INSERT gets to the table's. */
    public Type type() {
        return whole.result();
    }

    /** @throws Refusal if the table's type would change a value */
    public Block apply(Block values) {
        try {
            return whole.apply(values);
        } catch (RuntimeException e) {
            throw new Refusal("the column " + column + " holds a value that is not a valid " + inTable.getDisplayName()
                    + (e instanceof Misreading ? ": " + e.getMessage() : "")
                    + (inFile.equals(FileType.DURATION) ? ", which keeps milliseconds; load it into a varchar" : ""));
        }
    }

    private ValueStep step(Type from, Type to) {
        if (from.equals(to)) {
            return new ValueStep(from, Optional.empty());
        }
        if (from instanceof VarcharType && KEPT_AS_TEXT.contains(to.getBaseName())) {
            FieldParser parser = FieldParser.of(to, conventions);
            return new ValueStep(
                    to,
                    Optional.of((values, at, out) ->
                            parser.parse(from.getSlice(values, at), TextRows.Form.JSON_STRING, out)));
        }
        // INSERT matches the fields of a row by position, and takes a time without a zone to be in the client's zone.
        boolean nested =
                !StoredType.parts(from).isEmpty() || !StoredType.parts(to).isEmpty();
        if (hasZone(from) != hasZone(to)
                || from instanceof VarcharType && !(to instanceof VarcharType || to instanceof CharType)
                || nested && !from.getBaseName().equals(to.getBaseName())
                || from instanceof RowType row
                        && !FieldParser.fieldNames(row).equals(FieldParser.fieldNames((RowType) to))) {
            throw new Refusal(
                    "the column %s is %s in the file, but %s in the table; load into a new table, and convert it with SQL"
                            .formatted(column, FileType.displayName(inFile), inTable.getDisplayName()));
        }
        if (nested) {
            return nested(from, to);
        }
        if (from instanceof VarcharType && to instanceof VarcharType text && !text.isUnbounded()) {
            // INSERT would cut off spaces.
            return checking(
                    from,
                    (values, at) -> SliceUtf8.countCodePoints(from.getSlice(values, at)) <= text.getBoundedLength());
        }
        if (Scalars.isFloating(to) && FieldParser.isNumber(from) && !(from instanceof RealType)) {
            return new ValueStep(from, Optional.of((values, at, out) -> {
                NumberMeaning.check((Number) Scalars.read(from, values, at), from, to, conventions);
                ValueStep.copyAsItIs(values, at, out);
            }));
        }
        if (Scalars.isFloating(from) && (to instanceof DecimalType || to instanceof NumberType)) {
            // INSERT would go by the shortest spelling, which ends a long whole number in zeros.
            FieldParser parser = FieldParser.of(to, conventions);
            return new ValueStep(
                    to,
                    Optional.of((values, at, out) -> parser.parse(
                            NumberMeaning.spelling((Number) Scalars.read(from, values, at), from),
                            TextRows.Form.JSON_VALUE,
                            out)));
        }
        return holdsOnlyWholes(to) && !holdsOnlyWholes(from)
                ? checking(from, (values, at) -> isWhole(from, values, at))
                : new ValueStep(from, Optional.empty());
    }

    private static ValueStep checking(Type type, Check check) {
        return new ValueStep(type, Optional.of((values, at, out) -> {
            if (!check.passes(values, at)) {
                throw new IllegalArgumentException();
            }
            ValueStep.copyAsItIs(values, at, out);
        }));
    }

    private ValueStep nested(Type from, Type to) {
        List<ValueStep> parts = IntStream.range(0, StoredType.parts(from).size())
                .mapToObj(index -> step(
                        StoredType.parts(from).get(index), StoredType.parts(to).get(index)))
                .toList();
        return ValueStep.nested(from, parts);
    }

    private static boolean hasZone(Type type) {
        return type instanceof TimestampWithTimeZoneType || type instanceof TimeWithTimeZoneType;
    }

    private static boolean holdsOnlyWholes(Type type) {
        return switch (type) {
            case TinyintType _, SmallintType _, IntegerType _, BigintType _, DateType _ -> true;
            default -> false;
        };
    }

    /** Whether a value is a whole number or a whole day. INSERT itself refuses the types that are neither numbers nor times. */
    private static boolean isWhole(Type type, Block values, int at) {
        return switch (type) {
            case DoubleType _ -> type.getDouble(values, at) % 1 == 0;
            case RealType real -> real.getFloat(values, at) % 1 == 0;
            case DecimalType decimal ->
                Decimals.readBigDecimal(decimal, values, at)
                                .stripTrailingZeros()
                                .scale()
                        <= 0;
            case TimestampType time
            when time.isShort() -> type.getLong(values, at) % Timestamps.MICROSECONDS_PER_DAY == 0;
            case TimestampType _ -> {
                var time = (LongTimestamp) type.getObject(values, at);
                yield time.getEpochMicros() % Timestamps.MICROSECONDS_PER_DAY == 0 && time.getPicosOfMicro() == 0;
            }
            default -> true;
        };
    }
}

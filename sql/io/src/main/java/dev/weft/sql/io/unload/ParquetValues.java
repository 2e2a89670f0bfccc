package dev.weft.sql.io.unload;

import static io.trino.spi.type.DateTimeEncoding.unpackMillisUtc;
import static io.trino.spi.type.DateTimeEncoding.unpackZoneKey;
import static io.trino.spi.type.TimeZoneKey.UTC_KEY;
import static io.trino.spi.type.VarcharType.VARCHAR;

import com.google.common.collect.Streams;
import dev.weft.sql.io.load.text.FieldParser;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.MapBlockBuilder;
import io.trino.spi.block.RowBlockBuilder;
import io.trino.spi.block.SqlMap;
import io.trino.spi.block.SqlRow;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.StandardTypes;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;

/** Converts one column's values to the type that Parquet holds them in. */
final class ParquetValues {
    private static final TypeOperators OPERATORS = new TypeOperators();

    private final Type given;
    private final Type written;
    private boolean lostZones;

    ParquetValues(Type given) {
        this.given = given;
        written = typeFor(given);
    }

    static Type typeFor(Type type) {
        return switch (type) {
            case ArrayType array -> new ArrayType(typeFor(array.getElementType()));
            case MapType map -> new MapType(typeFor(map.getKeyType()), typeFor(map.getValueType()), OPERATORS);
            case RowType row ->
                RowType.from(Streams.zip(
                                FileTypes.fieldNames(row).stream(),
                                row.getFieldTypes().stream().map(ParquetValues::typeFor),
                                RowType::field)
                        .toList());
            default -> FileTypes.AS_TEXT.contains(type.getBaseName()) ? VARCHAR : ParquetOutput.writableType(type);
        };
    }

    Type type() {
        return written;
    }

    boolean isDuration() {
        return given.getBaseName().equals(StandardTypes.INTERVAL_DAY_TO_SECOND);
    }

    boolean lostZones() {
        return lostZones;
    }

    Block convert(Block values) {
        if (given.equals(written) && !FieldParser.isNested(given) && !(given instanceof TimestampWithTimeZoneType)) {
            return values;
        }
        BlockBuilder out = written.createBlockBuilder(null, values.getPositionCount());
        appendAll(given, values, 0, values.getPositionCount(), out);
        return out.build();
    }

    private void appendAll(Type type, Block values, int first, int count, BlockBuilder out) {
        for (int position = first; position < first + count; position++) {
            append(type, values, position, out);
        }
    }

    private void append(Type type, Block values, int position, BlockBuilder out) {
        if (values.isNull(position)) {
            out.appendNull();
            return;
        }
        switch (type) {
            case ArrayType array -> {
                Block elements = array.getObject(values, position);
                ((ArrayBlockBuilder) out)
                        .buildEntry(entry ->
                                appendAll(array.getElementType(), elements, 0, elements.getPositionCount(), entry));
            }
            case MapType map -> {
                SqlMap entries = map.getObject(values, position);
                ((MapBlockBuilder) out).buildEntry((keys, elements) -> {
                    appendAll(
                            map.getKeyType(),
                            entries.getRawKeyBlock(),
                            entries.getRawOffset(),
                            entries.getSize(),
                            keys);
                    appendAll(
                            map.getValueType(),
                            entries.getRawValueBlock(),
                            entries.getRawOffset(),
                            entries.getSize(),
                            elements);
                });
            }
            case RowType row -> {
                SqlRow fields = row.getObject(values, position);
                ((RowBlockBuilder) out).buildEntry(entry -> {
                    for (int field = 0; field < entry.size(); field++) {
                        append(
                                row.getFieldTypes().get(field),
                                fields.getRawFieldBlock(field),
                                fields.getRawIndex(),
                                entry.get(field));
                    }
                });
            }
            case TimestampWithTimeZoneType time -> appendInstant(time, values, position, out);
            case Type _
            when FileTypes.AS_TEXT.contains(type.getBaseName()) ->
                VARCHAR.writeString(out, String.valueOf(type.getObjectValue(values, position)));
            // A time with more digits has the same bits.
            default -> out.append(values.getUnderlyingValueBlock(), values.getUnderlyingValuePosition(position));
        }
    }

    private void appendInstant(TimestampWithTimeZoneType type, Block values, int position, BlockBuilder out) {
        LongTimestampWithTimeZone instant;
        if (type.isShort()) {
            long packed = type.getLong(values, position);
            instant = LongTimestampWithTimeZone.fromEpochMillisAndFraction(
                    unpackMillisUtc(packed), 0, unpackZoneKey(packed));
        } else {
            instant = (LongTimestampWithTimeZone) type.getObject(values, position);
        }
        lostZones |= instant.getTimeZoneKey() != UTC_KEY.getKey();
        TimestampWithTimeZoneType.TIMESTAMP_TZ_NANOS.writeObject(out, instant);
    }
}

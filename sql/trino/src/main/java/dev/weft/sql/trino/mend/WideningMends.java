package dev.weft.sql.trino.mend;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.TimeZoneKey.UTC_KEY;
import static io.trino.spi.type.TimestampWithTimeZoneType.TIMESTAMP_TZ_MILLIS;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.parquet.PrimitiveField;
import io.trino.parquet.reader.ColumnChunk;
import io.trino.parquet.reader.ColumnReader;
import io.trino.parquet.reader.FilteredRowRanges;
import io.trino.parquet.reader.PageReader;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.DateTimeEncoding;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import java.lang.invoke.MethodHandle;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;

/** Reads the columns of Parquet that are narrower than their table's, as in a file that was added to an Iceberg table as it was. */
public final class WideningMends {
    private WideningMends() {}

    @Fault(
            is =
                    "A large unsigned number of 32 bits is negative as a `bigint`, and an instant in milliseconds cannot be read with more digits",
            cure = "Both are read as they are stored, and then widened",
            test = "`IcebergFiltersTest`")
    @Mend("parquet/reader/ColumnReaderFactory.create")
    public static ColumnReader reader(MethodHandle original, Object factory, PrimitiveField field, Object memory)
            throws Throwable {
        Type wanted = field.getType();
        if (wanted.equals(BIGINT) && isUnsignedInt(field.getDescriptor())) {
            return new Widened(
                    (ColumnReader) original.invoke(factory, retyped(field, INTEGER), memory),
                    INTEGER,
                    wanted,
                    (out, bits) -> BIGINT.writeLong(out, Integer.toUnsignedLong((int) bits)));
        }
        if (wanted instanceof TimestampWithTimeZoneType instant
                && !instant.isShort()
                && isInMillis(field.getDescriptor())) {
            return new Widened(
                    (ColumnReader) original.invoke(factory, retyped(field, TIMESTAMP_TZ_MILLIS), memory),
                    TIMESTAMP_TZ_MILLIS,
                    wanted,
                    (out, packed) -> wanted.writeObject(
                            out,
                            LongTimestampWithTimeZone.fromEpochMillisAndFraction(
                                    DateTimeEncoding.unpackMillisUtc(packed), 0, UTC_KEY)));
        }
        return (ColumnReader) original.invoke(factory, field, memory);
    }

    static boolean isUnsignedInt(ColumnDescriptor column) {
        return LogicalTypeAnnotation.intType(Integer.SIZE, false)
                .equals(column.getPrimitiveType().getLogicalTypeAnnotation());
    }

    private static boolean isInMillis(ColumnDescriptor column) {
        return column.getPrimitiveType().getLogicalTypeAnnotation() instanceof TimestampLogicalTypeAnnotation time
                && time.getUnit() == TimeUnit.MILLIS;
    }

    private static PrimitiveField retyped(PrimitiveField field, Type type) {
        return new PrimitiveField(type, field.isRequired(), field.getDescriptor(), field.getId());
    }

    private record Widened(ColumnReader narrow, Type stored, Type wanted, ObjLongConsumer<BlockBuilder> widening)
            implements ColumnReader {
        @Override
        public boolean hasPageReader() {
            return narrow.hasPageReader();
        }

        @Override
        public void setPageReader(PageReader pages, Optional<FilteredRowRanges> rows) {
            narrow.setPageReader(pages, rows);
        }

        @Override
        public void prepareNextRead(int rows) {
            narrow.prepareNextRead(rows);
        }

        @Override
        public ColumnChunk readPrimitive() {
            ColumnChunk chunk = narrow.readPrimitive();
            Block values = chunk.getBlock();
            BlockBuilder out = wanted.createBlockBuilder(null, values.getPositionCount());
            for (int at = 0; at < values.getPositionCount(); at++) {
                if (values.isNull(at)) {
                    out.appendNull();
                } else {
                    widening.accept(out, stored.getLong(values, at));
                }
            }
            return new ColumnChunk(out.build(), chunk.getDefinitionLevels(), chunk.getRepetitionLevels());
        }
    }
}

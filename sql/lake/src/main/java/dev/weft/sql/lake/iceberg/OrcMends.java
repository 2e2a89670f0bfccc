package dev.weft.sql.lake.iceberg;

import static io.trino.spi.type.TimestampType.TIMESTAMP_MICROS;
import static io.trino.spi.type.TimestampType.TIMESTAMP_NANOS;
import static io.trino.spi.type.TimestampWithTimeZoneType.TIMESTAMP_TZ_NANOS;
import static io.trino.spi.type.Timestamps.MICROSECONDS_PER_MILLISECOND;
import static io.trino.spi.type.Timestamps.MICROSECONDS_PER_SECOND;
import static io.trino.spi.type.Timestamps.MILLISECONDS_PER_SECOND;

import com.google.common.reflect.Reflection;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.spi.Overlay;
import io.trino.orc.OrcColumn;
import io.trino.orc.OrcReader;
import io.trino.orc.metadata.CalendarKind;
import io.trino.orc.metadata.OrcMetadataWriter;
import io.trino.orc.reader.ColumnReader;
import io.trino.plugin.hive.util.TempFileReader;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.Fixed12Block;
import io.trino.spi.type.DateTimeEncoding;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.Type;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/**
 * Cures for times before 1970 in ORC. Its writer rounds their seconds up, and its reader takes one off again if they are
 * negative and have a fraction. The engine's agent finds this class by its name.
 */
public final class OrcMends {
    /** Whether the readers are being made for a file of ORC's own library, which rounds up for no fraction below a millisecond. */
    private static final ScopedValue<Boolean> OF_THE_LIBRARY = ScopedValue.newInstance();

    /** Whether the file that is being written is a table's. Any other is a sort's, for a table of any format, and only Trino reads it. */
    private static final ScopedValue<Boolean> OF_A_TABLE = ScopedValue.newInstance();

    /** Whether the readers are being made for a sort's temporary file. */
    private static final ScopedValue<Boolean> OF_A_SORT = ScopedValue.newInstance();

    private OrcMends() {}

    @Fault(
            is =
                    "A time before 1970 whose fraction is below a millisecond is read a second early, if ORC's own library wrote it. A run of wide rows after narrow ones is decoded at once",
            cure = "That second is added, by the file's writer. Large stripes are read in small batches",
            test = "`OtherEnginesTest`")
    @Mend("orc/OrcReader.createRecordReader")
    public static Object openFile(
            MethodHandle original,
            OrcReader file,
            List<OrcColumn> columns,
            Object types,
            Object layouts,
            boolean numbersRows,
            Object filter,
            long offset,
            long length,
            Object zone,
            Object memory,
            int batchRows,
            Object failures,
            Object fields)
            throws Throwable {
        boolean isTrinos = file.getFooter()
                .getWriterId()
                .filter(writer ->
                        writer == OrcMetadataWriter.TRINO_WRITER_ID || writer == OrcMetadataWriter.PRESTO_WRITER_ID)
                .isPresent();
        // A sort opens its file in a constructor, which no mend can wrap. Its handler of failures gives it away.
        boolean isOfASort = failures.getClass().getNestHost() == TempFileReader.class;
        Object rows = ScopedValue.where(OF_THE_LIBRARY, !isTrinos)
                .where(OF_A_SORT, isOfASort)
                .call(() -> original.invoke(
                        file,
                        columns,
                        types,
                        layouts,
                        numbersRows,
                        filter,
                        offset,
                        length,
                        zone,
                        memory,
                        batchRows,
                        failures,
                        fields));
        PrivateFields.write(rows, "maxBatchSize", OrcBatches.rowsMax(file, columns));
        return rows;
    }

    @Fault.SameAs("OrcMends.openFile")
    @Mend("orc/reader/ColumnReaders.createColumnReader")
    public static Object openColumn(
            MethodHandle original, Type type, Object column, Object layout, Object memory, Object fields)
            throws Throwable {
        Object reader = original.invoke(type, column, layout, memory, fields);
        if (OF_A_SORT.orElse(false) && SortedTimes.areMoved(type)) {
            return changing(reader, read -> SortedTimes.fromFile(type, read));
        }
        return type instanceof TimestampType times && OF_THE_LIBRARY.orElse(false)
                ? changing(reader, read -> restoreSeconds(times, read))
                : reader;
    }

    private static ColumnReader changing(Object reader, UnaryOperator<Block> change) {
        return Reflection.newProxy(ColumnReader.class, (_, method, arguments) -> {
            Object result = Overlay.call(reader, method, arguments);
            return result instanceof Block read ? change.apply(read) : result;
        });
    }

    private static Block restoreSeconds(TimestampType type, Block times) {
        BlockBuilder restored = type.createBlockBuilder(null, times.getPositionCount());
        for (int position = 0; position < times.getPositionCount(); position++) {
            if (times.isNull(position)) {
                restored.appendNull();
                continue;
            }
            LongTimestamp time = timeAt(type, times, position);
            long micros = time.getEpochMicros() + (isDisputed(time) ? MICROSECONDS_PER_SECOND : 0);
            if (type.isShort()) {
                type.writeLong(restored, micros);
            } else {
                type.writeObject(restored, new LongTimestamp(micros, time.getPicosOfMicro()));
            }
        }
        return restored.build();
    }

    private static LongTimestamp timeAt(TimestampType type, Block times, int position) {
        return type.isShort()
                ? new LongTimestamp(type.getLong(times, position), 0)
                : (LongTimestamp) type.getObject(times, position);
    }

    /** Whether Trino rounds a time's seconds up while ORC's own library does not, so that no file gives it to both. */
    private static boolean isDisputed(LongTimestamp time) {
        int micros = Math.floorMod(time.getEpochMicros(), MICROSECONDS_PER_SECOND);
        return time.getEpochMicros() < 0
                && micros < MICROSECONDS_PER_MILLISECOND
                && (micros > 0 || time.getPicosOfMicro() > 0);
    }

    private static boolean wouldMove(LongTimestamp time) {
        return isInLastSecond(time.getEpochMicros(), MICROSECONDS_PER_SECOND) || isDisputed(time);
    }

    /** Iceberg's own reader moves the days of a file that names the Gregorian calendar to the Julian one, and leaves all others as they are. */
    @Fault(
            is = "Other engines read a date or time before 1582 as another day",
            cure = "A file names no calendar",
            test = "`OtherEnginesTest`")
    @Mend("orc/metadata/OrcMetadataWriter.toOrcCalendarKind")
    public static Object calendar(MethodHandle original, CalendarKind calendar) throws Throwable {
        return original.invoke(CalendarKind.UNKNOWN_CALENDAR);
    }

    @Fault(
            is = "An instant before 1970 whose fraction is below a millisecond is read a second early",
            cure = "That second is added",
            test = "`IcebergFiltersTest`")
    @Mend("orc/reader/TimestampColumnReader.readInstantMicros")
    public static void readMicros(MethodHandle original, Object reader, int position, int[] values) throws Throwable {
        original.invoke(reader, position, values);
        restoreSecond(position, values);
    }

    @Fault.SameAs("OrcMends.readMicros")
    @Mend("orc/reader/TimestampColumnReader.readInstantNanos")
    public static void readNanos(MethodHandle original, Object reader, int position, int[] values) throws Throwable {
        original.invoke(reader, position, values);
        restoreSecond(position, values);
    }

    /** The writer of instants does not round up for a fraction of less than a millisecond. */
    private static void restoreSecond(int position, int[] values) {
        long millis = DateTimeEncoding.unpackMillisUtc(Fixed12Block.decodeFixed12First(values, position));
        int picos = Fixed12Block.decodeFixed12Second(values, position);
        if (millis < 0 && millis % MILLISECONDS_PER_SECOND == 0 && picos != 0) {
            long later = DateTimeEncoding.packDateTimeWithZone(millis + MILLISECONDS_PER_SECOND, TimeZoneKey.UTC_KEY);
            Fixed12Block.encodeFixed12(later, picos, values, position);
        }
    }

    @Fault(
            is =
                    "A time within the last second of 1969 is stored as one of 1970. Other engines read an earlier one a second late, if its fraction is below a millisecond",
            cure = "A table of ORC refuses it. A sort's temporary files hold it a second early",
            test = "`IcebergFiltersTest`")
    @Mend("orc/writer/TimestampColumnWriter.writeTimestampMicros")
    public static void writeMicros(MethodHandle original, Object writer, Block times) throws Throwable {
        Block stored =
                storable(TIMESTAMP_MICROS, times, position -> wouldMove(timeAt(TIMESTAMP_MICROS, times, position)));
        original.invoke(writer, stored);
    }

    @Fault.SameAs("OrcMends.writeMicros")
    @Mend("orc/writer/TimestampColumnWriter.writeTimestampNanos")
    public static void writeNanos(MethodHandle original, Object writer, Block times) throws Throwable {
        Block stored =
                storable(TIMESTAMP_NANOS, times, position -> wouldMove(timeAt(TIMESTAMP_NANOS, times, position)));
        original.invoke(writer, stored);
    }

    @Fault.SameAs("OrcMends.writeMicros")
    @Mend("orc/writer/TimestampColumnWriter.writeInstantLong")
    public static void writeInstants(MethodHandle original, Object writer, Block times) throws Throwable {
        Block stored = storable(TIMESTAMP_TZ_NANOS, times, position -> {
            var time = (LongTimestampWithTimeZone) TIMESTAMP_TZ_NANOS.getObject(times, position);
            return isInLastSecond(time.getEpochMillis(), MILLISECONDS_PER_SECOND);
        });
        original.invoke(writer, stored);
    }

    @Fault.SameAs("OrcMends.writeMicros")
    @Mend("plugin/iceberg/IcebergOrcFileWriter.appendRows")
    public static void writeRows(MethodHandle original, Object writer, Object rows) throws Throwable {
        ScopedValue.where(OF_A_TABLE, true).call(() -> original.invoke(writer, rows));
    }

    /** Such a time's seconds are rounded to zero, which has no sign. */
    private static boolean isInLastSecond(long units, long unitsPerSecond) {
        return -unitsPerSecond < units && units < 0;
    }

    private static Block storable(Type type, Block times, IntPredicate wouldMove) {
        if (!OF_A_TABLE.orElse(false)) {
            return SortedTimes.toFile(type, times);
        }
        for (int position = 0; position < times.getPositionCount(); position++) {
            if (!times.isNull(position) && wouldMove.test(position)) {
                throw new TrinoException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "ORC cannot hold a time within the last second of 1969, or an earlier one without a zone whose fraction is below a millisecond; use the format PARQUET");
            }
        }
        return times;
    }
}

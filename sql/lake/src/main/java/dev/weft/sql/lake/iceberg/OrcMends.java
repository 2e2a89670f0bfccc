package dev.weft.sql.lake.iceberg;

import static io.trino.spi.type.TimestampType.TIMESTAMP_MICROS;
import static io.trino.spi.type.TimestampType.TIMESTAMP_NANOS;
import static io.trino.spi.type.TimestampWithTimeZoneType.TIMESTAMP_TZ_NANOS;
import static io.trino.spi.type.Timestamps.MICROSECONDS_PER_SECOND;
import static io.trino.spi.type.Timestamps.MILLISECONDS_PER_SECOND;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.block.Fixed12Block;
import io.trino.spi.type.DateTimeEncoding;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.TimeZoneKey;
import java.lang.invoke.MethodHandle;
import java.util.function.IntPredicate;

/**
 * Cures for times before 1970 in ORC. Its writer rounds their seconds up, and its reader takes one off again if they are
 * negative and have a fraction. The engine's agent finds this class by its name.
 */
public final class OrcMends {
    private OrcMends() {}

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
            is = "A time within the last second of 1969 is stored as one of 1970",
            cure = "It is refused",
            test = "`IcebergFiltersTest`")
    @Mend("orc/writer/TimestampColumnWriter.writeTimestampMicros")
    public static void writeMicros(MethodHandle original, Object writer, Block times) throws Throwable {
        refuse(times, position -> isInLastSecond(TIMESTAMP_MICROS.getLong(times, position), MICROSECONDS_PER_SECOND));
        original.invoke(writer, times);
    }

    @Fault.SameAs("OrcMends.writeMicros")
    @Mend("orc/writer/TimestampColumnWriter.writeTimestampNanos")
    public static void writeNanos(MethodHandle original, Object writer, Block times) throws Throwable {
        refuse(times, position -> {
            var time = (LongTimestamp) TIMESTAMP_NANOS.getObject(times, position);
            long micros = time.getEpochMicros();
            return isInLastSecond(micros, MICROSECONDS_PER_SECOND)
                    || micros < 0 && micros % MICROSECONDS_PER_SECOND == 0 && time.getPicosOfMicro() != 0;
        });
        original.invoke(writer, times);
    }

    @Fault.SameAs("OrcMends.writeMicros")
    @Mend("orc/writer/TimestampColumnWriter.writeInstantLong")
    public static void writeInstants(MethodHandle original, Object writer, Block times) throws Throwable {
        refuse(times, position -> {
            var time = (LongTimestampWithTimeZone) TIMESTAMP_TZ_NANOS.getObject(times, position);
            return isInLastSecond(time.getEpochMillis(), MILLISECONDS_PER_SECOND);
        });
        original.invoke(writer, times);
    }

    /** Such a time's seconds are rounded to zero, which has no sign. */
    private static boolean isInLastSecond(long units, long unitsPerSecond) {
        return -unitsPerSecond < units && units < 0;
    }

    private static void refuse(Block times, IntPredicate wouldMove) {
        for (int position = 0; position < times.getPositionCount(); position++) {
            if (!times.isNull(position) && wouldMove.test(position)) {
                throw new TrinoException(
                        StandardErrorCode.NOT_SUPPORTED,
                        "ORC cannot hold a time within the last second of 1969, or an earlier one whose fraction is below a microsecond; use the format PARQUET");
            }
        }
    }
}

package dev.weft.sql.io.unload;

import static io.trino.spi.type.Timestamps.NANOSECONDS_PER_MICROSECOND;
import static io.trino.spi.type.Timestamps.NANOSECONDS_PER_MILLISECOND;
import static io.trino.spi.type.Timestamps.PICOSECONDS_PER_NANOSECOND;

import dev.weft.sql.io.load.parquet.ValueChecks;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import java.util.List;

/** Parquet counts nanoseconds in 64 bits. Trino's writer wraps some of the times beyond that around to the other end. */
public final class NanosecondRange {
    private static final int MICROSECOND_DIGITS = 6;

    private NanosecondRange() {}

    /** Refuses a page with such a time, at any depth. The types are those that {@link ParquetOutput} was opened with. */
    public static void check(List<String> names, List<Type> types, Page page) {
        for (int column = 0; column < names.size(); column++) {
            try {
                ValueChecks.atEveryDepth(types.get(column), page.getBlock(column), NanosecondRange::countAll);
            } catch (ArithmeticException _) {
                throw FileTypes.refusal(
                        "column " + names.get(column)
                                + " has a time outside Parquet's nanoseconds, which reach from 1677-09-21 to 2262-04-11; cast it to a precision of 6 in the query");
            }
        }
    }

    private static void countAll(Type type, Block values) {
        if ((type instanceof TimestampType local && local.getPrecision() > MICROSECOND_DIGITS)
                || (type instanceof TimestampWithTimeZoneType zoned && zoned.getPrecision() > MICROSECOND_DIGITS)) {
            for (int at = 0; at < values.getPositionCount(); at++) {
                if (!values.isNull(at)) {
                    var _ = nanoseconds(type.getObject(values, at));
                }
            }
        }
    }

    private static long nanoseconds(Object time) {
        if (time instanceof LongTimestamp local) {
            return Math.addExact(
                    Math.multiplyExact(local.getEpochMicros(), NANOSECONDS_PER_MICROSECOND),
                    local.getPicosOfMicro() / PICOSECONDS_PER_NANOSECOND);
        }
        var zoned = (LongTimestampWithTimeZone) time;
        return Math.addExact(
                Math.multiplyExact(zoned.getEpochMillis(), NANOSECONDS_PER_MILLISECOND),
                zoned.getPicosOfMilli() / PICOSECONDS_PER_NANOSECOND);
    }
}

package dev.weft.sql.lake.iceberg;

import static io.trino.spi.type.Timestamps.MICROSECONDS_PER_SECOND;
import static io.trino.spi.type.Timestamps.MILLISECONDS_PER_SECOND;

import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;

/** ORC cannot hold the last second of 1969. So in the temporary files of a sort, every time before 1970 is a second early. */
final class SortedTimes {
    private SortedTimes() {}

    /** Iceberg has no times of milliseconds. */
    static boolean areMoved(Type type) {
        return (type instanceof TimestampType times && times.getPrecision() > 3)
                || (type instanceof TimestampWithTimeZoneType instants && !instants.isShort());
    }

    static Block toFile(Type type, Block times) {
        return move(type, times, -1);
    }

    static Block fromFile(Type type, Block times) {
        return move(type, times, 1);
    }

    private static Block move(Type type, Block times, long seconds) {
        BlockBuilder moved = type.createBlockBuilder(null, times.getPositionCount());
        for (int position = 0; position < times.getPositionCount(); position++) {
            Object time = TypeUtils.readNativeValue(type, times, position);
            TypeUtils.writeNativeValue(type, moved, time == null ? null : move(time, seconds));
        }
        return moved.build();
    }

    private static Object move(Object value, long seconds) {
        return switch (value) {
            case LongTimestamp time ->
                new LongTimestamp(
                        addIfNegative(time.getEpochMicros(), seconds * MICROSECONDS_PER_SECOND),
                        time.getPicosOfMicro());
            case LongTimestampWithTimeZone time ->
                LongTimestampWithTimeZone.fromEpochMillisAndFraction(
                        addIfNegative(time.getEpochMillis(), seconds * MILLISECONDS_PER_SECOND),
                        time.getPicosOfMilli(),
                        time.getTimeZoneKey());
            default -> addIfNegative((Long) value, seconds * MICROSECONDS_PER_SECOND);
        };
    }

    private static long addIfNegative(long time, long step) {
        return time < 0 ? Math.addExact(time, step) : time;
    }
}

package dev.weft.sql.io.load.parquet;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.VarbinaryType.VARBINARY;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.Timestamps;
import io.trino.spi.type.Type;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.TimeZone;

/** What a stored value stands for, where that is not what Trino's reader makes of it. Values are as {@link Scalars} reads them. */
public sealed interface Meaning {
    /** The type to ask the reader for, in a column that means this type. */
    default Type stored(Type meant) {
        return meant;
    }

    Object of(Object stored);

    enum Plain implements Meaning {
        AS_STORED,
        /** The column has no type, and can hold only NULL. */
        NOTHING,
        UNSIGNED_32,
        UNSIGNED_64,
        HALF_FLOAT,
        NANOS_OF_DAY;

        @Override
        public Type stored(Type meant) {
            return switch (this) {
                case AS_STORED -> meant;
                case NOTHING, UNSIGNED_32 -> INTEGER;
                case UNSIGNED_64, NANOS_OF_DAY -> BIGINT;
                case HALF_FLOAT -> VARBINARY;
            };
        }

        @Override
        public Object of(Object stored) {
            return switch (this) {
                case AS_STORED -> stored;
                case NOTHING -> throw new Refusal("a value, though its type admits only NULL");
                case UNSIGNED_32 -> (Long) stored & 0xFFFF_FFFFL;
                case UNSIGNED_64 -> new BigDecimal(Long.toUnsignedString((Long) stored));
                case HALF_FLOAT -> (double) Float.float16ToFloat(((Slice) stored).getShort(0));
                case NANOS_OF_DAY -> Math.multiplyExact((Long) stored, Timestamps.PICOSECONDS_PER_NANOSECOND);
            };
        }
    }

    /** A count of units, which becomes the text of an interval such as {@code 2 03:04:05.678}. */
    record Elapsed(ChronoUnit unit) implements Meaning {
        @Override
        public Type stored(Type meant) {
            return BIGINT;
        }

        @Override
        public Object of(Object stored) {
            Duration signed = Duration.of((Long) stored, unit);
            Duration time = signed.abs();
            String text = String.format(
                    Locale.ROOT,
                    "%s%d %02d:%02d:%02d.%09d",
                    signed.isNegative() ? "-" : "",
                    time.toDays(),
                    time.toHoursPart(),
                    time.toMinutesPart(),
                    time.toSecondsPart(),
                    time.toNanosPart());
            int unused = time.toNanosPart() % 1_000_000 == 0 ? 6 : time.toNanosPart() % 1000 == 0 ? 3 : 0;
            return Slices.utf8Slice(text.substring(0, text.length() - unused));
        }
    }

    record Zoned(TimeZoneKey zone) implements Meaning {
        @Override
        public Object of(Object stored) {
            return new Scalars.Moment(((Scalars.Moment) stored).instant(), zone);
        }
    }

    /**
     * A time as Spark once counted it, with Julian days before October 1582.
     *
     * @param isInUtc if not, times before 1900 also depend on the local mean time of the writer's zone, and are refused
     */
    record OldCalendar(boolean isInUtc) implements Meaning {
        private static final Instant REFORM = Instant.parse("1582-10-15T00:00:00Z");
        private static final Instant STANDARD_TIME = Instant.parse("1900-01-01T00:00:00Z");

        @Override
        public Object of(Object stored) {
            var moment = (Scalars.Moment) stored;
            if (!isInUtc && moment.instant().isBefore(STANDARD_TIME)) {
                throw new Refusal(
                        "a time before 1900 in Spark's old calendar, whose meaning depends on the writer's zone;"
                                + " write it again with Spark's rebase modes set to CORRECTED");
            }
            if (!moment.instant().isBefore(REFORM)) {
                return moment;
            }
            var julian = new GregorianCalendar(TimeZone.getTimeZone(ZoneOffset.UTC), Locale.ROOT);
            julian.setTimeInMillis(moment.instant().toEpochMilli());
            int year = julian.get(Calendar.YEAR);
            LocalDateTime time = LocalDate.of(
                            julian.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year,
                            julian.get(Calendar.MONTH) + 1,
                            1)
                    // A leap day that only the old calendar has becomes the first of March, as in Spark.
                    .plusDays(julian.get(Calendar.DAY_OF_MONTH) - 1)
                    .atTime(moment.instant().atOffset(ZoneOffset.UTC).toLocalTime());
            return new Scalars.Moment(time.toInstant(ZoneOffset.UTC), moment.zone());
        }
    }
}

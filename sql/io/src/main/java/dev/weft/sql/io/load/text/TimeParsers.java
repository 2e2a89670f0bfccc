package dev.weft.sql.io.load.text;

import static com.google.common.base.Preconditions.checkArgument;
import static io.trino.spi.type.DateTimeEncoding.packDateTimeWithZone;
import static io.trino.spi.type.DateTimeEncoding.packTimeWithTimeZone;
import static io.trino.spi.type.TimeZoneKey.getTimeZoneKey;
import static io.trino.spi.type.Timestamps.PICOSECONDS_PER_DAY;
import static io.trino.spi.type.Timestamps.PICOSECONDS_PER_MICROSECOND;
import static io.trino.spi.type.Timestamps.PICOSECONDS_PER_MILLISECOND;
import static io.trino.spi.type.Timestamps.PICOSECONDS_PER_NANOSECOND;
import static io.trino.spi.type.Timestamps.PICOSECONDS_PER_SECOND;

import com.google.common.base.Strings;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.LongTimeWithTimeZone;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimeWithTimeZoneType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Timestamps;
import java.math.BigInteger;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads dates, times and intervals. Each method throws some unchecked exception for text that is no such value. */
final class TimeParsers {
    private static final int DIGITS_MAX = 12;
    private static final int OFFSET_MINUTES_MAX = 14 * 60;
    private static final Pattern FAR_YEAR = Pattern.compile("(?:-\\d{4,7}|\\+\\d{5,7})-\\d\\d-\\d\\d(?:[ T].{0,80})?");
    private static final Pattern PICOSECONDS = Pattern.compile("(.*:\\d\\d\\.\\d{9})(\\d{1,3})(\\D.*|)");
    private static final Pattern TIME = Pattern.compile(
            "(\\d\\d?):(\\d\\d)(?::(\\d\\d)(?:\\.(\\d{1,12}))?)?\\s*(?<offset>[-+]\\d\\d(?::?\\d\\d)?)?");
    private static final Pattern DAYS = Pattern.compile("(-?)(\\d{1,12}) (\\d\\d:\\d\\d:\\d\\d(?:\\.\\d{1,3})?)");
    private static final Pattern MONTHS = Pattern.compile("(-?)(\\d{1,9})-(\\d|1[01])");

    /** A time in ISO 8601 down to its nanoseconds, which is as far as Java reads, and the picoseconds beyond them. */
    private record Spelled(String iso, int picos) {
        static Spelled of(String text, DateOrder order) {
            boolean signed = text.startsWith("-") || text.startsWith("+");
            String iso = signed && FAR_YEAR.matcher(text).matches() ? text : TimeSpellings.iso(text, order);
            int point = iso.indexOf('.');
            if (point < 0 || iso.length() <= point + 10 || !Character.isDigit(iso.charAt(point + 10))) {
                return new Spelled(iso, 0);
            }
            Matcher parts = PICOSECONDS.matcher(iso);
            return parts.matches()
                    ? new Spelled(
                            parts.group(1) + parts.group(3), Integer.parseInt(Strings.padEnd(parts.group(2), 3, '0')))
                    : new Spelled(iso, 0);
        }

        long fraction(int nanos, int precision) {
            return rounded((long) nanos * PICOSECONDS_PER_NANOSECOND + picos, precision);
        }
    }

    private TimeParsers() {}

    static long day(String text, DateOrder order) {
        return ValueSyntax.date(Spelled.of(text, order).iso()).toEpochDay();
    }

    static void timestamp(TimestampType type, String text, DateOrder order, BlockBuilder out) {
        var spelled = Spelled.of(text, order);
        LocalDateTime time = ValueSyntax.timestamp(spelled.iso());
        long picos = spelled.fraction(time.getNano(), type.getPrecision());
        long micros = Math.addExact(
                Math.multiplyExact(time.toEpochSecond(ZoneOffset.UTC), 1_000_000), picos / PICOSECONDS_PER_MICROSECOND);
        if (type.isShort()) {
            type.writeLong(out, micros);
        } else {
            type.writeObject(out, new LongTimestamp(micros, (int) (picos % PICOSECONDS_PER_MICROSECOND)));
        }
    }

    static void zonedTimestamp(TimestampWithTimeZoneType type, String text, DateOrder order, BlockBuilder out) {
        var spelled = Spelled.of(text, order);
        ZonedDateTime time = ValueSyntax.zonedTimestamp(spelled.iso());
        long picos = spelled.fraction(time.getNano(), type.getPrecision());
        long millis = Math.multiplyExact(time.toEpochSecond(), 1000) + picos / PICOSECONDS_PER_MILLISECOND;
        var zone = getTimeZoneKey(time.getZone().getId());
        long packed = packDateTimeWithZone(millis, zone);
        if (type.isShort()) {
            type.writeLong(out, packed);
        } else {
            int rest = (int) (picos % PICOSECONDS_PER_MILLISECOND);
            type.writeObject(out, LongTimestampWithTimeZone.fromEpochMillisAndFraction(millis, rest, zone));
        }
    }

    static void time(TimeType type, String text, BlockBuilder out) {
        Matcher parts = matching(TIME, text);
        checkArgument(parts.group("offset") == null);
        type.writeLong(out, picosOfDay(parts, type.getPrecision()));
    }

    static void zonedTime(TimeWithTimeZoneType type, String text, BlockBuilder out) {
        Matcher parts = matching(TIME, text);
        int offset = ZoneOffset.of(parts.group("offset")).getTotalSeconds() / 60;
        checkArgument(Math.abs(offset) <= OFFSET_MINUTES_MAX);
        long picos = picosOfDay(parts, type.getPrecision());
        if (type.isShort()) {
            type.writeLong(out, packTimeWithTimeZone(picos / PICOSECONDS_PER_NANOSECOND, offset));
        } else {
            type.writeObject(out, new LongTimeWithTimeZone(picos, offset));
        }
    }

    /** The length of an interval such as {@code -2 03:04:05.678}. */
    static long millis(String text) {
        Matcher parts = matching(DAYS, text);
        BigInteger millis = new BigInteger(parts.group(2))
                .multiply(BigInteger.valueOf(Timestamps.MILLISECONDS_PER_DAY))
                .add(BigInteger.valueOf(LocalTime.parse(parts.group(3)).toNanoOfDay() / 1_000_000));
        return (parts.group(1).isEmpty() ? millis : millis.negate()).longValueExact();
    }

    /** The length of an interval such as {@code -2-11}. */
    static long months(String text) {
        Matcher parts = matching(MONTHS, text);
        long months = 12 * Long.parseLong(parts.group(2)) + Long.parseLong(parts.group(3));
        return Math.toIntExact(parts.group(1).isEmpty() ? months : -months);
    }

    private static long picosOfDay(Matcher time, int precision) {
        long seconds = LocalTime.of(
                        Integer.parseInt(time.group(1)),
                        Integer.parseInt(time.group(2)),
                        Integer.parseInt(Objects.requireNonNullElse(time.group(3), "0")))
                .toSecondOfDay();
        long fraction = Long.parseLong(Strings.padEnd(Strings.nullToEmpty(time.group(4)), DIGITS_MAX, '0'));
        return (seconds * PICOSECONDS_PER_SECOND + rounded(fraction, precision)) % PICOSECONDS_PER_DAY;
    }

    private static long rounded(long picos, int precision) {
        return Timestamps.round(picos, DIGITS_MAX - precision);
    }

    private static Matcher matching(Pattern pattern, String text) {
        Matcher parts = pattern.matcher(text);
        checkArgument(parts.matches());
        return parts;
    }
}

package dev.weft.sql.trino.mend;

import static io.trino.spi.type.DateTimeEncoding.unpackMillisUtc;
import static io.trino.spi.type.DateTimeEncoding.unpackZoneKey;
import static io.trino.spi.type.DateTimeEncoding.updateMillisUtc;
import static io.trino.spi.type.Timestamps.MILLISECONDS_PER_DAY;
import static io.trino.util.DateTimeZoneIndex.getDateTimeZone;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.airlift.slice.Slice;
import io.trino.operator.scalar.DateTimeFunctions;
import io.trino.operator.scalar.timestamp.TimestampToTimestampCast;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.Timestamps;
import java.lang.invoke.MethodHandle;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.joda.time.DateTimeZone;

/** Mends the offsets of time zones, and the days on which their clocks change. */
public final class ZoneMends {
    /** Most zones did something odd long ago, which is no reason to refit all their models. */
    private static final Instant USUAL_TIMES_START = Instant.parse("2000-01-01T00:00:00Z");

    private static final Instant USUAL_TIMES_END = Instant.parse("2040-01-01T00:00:00Z");

    private ZoneMends() {}

    /** Trino takes the zone's offset at midnight in Greenwich. */
    @Fault(
            is =
                    "On a day when the clocks change, a date that is given a zone is an hour off, and may be the day before",
            cure = "It is the zone's own midnight, as for a timestamp",
            test = "zones")
    @Mend(value = "operator/scalar/timestamptz/DateToTimestampWithTimeZoneCast.toEpochMillis", since = 5)
    public static long midnight(MethodHandle original, ConnectorSession session, long day) {
        return getDateTimeZone(session.getTimeZoneKey()).convertLocalToUTC(day * MILLISECONDS_PER_DAY, false);
    }

    @Fault(
            is = "Before 1970, a moment of a day that had no midnight is cast to the next date",
            cure = "It is the date that the clocks showed",
            test = "zones")
    @Mend(value = "operator/scalar/timestamptz/TimestampWithTimeZoneToDateCast.toDate", since = 5)
    public static long day(MethodHandle original, long millis, TimeZoneKey zone) {
        return Math.floorDiv(getDateTimeZone(zone).convertUTCToLocal(millis), MILLISECONDS_PER_DAY);
    }

    @Fault(
            is =
                    "`date_trunc` gives two beginnings to a day whose midnight comes twice, and half an hour to some hours",
            cure = "Near a change of the clocks, the local time is truncated",
            test = "zones")
    @Mend(value = "operator/scalar/timestamptz/DateTrunc.truncate", since = 5)
    public static long truncate(MethodHandle original, Slice unit, long packed) throws Throwable {
        long start = unpackMillisUtc((long) original.invokeExact(unit, packed));
        return updateMillisUtc(beginning(unit, unpackMillisUtc(packed), unpackZoneKey(packed), start), packed);
    }

    @Fault.SameAs("ZoneMends.truncate")
    @Mend(value = "operator/scalar/timestamptz/DateTrunc.truncate", since = 5)
    public static LongTimestampWithTimeZone truncate(MethodHandle original, Slice unit, LongTimestampWithTimeZone time)
            throws Throwable {
        long start = ((LongTimestampWithTimeZone) original.invokeExact(unit, time)).getEpochMillis();
        TimeZoneKey zone = TimeZoneKey.getTimeZoneKey(time.getTimeZoneKey());
        return LongTimestampWithTimeZone.fromEpochMillisAndFraction(
                beginning(unit, time.getEpochMillis(), zone, start), 0, zone);
    }

    /** @param trinos the beginning as Trino has it, which is right unless the clocks change near it */
    private static long beginning(Slice unit, long millis, TimeZoneKey key, long trinos) {
        DateTimeZone zone = getDateTimeZone(key);
        if (zone.getOffset(trinos - MILLISECONDS_PER_DAY) == zone.getOffset(trinos + MILLISECONDS_PER_DAY)) {
            return trinos;
        }
        ZonedDateTime time = Instant.ofEpochMilli(millis).atZone(key.getZoneId());
        return switch (unit.toStringUtf8().toLowerCase(Locale.ROOT)) {
            case "millisecond", "second", "minute" -> trinos;
            case "hour" -> time.truncatedTo(ChronoUnit.HOURS).toInstant().toEpochMilli();
            default -> {
                long firstDay =
                        DateTimeFunctions.truncateDate(unit, time.toLocalDate().toEpochDay());
                yield LocalDate.ofEpochDay(firstDay)
                        .atStartOfDay(key.getZoneId())
                        .toInstant()
                        .toEpochMilli();
            }
        };
    }

    /** Whether the clocks of a zone change between its own midnight and that of Greenwich, so that {@link #midnight} differs from Trino's. */
    static boolean movesMidnights(TimeZoneKey key) {
        ZoneId zone = key.getZoneId();
        return changesOfClocks(zone)
                .map(change -> change.getDateTimeBefore().toLocalDate())
                .flatMap(day -> day.minusDays(1).datesUntil(day.plusDays(2)))
                .anyMatch(day -> {
                    ZoneOffset trinos =
                            zone.getRules().getOffset(day.atStartOfDay().toInstant(ZoneOffset.UTC));
                    return !day.atStartOfDay(trinos).isEqual(day.atStartOfDay(zone));
                });
    }

    /** Whether a zone repeats a midnight or moves by a part of an hour, so that {@link #beginning} differs from Trino's. */
    static boolean movesBeginnings(TimeZoneKey key) {
        return changesOfClocks(key.getZoneId())
                .anyMatch(change -> change.getDuration().toMinutesPart() != 0
                        || (change.isOverlap()
                                && change.getDateTimeAfter().toLocalTime().equals(LocalTime.MIDNIGHT)));
    }

    private static Stream<ZoneOffsetTransition> changesOfClocks(ZoneId zone) {
        ZoneRules rules = zone.getRules();
        return Stream.iterate(
                rules.nextTransition(USUAL_TIMES_START),
                change -> change != null && change.getInstant().isBefore(USUAL_TIMES_END),
                change -> rules.nextTransition(change.getInstant()));
    }

    /** The sign is taken from the hours, which have none if they are zero. In the names under Etc it is reversed. */
    @Fault(is = "The zone `GMT-00:30` lies east of Greenwich", cure = "It keeps its sign", test = "zones")
    @Mend(value = "spi/type/TimeZoneKey.normalizeZoneId", since = 5)
    public static String keepSign(MethodHandle original, String name) throws Throwable {
        String zone = (String) original.invokeExact(name);
        return zone.startsWith("+00:") && name.contains("-") != name.startsWith("Etc/GMT")
                ? "-" + zone.substring(1)
                : zone;
    }

    @Fault(is = "A time of day at an offset beyond 14 hours gets another offset", cure = "It fails", test = "zones")
    @Mend(value = "operator/scalar/timetz/AtTimeZoneWithOffset.getZoneOffsetMinutes", since = 5)
    public static int checkOffset(MethodHandle original, long millis) throws Throwable {
        TimeZoneKey.getTimeZoneKeyForOffset(TimeUnit.MILLISECONDS.toMinutes(millis));
        return (int) original.invokeExact(millis);
    }

    @Fault(
            is = "A timestamp that gains a zone and loses digits is rounded twice",
            cure = "It is rounded once",
            test = "casts")
    @Mend(value = "operator/scalar/timestamp/TimestampToTimestampWithTimeZoneCast.shortToShort", since = 6)
    public static long roundOnce(MethodHandle original, long digits, ConnectorSession session, long micros)
            throws Throwable {
        return (long) original.invokeExact(digits, session, Timestamps.round(micros, (int) (6 - digits)));
    }

    @Fault(
            is =
                    "A timestamp that gains a zone gets an internal error if it is rounded to seven digits or more, and up to a whole millisecond",
            cure = "The timestamp is rounded first",
            test = "casts")
    @Mend("operator/scalar/timestamp/TimestampToTimestampWithTimeZoneCast.longToLong")
    public static Object roundFirst(
            MethodHandle original, long from, long digits, ConnectorSession session, LongTimestamp time)
            throws Throwable {
        boolean roundsPicos = digits > 6 && digits < from;
        return original.invoke(
                from, digits, session, roundsPicos ? TimestampToTimestampCast.longToLong(digits, time) : time);
    }
}

package dev.weft.sql.tables.connector.metadata;

import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableVersion;
import io.trino.spi.type.DateTimeEncoding;
import io.trino.spi.type.LongTimestamp;
import io.trino.spi.type.LongTimestampWithTimeZone;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;

/** Reads the value after {@code FOR TIMESTAMP AS OF}. */
final class AsOfTime {
    private AsOfTime() {}

    /** A date, or a timestamp without a zone, is taken to be in the session's zone. */
    static long epochMillis(ConnectorSession session, ConnectorTableVersion asOf) {
        Object value = asOf.getVersion();
        if (asOf.getVersionType() instanceof TimestampWithTimeZoneType) {
            return value instanceof LongTimestampWithTimeZone precise
                    ? precise.getEpochMillis()
                    : DateTimeEncoding.unpackMillisUtc((long) value);
        }
        LocalDateTime local = asOf.getVersionType() instanceof TimestampType
                ? LocalDate.EPOCH
                        .atStartOfDay()
                        .plus(
                                value instanceof LongTimestamp precise ? precise.getEpochMicros() : (long) value,
                                ChronoUnit.MICROS)
                : LocalDate.ofEpochDay((long) value).atStartOfDay();
        return local.atZone(session.getTimeZoneKey().getZoneId()).toInstant().toEpochMilli();
    }
}

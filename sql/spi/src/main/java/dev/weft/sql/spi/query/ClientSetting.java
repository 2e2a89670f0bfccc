package dev.weft.sql.spi.query;

/** A setting of the client on which the values of a query's column can depend. */
public enum ClientSetting {
    TIME_ZONE,
    /** The time zone, where it is only attached to an instant that is the same for everybody, as by {@code from_unixtime}. */
    ZONE_OF_AN_INSTANT,
    LANGUAGE
}

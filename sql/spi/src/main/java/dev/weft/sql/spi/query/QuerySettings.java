package dev.weft.sql.spi.query;

import java.time.Instant;

/**
 * What the meaning of some SQL depends on, apart from the tables.
 *
 * @param schema with {@code catalog}, where unqualified names are looked up
 * @param start what {@code now()} returns
 * @param language a tag such as {@code en-US}
 */
public record QuerySettings(
        String user, String catalog, String schema, Instant start, String timeZone, String language) {}

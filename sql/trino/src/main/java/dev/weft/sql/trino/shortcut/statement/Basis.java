package dev.weft.sql.trino.shortcut.statement;

import dev.weft.cluster.catalog.CatalogReads;
import dev.weft.cluster.catalog.Snapshot;
import io.trino.Session;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.OptionalLong;

/**
 * All that a statement's plan, its rows and its sender's right to them rest on, besides its text and its session's settings.
 *
 * @param reads cover its tables, views, models and tags, and the accounts and grants that were checked
 * @param quarter of an hour, in which it began, if it reads the date or a zone's present offset. Those change only between quarters
 * @param tables the full names of its tables and views
 * @param hidesRows whether one of its views is another user's, so that figures of its work could tell of hidden rows
 */
public record Basis(CatalogReads reads, OptionalLong quarter, List<String> tables, boolean hidesRows) {
    private static final int READ_BYTES = 256;
    private static final int QUARTER_SECONDS = 15 * 60;

    public boolean holdsFor(Session session, Snapshot snapshot) {
        return (quarter.isEmpty() || quarter.getAsLong() == quarterOf(session)) && reads.holdIn(snapshot);
    }

    /** About how much of the heap it takes. */
    public int bytes() {
        return READ_BYTES * (1 + reads.size() + tables.size());
    }

    static long quarterOf(Session session) {
        return quarterOf(session.getStart(), session.getTimeZoneKey().getZoneId());
    }

    /** Counts the quarters of both UTC and the zone, whose offset may be any number of minutes. */
    static long quarterOf(Instant time, ZoneId zone) {
        long shift = zone.getRules().getOffset(time).getTotalSeconds() % QUARTER_SECONDS;
        return time.getEpochSecond() / QUARTER_SECONDS + (time.getEpochSecond() + shift) / QUARTER_SECONDS;
    }
}

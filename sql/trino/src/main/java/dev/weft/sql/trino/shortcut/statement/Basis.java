package dev.weft.sql.trino.shortcut.statement;

import dev.weft.cluster.catalog.CatalogReads;
import dev.weft.cluster.catalog.Snapshot;
import io.trino.Session;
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

    public boolean holdsFor(Session session, Snapshot snapshot) {
        return (quarter.isEmpty() || quarter.getAsLong() == quarterOf(session)) && reads.holdIn(snapshot);
    }

    /** About how much of the heap it takes. */
    public int bytes() {
        return READ_BYTES * (1 + reads.size() + tables.size());
    }

    static long quarterOf(Session session) {
        return session.getStart().getEpochSecond() / (15 * 60);
    }
}

package dev.weft.training.source;

import java.util.List;

/**
 * A query with everything fixed that its rows depend on. It is stored as JSON.
 *
 * @param snapshot the state of the tables that it reads, in a form that only the SQL layer understands
 * @param files what a catalog entry must keep alive for the snapshot to stay readable
 * @param tables the name and version of each table, for people to read
 * @param timeMillis what {@code current_timestamp} and its relatives return
 * @param mendedEngine false if an older release froze it. Some of that one's answers were wrong, and its {@code ln} and their like
 *     gave other bits on another processor
 */
public record FrozenQuery(
        SourceQuery query,
        String snapshot,
        List<String> files,
        List<String> tables,
        long timeMillis,
        boolean mendedEngine) {
    public FrozenQuery(SourceQuery query, String snapshot, List<String> files, List<String> tables, long timeMillis) {
        this(query, snapshot, files, tables, timeMillis, true);
    }

    public FrozenQuery {
        files = List.copyOf(files);
        tables = List.copyOf(tables);
    }

    /** Another query of the same tables, at the same moment. */
    public FrozenQuery running(SourceQuery other) {
        return new FrozenQuery(other, snapshot, files, tables, timeMillis, mendedEngine);
    }

    public FrozenQuery ofMendedEngine() {
        return new FrozenQuery(query, snapshot, files, tables, timeMillis);
    }
}

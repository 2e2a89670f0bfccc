package dev.weft.sql.tables.attached;

import java.util.Optional;

/**
 * The last commit to a table in an attached folder. It outlives the table, so that the next one there repeats no number.
 *
 * @param table the UUID of an Iceberg table, or the id of the write that made a folder of Parquet
 * @param version counts the commits in the folder, through all the tables that it has held
 * @param commit tells this commit from any other that aimed at the same number. It is empty for an adopted version that bears none
 * @param server the address through which the folder was reached. The data format 3 recorded none
 */
public record TablePointer(int format, String table, int version, String commit, State state, Optional<String> server) {
    private static final int FORMAT = 1;

    public enum State {
        LIVE,
        /** The table is dropped, but its folder may still show it. */
        DROPPING,
        DROPPED
    }

    public static TablePointer live(String table, int version, String commit, String server) {
        return new TablePointer(FORMAT, table, version, commit, State.LIVE, Optional.of(server));
    }

    public TablePointer in(State next) {
        return new TablePointer(format, table, version, commit, next, server);
    }

    /** Whether the pointer is surely about the folder at this address. Another address may be of the same server, or of one that holds a copy. */
    public boolean isAbout(String address) {
        return server.map(address::equals).orElse(true);
    }

    public boolean isLive() {
        return state == State.LIVE;
    }
}

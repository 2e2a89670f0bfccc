package dev.weft.cluster.raft;

import java.util.Comparator;
import org.apache.ratis.server.protocol.TermIndex;

/** The last entry of a log, ordered as Raft orders logs: a greater one is more up to date. */
record Position(long term, long index) implements Comparable<Position> {
    static final Position NONE = new Position(0, -1);

    static Position of(TermIndex entry) {
        return entry == null || entry.getTerm() <= 0 ? NONE : new Position(entry.getTerm(), entry.getIndex());
    }

    boolean reaches(Position other) {
        return compareTo(other) >= 0;
    }

    @Override
    public int compareTo(Position other) {
        return Comparator.comparingLong(Position::term)
                .thenComparingLong(Position::index)
                .compare(this, other);
    }
}

package dev.weft.cluster.raft.log;

import java.util.Comparator;
import org.apache.ratis.server.protocol.TermIndex;

/** The last entry of a log, ordered as Raft orders logs: a greater one is more up to date. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    public static final LogPosition NONE = new LogPosition(0, -1);

    public static LogPosition of(TermIndex entry) {
        return entry == null || entry.getTerm() <= 0 ? NONE : new LogPosition(entry.getTerm(), entry.getIndex());
    }

    public boolean reaches(LogPosition other) {
        return compareTo(other) >= 0;
    }

    public LogPosition max(LogPosition other) {
        return reaches(other) ? this : other;
    }

    @Override
    public int compareTo(LogPosition other) {
        return Comparator.comparingLong(LogPosition::term)
                .thenComparingLong(LogPosition::index)
                .compare(this, other);
    }
}

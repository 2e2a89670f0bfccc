package dev.weft.sql.trino.admission;

import dev.weft.sql.spi.statement.FairQueue;
import io.trino.dispatcher.DispatchQuery;
import io.trino.spi.QueryId;
import io.trino.spi.TrinoException;
import java.util.Optional;

/** What {@link Admission} knows of a client's statement, from its arrival until the engine lets go of it. */
final class OpenStatement {
    final String user;

    /** The rest is guarded by the lock of {@link Admission}, unless it is volatile. */
    long bytes;

    QueryId id;
    Lane lane = Lane.LIGHT;
    boolean withinShare;

    /** Whether its client has asked for results, which is what starts a statement in Trino's protocol. */
    boolean submitted;

    /** Its slot or its place in the line, while it has one. */
    Optional<FairQueue.Ticket> ticket = Optional.empty();

    /** The engine's query, which is present once the statement has been parsed. */
    Optional<DispatchQuery> query = Optional.empty();

    /** Why it must not go on, if that was decided before the engine knew it. */
    volatile TrinoException verdict;

    /** Rounds of the sweeper since its client was last heard, since it arrived, since it last used a processor, and since it ended. */
    volatile int silentRounds;

    int waitingRounds;
    int idleRounds;
    int endedRounds;
    long cpuMillis;
    boolean ended;

    OpenStatement(String user, long bytes) {
        this.user = user;
        this.bytes = bytes;
    }
}

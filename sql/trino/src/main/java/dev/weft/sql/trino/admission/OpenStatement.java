package dev.weft.sql.trino.admission;

import dev.weft.sql.spi.statement.FairQueue;
import io.trino.dispatcher.DispatchQuery;
import io.trino.spi.QueryId;
import io.trino.spi.TrinoException;
import java.util.Optional;

/** What {@link Admission} knows of a client's statement, from its arrival until the engine lets go of it. */
final class OpenStatement {
    final String user;

    /** This field and those below are guarded by the lock of {@link Admission}, unless they are volatile. */
    long bytes;

    QueryId id;
    Lane lane = Lane.LIGHT;
    boolean withinShare;

    /** Whether an announced stop of this gateway waits for it. */
    volatile boolean holdsUpAStop = true;

    /** Whether its client has been sent the last reply, or has cancelled it. */
    boolean closed;

    long rowsSent;

    /** Whether its client has asked for results, which is what starts a statement in Trino's protocol. */
    boolean submitted;

    /** Its slot or its place in the line, while it has one. */
    Optional<FairQueue.Ticket> ticket = Optional.empty();

    /** The engine's query, which is present once the statement has been parsed. */
    volatile Optional<DispatchQuery> query = Optional.empty();

    /** Why it must not go on, if that was decided before the engine knew it. */
    volatile TrinoException verdict;

    /** How many rounds of the sweeper have passed since its client was last heard. */
    volatile int silentRounds;

    /** For how many rounds it has waited to be parsed. */
    int waitingRounds;

    /** For how many rounds its client has been silent and its processor time has stood still. */
    int idleRounds;

    /** How many rounds have passed since it ended. */
    int endedRounds;

    long cpuMillis;
    boolean ended;

    OpenStatement(String user, long bytes) {
        this.user = user;
        this.bytes = bytes;
    }

    boolean waitsForSlot() {
        return ticket.filter(held -> !held.turn().isDone()).isPresent();
    }
}

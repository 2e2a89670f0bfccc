package dev.weft.server.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;

/** Cancels the running statement on request, and when the program ends, as it does at Ctrl-C. */
public final class Canceller {
    /**
     * How long to wait for a cancellation. The driver would wait minutes for a silent gateway, but one that does not
     * hear us drops the statement by itself.
     */
    private static final Duration WAIT_MAX = Duration.ofSeconds(5);

    private volatile Statement running;
    private volatile boolean cancelled;

    public Canceller() {
        Interruption.cancels(this::cancel);
    }

    public <S extends Statement> S follow(S statement) {
        cancelled = false;
        running = statement;
        Interruption.holdIfBegun();
        return statement;
    }

    /** Cancels the running statement, if there is one. Any thread may call this. */
    public void cancel() {
        Statement statement = running;
        if (statement != null) {
            cancelled = true;
            Uninterruptibles.joinUninterruptibly(Thread.startVirtualThread(() -> cancel(statement)), WAIT_MAX);
        }
    }

    public boolean wasCancelled() {
        return cancelled;
    }

    private static void cancel(Statement statement) {
        try {
            statement.cancel();
        } catch (SQLException _) {
            // The statement has ended by itself.
        }
    }
}

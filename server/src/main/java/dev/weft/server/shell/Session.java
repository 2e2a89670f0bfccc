package dev.weft.server.shell;

import dev.weft.server.cli.Gateway;
import dev.weft.server.shell.Statements.Piece;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Runs statements on one connection. Rows go to standard output, and everything else to standard error. */
public final class Session implements AutoCloseable {
    private final Gateway gateway;
    private final Connection connection;
    private final RowOutput out = new RowOutput();
    private Format format;
    private volatile Statement running;
    private volatile boolean cancelled;

    public Session(Gateway gateway, Format format) throws SQLException {
        this.gateway = gateway;
        this.connection = gateway.connect();
        this.format = format;
    }

    /**
     * Stops at the first statement that fails, and says whether none did.
     *
     * @param source the script's name for error messages, or empty
     */
    public boolean run(String script, String source) throws IOException {
        List<Piece> statements = Statements.split(script).all();
        for (Piece statement : statements) {
            if (!run(statement, source)) {
                return false;
            }
        }
        return true;
    }

    /** May be called from any thread. */
    void cancel() {
        Statement statement = running;
        if (statement != null) {
            cancelled = true;
            try {
                statement.cancel();
            } catch (SQLException _) {
                // It has just ended by itself.
            }
        }
    }

    void format(Format format) {
        this.format = format;
    }

    Gateway gateway() {
        return gateway;
    }

    String schema() throws SQLException {
        return connection.getSchema();
    }

    private boolean run(Piece piece, String source) throws IOException {
        cancelled = false;
        Optional<TrainingWatch> watch = TrainingWatch.of(piece.sql(), gateway);
        Runnable endWatch = () -> watch.ifPresent(TrainingWatch::close);
        try (Statement statement = connection.createStatement()) {
            running = statement;
            long startNanos = System.nanoTime();
            String outcome = execute(statement, piece.sql(), endWatch);
            if (cancelled) {
                throw new SQLException("cancelled");
            }
            if (format == Format.ALIGNED) {
                System.err.printf(Locale.ROOT, "(%s, %.2f s)%n%n", outcome, (System.nanoTime() - startNanos) / 1e9);
            }
            return true;
        } catch (SQLException e) {
            endWatch.run();
            out.flush();
            System.err.println(cancelled ? cancellation(watch) : ErrorReport.of(Gateway.describe(e), piece, source));
            return false;
        } finally {
            running = null;
        }
    }

    private String execute(Statement statement, String sql, Runnable endWatch) throws SQLException, IOException {
        if (statement.execute(sql)) {
            long rows = format.print(statement.getResultSet(), out.writer(), endWatch);
            out.flush();
            return rows(rows);
        }
        endWatch.run();
        long changed = statement.getLargeUpdateCount();
        return changed > 0 ? rows(changed) + " changed" : "done";
    }

    private static String rows(long count) {
        return String.format(Locale.ROOT, count == 1 ? "%d row" : "%,d rows", count);
    }

    private static String cancellation(Optional<TrainingWatch> watch) {
        return watch.map(training ->
                        "No longer waiting. The job goes on; STOP TRAINING " + training.model() + " ends it.")
                .orElse("Cancelled.");
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}

package dev.weft.server.shell;

import dev.weft.server.cli.Canceller;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayLost;
import dev.weft.server.cli.GatewayWatchdog;
import dev.weft.server.shell.StatementSplitter.Piece;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jline.terminal.Terminal;

/** Runs statements on one connection. Rows go to standard output, and everything else to standard error. */
public final class ShellSession implements AutoCloseable {
    /** How statements begin that are certain to change nothing. The driver never tells what became of a cancelled one. */
    private static final Pattern READING = Pattern.compile("(?i)\\s*(SELECT|WITH|VALUES|TABLE|SHOW|DESCRIBE)\\b");

    private final Gateway gateway;
    private final Connection connection;
    private final RowOutput out = new RowOutput();
    private final Canceller canceller = new Canceller();
    private OutputFormat format;
    private Optional<Terminal> screen = Optional.empty();
    private volatile String standing = "No statement was sent.";

    public ShellSession(Gateway gateway, OutputFormat format) throws SQLException {
        this.gateway = gateway;
        this.connection = gateway.connect();
        this.format = format;
    }

    /**
     * Runs a script until a statement fails, and tells whether all succeeded.
     *
     * @param source the script's name for error messages, or empty
     */
    public boolean run(String script, String source) throws IOException {
        try (var gatewayWatchdog = new GatewayWatchdog(gateway)) {
            List<Piece> statements = StatementSplitter.split(script).all();
            for (int index = 0; index < statements.size(); index++) {
                Piece statement = statements.get(index);
                standing = (index == 0
                                ? ""
                                : "Statement %s was under way, and those before it have run. ".formatted(index + 1))
                        + cancellation(statement);
                if (!run(statement, source, gatewayWatchdog)) {
                    return false;
                }
            }
            standing = "Every statement has run.";
            return true;
        } catch (GatewayLost e) {
            System.err.println("Error: " + e.getMessage());
            return false;
        }
    }

    /** What may have become of the script, if the program ends now. Any thread may call this. */
    String standing() {
        return standing;
    }

    /** Cancels the running statement. Any thread may call this. */
    void cancel() {
        canceller.cancel();
    }

    void format(OutputFormat format) {
        this.format = format;
    }

    /** Sends results that are longer than this terminal through a pager, or with no terminal stops doing so. */
    void pageOn(Optional<Terminal> terminal) {
        screen = terminal;
    }

    Gateway gateway() {
        return gateway;
    }

    String schema() throws SQLException {
        return connection.getSchema();
    }

    private boolean run(Piece piece, String source, GatewayWatchdog gatewayWatchdog) throws IOException {
        Optional<TrainingWatch> watch = TrainingWatch.of(piece.sql(), gateway);
        Runnable endWatch = () -> watch.ifPresent(TrainingWatch::close);
        String problem;
        try {
            long startNanos = System.nanoTime();
            String outcome = gatewayWatchdog.guard(_ -> execute(piece.sql(), endWatch));
            endWatch.run();
            // The driver ends a cancelled statement quietly, as if it had succeeded.
            if (canceller.wasCancelled()) {
                throw new SQLException("cancelled");
            }
            if (format.isForPeople()) {
                System.err.printf(Locale.ROOT, "(%s, %.2f s)%n%n", outcome, (System.nanoTime() - startNanos) / 1e9);
            }
            return true;
        } catch (SQLException e) {
            problem =
                    canceller.wasCancelled() ? cancellation(piece) : ErrorReport.of(Gateway.describe(e), piece, source);
        } catch (GatewayLost e) {
            problem =
                    ErrorReport.of(e.getMessage() + ". The statement may or may not have taken effect", piece, source);
        } finally {
            endWatch.run();
        }
        out.flush();
        System.err.println(problem);
        return false;
    }

    private String execute(String sql, Runnable endWatch) throws SQLException, IOException {
        try (Statement statement = canceller.follow(connection.createStatement())) {
            if (statement.execute(sql)) {
                long rows = print(statement.getResultSet(), endWatch);
                out.flush();
                printWarnings(statement);
                return rows(rows);
            }
            printWarnings(statement);
            long changed = statement.getLargeUpdateCount();
            return changed > 0 ? rows(changed) + " changed" : "done";
        }
    }

    private static void printWarnings(Statement statement) throws SQLException {
        for (SQLWarning warning = statement.getWarnings(); warning != null; warning = warning.getNextWarning()) {
            System.err.println("Warning: " + warning.getMessage());
        }
    }

    private long print(ResultSet results, Runnable endWatch) throws SQLException, IOException {
        if (screen.isEmpty() || Pager.preferred().isBlank()) {
            return format.print(results, out.writer(), endWatch);
        }
        try (var paged =
                new PrintWriter(new Pager(out.writer(), screen.get().getSize().getRows(), Pager.preferred()))) {
            return format.print(results, paged, endWatch);
        }
    }

    private static String rows(long count) {
        return String.format(Locale.ROOT, count == 1 ? "%d row" : "%,d rows", count);
    }

    private static String cancellation(Piece piece) {
        return TrainingWatch.modelOf(piece.sql())
                .map(model -> "No longer waiting. The job goes on; STOP TRAINING " + model + " ends it.")
                .orElse(
                        READING.matcher(piece.sql()).lookingAt()
                                ? "Cancelled."
                                : "Cancelled. A write may or may not have taken effect; send SETTLE WRITES and look before repeating it.");
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}

package dev.weft.server.load;

import dev.weft.server.cli.Canceller;
import dev.weft.server.cli.ProgressBar;
import io.trino.jdbc.TrinoStatement;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;

/** Runs a load's statements and shows their progress. */
final class StatementRunner {
    @FunctionalInterface
    interface RowReader {
        void read(ResultSet row) throws SQLException;
    }

    private final Connection connection;
    private final ProgressBar bar;
    private final Canceller canceller = new Canceller();

    StatementRunner(Connection connection, ProgressBar bar) {
        this.connection = connection;
        this.bar = bar;
    }

    void query(String activity, String sql, RowReader reader) throws SQLException {
        try (TrinoStatement statement = create(activity)) {
            for (ResultSet rows = statement.executeQuery(sql); rows.next(); ) {
                reader.read(rows);
            }
        }
    }

    long update(String activity, String sql) throws SQLException {
        try (TrinoStatement statement = create(activity)) {
            return statement.executeLargeUpdate(sql);
        }
    }

    private TrinoStatement create(String activity) throws SQLException {
        TrinoStatement statement = connection.createStatement().unwrap(TrinoStatement.class);
        statement.setProgressMonitor(stats -> bar.show(
                (double) stats.getCompletedSplits() / stats.getTotalSplits(),
                activity + ", " + ProgressBar.clock(stats.getElapsedTimeMillis() / 1000)));
        return canceller.follow(statement);
    }
}

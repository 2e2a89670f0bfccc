package dev.weft.server.shell;

import static dev.weft.server.cli.Quoting.literal;
import static java.util.Objects.requireNonNullElse;

import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.ProgressBar;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Draws the progress of a TRAIN statement, which it follows in {@code system.jobs} on a connection of its own. */
public final class TrainingWatch implements AutoCloseable {
    private static final Pattern TRAIN =
            Pattern.compile("TRAIN\\s+MODEL\\s+(?:\\S+\\.)?(\"[^\"]+\"|\\w+)", Pattern.CASE_INSENSITIVE);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final String model;
    private final Gateway gateway;
    private final ProgressBar bar = new ProgressBar();
    private boolean closed;

    private TrainingWatch(String model, Gateway gateway) {
        this.model = model;
        this.gateway = gateway;
    }

    /** Starts to watch, if the statement is a TRAIN. */
    static Optional<TrainingWatch> of(String sql, Gateway gateway) {
        return modelOf(sql).map(model -> {
            var watch = new TrainingWatch(model, gateway);
            Thread.ofPlatform().daemon().start(watch::follow);
            return watch;
        });
    }

    static Optional<String> modelOf(String sql) {
        Matcher train = TRAIN.matcher(sql);
        return train.lookingAt() ? Optional.of(train.group(1)) : Optional.empty();
    }

    private void follow() {
        String query = "SELECT * FROM weft.system.jobs WHERE ended_at IS NULL AND model = "
                + literal(model.replace("\"", "").toLowerCase(Locale.ROOT));
        try (Connection connection = gateway.connect();
                Statement statement = connection.createStatement()) {
            while (!isClosed()) {
                poll(statement, query);
                Thread.sleep(POLL_INTERVAL);
            }
        } catch (SQLException | CommandException | InterruptedException _) {
            // The TRAIN statement itself reports a gateway that is gone.
        }
    }

    private void poll(Statement statement, String query) {
        try (ResultSet job = statement.executeQuery(query)) {
            while (job.next()) {
                draw(job.getDouble("progress"), describe(job));
            }
        } catch (SQLException _) {
            // The query fails during a failover, which the job survives. The bar stands still meanwhile.
        }
    }

    /** One row of {@code system.jobs} in a few words. */
    public static String describe(ResultSet job) throws SQLException {
        if (job.getString("stalled_because") != null) {
            return "stalled: " + job.getString("stalled_because");
        }
        if (job.getObject("loss") == null) {
            return requireNonNullElse(job.getString("activity"), job.getString("state"));
        }
        var parts = new StringJoiner(", ");
        parts.add("iteration " + job.getLong("iteration"));
        parts.add(String.format(Locale.ROOT, "loss %.4g", job.getDouble("loss")));
        if (job.getObject("seconds_left") != null) {
            parts.add(ProgressBar.clock((long) job.getDouble("seconds_left")) + " left");
        }
        if (job.getObject("samples_per_second") != null) {
            parts.add(String.format(Locale.ROOT, "%,.0f samples/s", job.getDouble("samples_per_second")));
        }
        return parts.toString();
    }

    private synchronized void draw(double progress, String detail) {
        if (!closed) {
            bar.show(progress, detail);
        }
    }

    private synchronized boolean isClosed() {
        return closed;
    }

    @Override
    public synchronized void close() {
        closed = true;
        bar.close();
    }
}

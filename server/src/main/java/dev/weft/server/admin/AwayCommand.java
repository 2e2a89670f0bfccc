package dev.weft.server.admin;

import static dev.weft.server.cli.Quoting.literal;

import dev.weft.cluster.base.Deadline;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayOptions;
import dev.weft.server.cli.Interruption;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "away",
        description = "Moves work off a node that is to be stopped for a while, and waits until it can be.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class AwayCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** An idle node is ready to stop after this long, so a shorter wait needs no explaining. */
    private static final Duration USUAL_WAIT = Duration.ofSeconds(4);

    @Mixin
    private GatewayOptions server;

    @Parameters(paramLabel = "NODE", description = "Its address or machine, as weft status shows them, or its id.")
    private String node;

    @Option(
            names = "--for",
            paramLabel = "TIME",
            defaultValue = "15m",
            description = "After this long, its copies are made again elsewhere. Default: ${DEFAULT-VALUE}.")
    private String length;

    @Option(names = "--cancel", description = "Give the node work again, though it was not restarted.")
    private boolean cancel;

    @Override
    public Integer call() throws IOException, SQLException {
        Interruption.advise(() -> "The node may or may not count as away: weft status tells which");
        return server.inTurn(this::announce);
    }

    private int announce(Gateway gateway) throws SQLException, InterruptedException {
        try (Connection connection = gateway.connect();
                Statement statement = connection.createStatement()) {
            ResultSet announced = statement.executeQuery(
                    "ANNOUNCE NODE " + literal(node) + (cancel ? " BACK" : " AWAY FOR " + literal(length)));
            announced.next();
            if (!cancel) {
                awaitIdleness(statement, announced.getString(1));
            }
            System.out.println(node + (cancel ? " takes work again." : " can be stopped now."));
            return 0;
        }
    }

    private void awaitIdleness(Statement statement, String id) throws SQLException, InterruptedException {
        String query =
                "SELECT stop_waits_for FROM weft.system.nodes WHERE health = 'away' AND node_id = " + literal(id);
        Set<String> told = new HashSet<>();
        Deadline usual = Deadline.after(USUAL_WAIT);
        while (true) {
            Thread.sleep(POLL_INTERVAL);
            ResultSet row = statement.executeQuery(query);
            if (!row.next()) {
                throw new CommandException("the absence of " + node + " ended before it could be stopped");
            }
            String waitsFor = row.getString(1);
            if (waitsFor == null) {
                return;
            }
            if (usual.passed() && told.add(waitsFor)) {
                System.err.println("The stop waits for " + waitsFor + ".");
            }
        }
    }
}

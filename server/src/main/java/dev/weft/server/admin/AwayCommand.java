package dev.weft.server.admin;

import static dev.weft.server.cli.Quoting.literal;
import static java.util.Objects.requireNonNull;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.SettingsException;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayOptions;
import dev.weft.server.cli.Interruption;
import dev.weft.sql.tables.catalog.WeftError;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "away",
        description = "Moves work off a node or a rack that is to be stopped for a while, and waits until it can be.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class AwayCommand implements Callable<Integer> {
    private static final String AWAY_NODES =
            "SELECT node_id, address, stop_waits_for FROM weft.system.nodes WHERE health = 'away'";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** An idle node is ready to stop after this long, so a shorter wait needs no explaining. */
    private static final Duration USUAL_WAIT = Duration.ofSeconds(4);

    /** Moving the lead off the node is what keeps the catalog, and the count of the files, from answering for a while. */
    private static final Duration OUTAGE_MAX = Duration.ofMinutes(10);

    @Mixin
    private GatewayOptions server;

    @Parameters(
            paramLabel = "NODE",
            arity = "0..1",
            description = "Its address or machine, as weft status shows them, or its id.")
    private @Nullable String node;

    @Option(names = "--rack", paramLabel = "NAME", description = "All nodes of this rack, in place of one node.")
    private @Nullable String rack;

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
        if ((node == null) == (rack == null)) {
            throw new SettingsException("name either a node or a --rack (see weft away --help)");
        }
        Interruption.advise(() -> "The node may or may not count as away: weft status tells which");
        return server.inTurn(this::announce);
    }

    private int announce(Gateway gateway) throws SQLException, InterruptedException {
        try (Connection connection = gateway.connect();
                Statement statement = connection.createStatement()) {
            String target = rack != null ? "RACK " + literal(rack) : "NODE " + literal(requireNonNull(node));
            ResultSet announced =
                    statement.executeQuery("ANNOUNCE " + target + (cancel ? " BACK" : " AWAY FOR " + literal(length)));
            Set<String> ids = new HashSet<>();
            while (announced.next()) {
                ids.add(announced.getString(1));
            }
            if (!cancel) {
                awaitIdleness(statement, ids);
            }
            System.out.println((rack != null ? "The rack " + rack : node)
                    + (cancel ? " takes work again." : " can be stopped now."));
            return 0;
        }
    }

    /** Returns once all the nodes can be stopped at one moment. Each is judged as if the others were gone. */
    private void awaitIdleness(Statement statement, Set<String> ids) throws SQLException, InterruptedException {
        Set<String> told = new HashSet<>();
        Deadline usual = Deadline.after(USUAL_WAIT);
        while (true) {
            Thread.sleep(POLL_INTERVAL);
            Set<String> ended = new HashSet<>(ids);
            Map<String, String> addressesByWait = new TreeMap<>();
            for (ResultSet row = awayNodes(statement); row.next(); ) {
                if (ended.remove(row.getString("node_id")) && row.getString("stop_waits_for") != null) {
                    addressesByWait.putIfAbsent(row.getString("stop_waits_for"), row.getString("address"));
                }
            }
            if (!ended.isEmpty()) {
                throw new CommandException("the absence of %s ended before it could be stopped"
                        .formatted(rack != null ? "the rack " + rack : node));
            }
            if (addressesByWait.isEmpty()) {
                return;
            }
            addressesByWait.forEach((waitsFor, address) -> {
                if (usual.passed() && told.add(waitsFor)) {
                    System.err.println(
                            "The stop" + (rack != null ? " of " + address : "") + " waits for " + waitsFor + ".");
                }
            });
        }
    }

    static ResultSet awayNodes(Statement statement) throws SQLException, InterruptedException {
        Deadline deadline = Deadline.after(OUTAGE_MAX);
        for (int tries = 1; ; tries++) {
            try {
                return statement.executeQuery(AWAY_NODES);
            } catch (SQLException e) {
                if (e.getErrorCode()
                                != WeftError.CATALOG_UNAVAILABLE.toErrorCode().getCode()
                        || deadline.passed()) {
                    throw e;
                }
                if (tries == 1) {
                    System.err.println("The stop waits for a leader that knows the state of the cluster.");
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }
}

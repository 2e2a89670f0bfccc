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
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Copies a node's files to other nodes, then removes it from the cluster.")
public final class DrainCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** Until the store has planned its moves, every group seems to wait for another machine. */
    private static final Duration PLANNING_TIME = Duration.ofSeconds(6);

    /** Each query says what the drain of a node waits for, if anything. */
    private static final List<String> OBSTACLES = List.of(
            "SELECT min(waits_for) FROM weft.system.copy_groups WHERE contains(node_ids, %s)",
            """
            SELECT CASE
                WHEN count_if(node_id = %s AND gateway AND alive) > 0 THEN 'the gateway to be stopped again'
                WHEN 2 * count_if(alive) <= count(*)
                THEN 'most of the nodes to answer; start those that are down, or add new ones' END
            FROM weft.system.nodes""", "SELECT stop_waits_for FROM weft.system.nodes WHERE node_id = %s AND health <> 'away'");

    @Mixin
    private GatewayOptions server;

    @Parameters(paramLabel = "NODE", description = "Its address or machine, as weft status shows them, or its id.")
    private String node;

    /**
     * This frees the terminal, and makes the drain no faster. It is off so that the command's end says that the node
     * may go. Use it in a script that watches the drain by itself. See docs/commands.md.
     */
    @Option(names = "--no-wait", description = "Return at once; the drain goes on.")
    private boolean noWait;

    /**
     * This lets a small cluster shrink, or lose a dead gateway. It is off because its files then have fewer copies, and
     * two faults may lose one. Use it when no machine can be added first. See journal/kept-files.md.
     */
    @Option(names = "--force", description = "Even if that leaves fewer machines than files have copies.")
    private boolean force;

    @Option(names = "--cancel", description = "Keep the node after all.")
    private boolean cancel;

    /**
     * The id of the node that is draining, once a gateway has taken the order. If that gateway is lost, the next only
     * has to wait.
     */
    private String id;

    @Override
    public Integer call() throws IOException, SQLException {
        Interruption.advise(
                () -> "The node may or may not be draining, which goes on by itself: weft status tells which");
        return server.inTurn(this::drain);
    }

    private int drain(Gateway gateway) throws SQLException, InterruptedException {
        try (Connection connection = gateway.connect();
                Statement statement = connection.createStatement()) {
            if (id == null) {
                id = firstValue(
                        statement,
                        (cancel ? "UNDRAIN" : "DRAIN") + " NODE " + literal(node) + (force && !cancel ? " FORCE" : ""));
                System.out.println(node + (cancel ? " stays." : " is draining."));
            }
            if (!cancel && !noWait) {
                awaitRemoval(statement);
                System.out.println(node + " has left the cluster, and its machine can be switched off.");
            }
            return 0;
        }
    }

    private void awaitRemoval(Statement statement) throws SQLException, InterruptedException {
        String query = "SELECT state FROM weft.system.nodes WHERE node_id = " + literal(id);
        Set<String> told = new HashSet<>();
        Deadline firstPlans = Deadline.after(PLANNING_TIME);
        for (String state; (state = firstValue(statement, query)) != null; Thread.sleep(POLL_INTERVAL)) {
            if (!state.equals("draining")) {
                throw new CommandException("the drain of " + node + " was cancelled");
            }
            for (String obstacle : firstPlans.passed() ? OBSTACLES : List.<String>of()) {
                String waitsFor = firstValue(statement, obstacle.formatted(literal(id)));
                if (waitsFor != null && told.add(waitsFor)) {
                    System.err.println("The drain waits for " + waitsFor + ".");
                }
            }
        }
    }

    private static String firstValue(Statement statement, String query) throws SQLException {
        ResultSet rows = statement.executeQuery(query);
        return rows.next() ? rows.getString(1) : null;
    }
}

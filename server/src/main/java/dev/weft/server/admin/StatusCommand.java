package dev.weft.server.admin;

import dev.weft.server.cli.ByteSize;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayOptions;
import dev.weft.server.shell.AlignedTable;
import dev.weft.server.shell.TrainingWatch;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "status", description = "Shows the nodes and the running jobs. Exits with 1 unless all is well.")
public final class StatusCommand implements Callable<Integer> {
    private static final List<String> NODE_COLUMNS =
            List.of("address", "machine", "rack", "role", "state", "cores", "memory", "stored", "free");

    private static final int MACHINES_IN_A_LARGE_CLUSTER = 16;

    /** The state of all files together. */
    private record Copies(long missing, long lostFiles, Set<String> waits) {
        static Copies of(ResultSet groups) throws SQLException {
            long missing = 0;
            long lostFiles = 0;
            Set<String> waits = new TreeSet<>();
            while (groups.next()) {
                missing += groups.getLong("missing_copies");
                lostFiles += groups.getLong("lost_files");
                if (groups.getString("waits_for") != null) {
                    waits.add(groups.getString("waits_for"));
                }
            }
            return new Copies(missing, lostFiles, waits);
        }

        String summary() {
            return missing == 0
                    ? "No copies are missing."
                    : missing + " copies of files are missing."
                            + (lostFiles == 0 ? "" : " Lost files: " + lostFiles + ".");
        }
    }

    @Mixin
    private GatewayOptions server;

    private final PrintWriter out = new PrintWriter(System.out, true);

    @Override
    public Integer call() throws IOException, SQLException {
        return server.inTurn(this::print) ? 0 : 1;
    }

    private boolean print(Gateway gateway) throws SQLException {
        try (Connection connection = gateway.connect();
                Statement statement = connection.createStatement()) {
            Copies copies = Copies.of(statement.executeQuery("SELECT * FROM weft.system.copy_groups"));
            boolean healthy = printNodes(
                    copies, statement.executeQuery("SELECT * FROM weft.system.nodes ORDER BY NOT gateway, address"));
            printGivenUp(statement.executeQuery("SELECT * FROM weft.system.given_up_history"));
            boolean progressing = printJobs(
                    statement.executeQuery("SELECT * FROM weft.system.jobs WHERE ended_at IS NULL ORDER BY model"));
            return healthy && progressing;
        }
    }

    private boolean printNodes(Copies copies, ResultSet nodes) throws SQLException {
        List<List<Object>> rows = new ArrayList<>();
        List<String> troubles = new ArrayList<>();
        Map<String, String> racksByMachine = new HashMap<>();
        int up = 0;
        int gateways = 0;
        int witnesses = 0;
        long seats = 0;
        long keptBytes = 0;
        while (nodes.next()) {
            up += nodes.getBoolean("serving") ? 1 : 0;
            gateways += nodes.getBoolean("gateway") ? 1 : 0;
            witnesses += nodes.getBoolean("witness") ? 1 : 0;
            seats = Math.max(seats, nodes.getLong("gateway_seats"));
            keptBytes += nodes.getLong("kept_bytes");
            rows.add(describe(nodes));
            if (nodes.getBoolean("computes")) {
                racksByMachine.put(nodes.getString("machine"), nodes.getString("rack"));
            }
            if (nodes.getBoolean("gateway")
                    && !nodes.getBoolean("serving")
                    && nodes.getString("state").equals("active")) {
                troubles.add(
                        "Files that the catalog on %s may name are not deleted until it is back, replaced or drained."
                                .formatted(nodes.getString("address")));
            }
            if (nodes.getString("trouble") != null) {
                troubles.add("Work avoids %s, because %s."
                        .formatted(nodes.getString("address"), nodes.getString("trouble")));
            }
        }
        if (gateways < seats) {
            troubles.add(
                    "Only %d of the %d gateways' seats are taken. Start a new gateway in the place of each that was drained."
                            .formatted(gateways, seats));
        }
        new AlignedTable(NODE_COLUMNS, rows).print(out);
        out.printf("%n%d of %d nodes are up. %s%n", up, rows.size(), copies.summary());
        if (keptBytes > 0) {
            out.printf("%s of unneeded copies are kept for now, and count as free.%n", ByteSize.readable(keptBytes));
        }
        copies.waits().forEach(wait -> out.println("Repair waits for " + wait + "."));
        troubles.forEach(out::println);
        out.println(witnessNote(seats, witnesses));
        rackWarning(racksByMachine.values()).ifPresent(out::println);
        return up == rows.size() && copies.missing() == 0 && troubles.isEmpty();
    }

    /** Names the fewest forgetful nodes that this shape does not outlast, as docs/guarantees.md has them. */
    static String witnessNote(long gateways, int witnesses) {
        String resumed = gateways < 5 || witnesses == 0
                ? "one gateway that is resumed from a snapshot"
                : (witnesses == 1 ? "two" : "three") + " gateways that are resumed from snapshots";
        return switch (witnesses) {
            case 0, 1 ->
                "Note: fewer than three workers witness the catalog, so most gateways on old disks, or %s, can lose changes unnoticed."
                        .formatted(resumed);
            case 2 ->
                "Note: fewer than three workers witness the catalog, so %s can lose changes unnoticed. After most gateways have stopped, a start waits for both witnesses, or for an empty worker at a dead one's address."
                        .formatted(resumed);
            case 3, 5 ->
                "Note: an odd number of workers witness the catalog, so one that is put back or resumed together with gateways can lose changes unnoticed.";
            default ->
                "%d workers witness the catalog. Of those, one may be put back or resumed together with gateways, but two can lose changes unnoticed."
                        .formatted(witnesses);
        };
    }

    /** @param racks the rack of each machine that stores files */
    static Optional<String> rackWarning(Collection<String> racks) {
        long unnamed = racks.stream().filter("default"::equals).count();
        return unnamed < MACHINES_IN_A_LARGE_CLUSTER
                ? Optional.empty()
                : Optional.of(
                        "Warning: %d machines name no rack, so all copies of a file may lie in one. Stop all nodes, then start each with its --rack: one that is alone in a rack gets a copy of everything."
                                .formatted(unnamed));
    }

    private void printGivenUp(ResultSet history) throws SQLException {
        while (history.next()) {
            out.printf(
                    "For want of room, %d dropped tables and %d earlier versions went before their time, the last at %s. The leader's log names them.%n",
                    history.getLong("dropped_tables"), history.getLong("versions"), history.getString("last_at"));
        }
    }

    private boolean printJobs(ResultSet jobs) throws SQLException {
        boolean progressing = true;
        while (jobs.next()) {
            progressing &= jobs.getString("stalled_because") == null;
            out.printf(
                    "Training %s: %d%%, %s%n",
                    jobs.getString("model"), (int) (100 * jobs.getDouble("progress")), TrainingWatch.describe(jobs));
        }
        return progressing;
    }

    private static List<Object> describe(ResultSet node) throws SQLException {
        String state = node.getBoolean("serving") ? "up" : node.getBoolean("alive") ? "starting" : "DOWN";
        if (List.of("sick", "away").contains(node.getString("health"))) {
            state += ", " + node.getString("health");
        }
        return List.of(
                node.getString("address"),
                node.getString("machine"),
                node.getString("rack"),
                node.getBoolean("leader")
                        ? "gateway, leader"
                        : node.getBoolean("gateway")
                                ? "gateway"
                                : node.getBoolean("witness") ? "worker, witness" : "worker",
                node.getString("state").equals("active") ? state : state + ", " + node.getString("state"),
                node.getLong("cores"),
                new ByteSize(node.getLong("memory_bytes")).toString(),
                size(node, "stored_bytes"),
                size(node, "free_bytes"));
    }

    private static String size(ResultSet node, String column) throws SQLException {
        return node.getObject(column) == null ? "" : ByteSize.readable(node.getLong(column));
    }
}

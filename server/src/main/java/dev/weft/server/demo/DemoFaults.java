package dev.weft.server.demo;

import dev.weft.server.cli.CommandException;
import dev.weft.server.local.LocalNodes;
import dev.weft.server.shell.Shell;
import dev.weft.server.shell.ShellSession;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;

/** The demo's own shell commands, which kill its nodes and bring them back. Node 0 serves the shell, and is spared. */
final class DemoFaults {
    private static final String TWIN = "late_twin";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final LocalNodes cluster;
    private final ShellSession session;
    private final String twinDefinition;
    private final long version;
    private final String fingerprint;

    /** Remembers the model as the tour left it, since the user may train or drop it. */
    DemoFaults(LocalNodes cluster, ShellSession session) throws SQLException {
        this.cluster = cluster;
        this.session = session;
        this.twinDefinition =
                ask("SHOW CREATE MODEL late").replaceFirst("CREATE MODEL \\S+", "CREATE OR REPLACE MODEL " + TWIN);
        this.version = Long.parseLong(ask("SELECT max(version) FROM late.versions"));
        this.fingerprint = ask("SELECT max_by(fingerprint, version) FROM late.versions");
    }

    List<Shell.Extra> commands() {
        return List.of(
                new Shell.Extra("drill", "train a twin of the model, kill a node midway, and compare", _ -> drill()),
                new Shell.Extra("kill N", "kill -9 node N, even during a TRAIN ... WITH (wait = false)", this::kill),
                new Shell.Extra("revive", "start the nodes that are down", _ -> revive()));
    }

    void drill() throws IOException, InterruptedException, SQLException {
        int nodes = cluster.all().size();
        if (nodes < 3) {
            throw new CommandException("it takes three nodes to go on without one");
        }
        revive();
        System.out.printf("Training %s, defined exactly as late, on all %d nodes.%n", TWIN, nodes);
        ask(twinDefinition);
        String train = "TRAIN MODEL %s TO VERSION %d".formatted(TWIN, version);
        String job = ask(train + " WITH (nodes = %d, commit_every = 100, wait = false)".formatted(nodes), "job_id");
        awaitCommit(job);
        kill(nodes - 1);
        System.out.printf(
                "The job was at iteration %s. It goes back to its last commit, and on without that node.%n%n",
                ask("SELECT iteration FROM system.jobs WHERE job_id = " + job));
        if (session.run(train, "")) {
            compare(ask("SELECT fingerprint FROM %s.versions WHERE version = %d".formatted(TWIN, version)));
        }
    }

    private void awaitCommit(String job) throws InterruptedException, SQLException {
        String query = "SELECT committed_version > 0 OR ended_at IS NOT NULL FROM system.jobs WHERE job_id = " + job;
        while (!Boolean.parseBoolean(ask(query))) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private void compare(String twins) {
        System.out.printf("late, undisturbed:      %s%nits twin, with a crash: %s%n", fingerprint, twins);
        if (!fingerprint.equals(twins)) {
            throw new CommandException("the fingerprints differ, which is right only if the tables have been changed");
        }
        System.out.printf("The same weights, bit for bit. The node is still down; revive brings it back.%n%n");
    }

    private void kill(int node) {
        if (node < 1 || node >= cluster.all().size()) {
            throw new CommandException("choose a node from 1 to %d; node 0 serves this shell"
                    .formatted(cluster.all().size() - 1));
        }
        System.out.printf(cluster.kill(node) ? "Killed node %d with kill -9.%n" : "Node %d is down already.%n", node);
    }

    private void revive() throws IOException, InterruptedException {
        List<Integer> started = cluster.launch(cluster.all());
        if (!started.isEmpty()) {
            System.out.println("Starting nodes " + started);
            cluster.awaitServing(cluster.all());
        }
    }

    /** The first value of the result, or null. */
    private String ask(String sql) throws SQLException {
        return ask(sql, null);
    }

    private String ask(String sql, String column) throws SQLException {
        try (Connection connection = cluster.gateway(0).connect();
                Statement statement = connection.createStatement()) {
            if (!statement.execute(sql)) {
                return null;
            }
            ResultSet rows = statement.getResultSet();
            return rows.next() ? rows.getString(column == null ? 1 : rows.findColumn(column)) : null;
        }
    }
}

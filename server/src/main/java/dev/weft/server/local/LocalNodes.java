package dev.weft.server.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.joining;

import dev.weft.cluster.Founder;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Secret;
import dev.weft.server.cli.ByteSize;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayWatchdog;
import dev.weft.server.node.NodeCommand;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;

/** Starts and stops the processes of a local cluster. */
public final class LocalNodes {
    private static final Duration START_LIMIT = Duration.ofMinutes(5);
    private static final Duration SILENCE_LIMIT = Duration.ofSeconds(20);
    private static final Duration STOP_LIMIT = Duration.ofSeconds(15);
    private static final Duration PORT_LIMIT = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final int PROBE_LIMIT_SECONDS = 20;

    private final Path dir;
    private final LocalSettings settings;
    private boolean secretIsNew;

    public LocalNodes(Path dir, LocalSettings settings) throws IOException {
        this.dir = Files.createDirectories(dir).toRealPath();
        this.settings = settings;
    }

    /** The first port from this one on at which a cluster of so many nodes would find all its ports free. */
    public static int freePort(int from, int nodes) {
        return IntStream.range(from, from + 1000)
                .filter(first -> IntStream.range(first, first + nodes)
                        .allMatch(port -> HostResources.takenPort(port).isEmpty()))
                .findFirst()
                .orElseThrow(() -> new CommandException("no free ports found; choose some with --port"));
    }

    public Gateway gateway(int index) {
        return Gateway.onThisMachine(settings.port() + index);
    }

    public List<Integer> all() {
        return IntStream.range(0, settings.nodes()).boxed().toList();
    }

    /** Launches those of the nodes that are down, and says which they were. A new cluster then needs {@link #foundIfNew}. */
    public List<Integer> launch(List<Integer> nodes) throws IOException, InterruptedException {
        try (var lockFile = FileChannel.open(dir.resolve("local.lock"), CREATE, WRITE);
                var _ = lockFile.lock()) {
            List<Integer> down = nodes.stream()
                    .filter(index -> process(index).running().isEmpty())
                    .toList();
            if (!Files.exists(secretFile())) {
                Secret.create(secretFile());
                secretIsNew = true;
            }
            if (settings.coresPerNode() > 0) {
                HostResources.checkCanPin(settings.nodes(), settings.coresPerNode());
            }
            awaitFreePorts(down);
            if (LocalSettings.read(dir).isEmpty()) {
                Files.write(unfoundedFile(), new byte[0]);
            }
            settings.write(dir);
            for (int index : down) {
                process(index).launch(command(index));
            }
            return down;
        }
    }

    /** Founds the cluster the first time that all its gateways run, and never again, whatever becomes of their folders. */
    public void foundIfNew() throws IOException, InterruptedException {
        List<Integer> gateways = all().subList(0, settings.gateways());
        if (!Files.exists(unfoundedFile()) || running(gateways).size() < gateways.size()) {
            return;
        }
        try (var founder = new Founder(
                Secret.read(secretFile()), settings.encrypt(), START_LIMIT, _ -> checkStillRunning(gateways))) {
            founder.found(
                    List.of(new Address("127.0.0.1", settings.port())), secretIsNew ? Duration.ZERO : Founder.HEARING);
        } catch (Founder.AlreadyFounded _) {
            // An earlier start was cut short just after the founding, or another runs beside this one.
        }
        Files.deleteIfExists(unfoundedFile());
        DurableFiles.sync(dir);
    }

    /** Returns when every running gateway reads the catalog and can send work to all of these nodes, unless drained. */
    public void awaitServing(List<Integer> nodes) throws InterruptedException {
        Instant deadline = Instant.now().plus(START_LIMIT);
        Set<Integer> gateways = new HashSet<>(all().subList(0, settings.gateways()));
        gateways.removeIf(
                index -> !nodes.contains(index) && process(index).running().isEmpty());
        List<Integer> awaited = new ArrayList<>(nodes);
        List<Integer> served = new ArrayList<>(
                nodes.stream().filter(index -> process(index).hasServed()).toList());
        Instant explainAt = Instant.now().plus(SILENCE_LIMIT);
        while (!gateways.isEmpty()) {
            checkStillRunning(nodes);
            if (Instant.now().isAfter(explainAt)) {
                explainAt = Instant.MAX;
                whyStillStarting(gateways).ifPresent(System.err::println);
            }
            if (Instant.now().isAfter(deadline)) {
                throw new CommandException("the nodes do not serve SQL after %d minutes; see %s/node-*/logs"
                        .formatted(START_LIMIT.toMinutes(), dir));
            }
            Thread.sleep(POLL_INTERVAL);
            // The gateways are asked in parallel, because each one's first query takes seconds.
            gateways.parallelStream()
                    .filter(index -> serves(index, awaited))
                    .toList()
                    .forEach(gateways::remove);
            if (!gateways.isEmpty() && !served.isEmpty()) {
                for (Integer index : drained(served, gateways.iterator().next())) {
                    System.err.println(
                            "weft: " + process(index).name() + " was drained; it joins again if it is restarted");
                    awaited.remove(index);
                    served.remove(index);
                }
            }
        }
    }

    /** Says that these gateways are empty, or names the stopped nodes if one of the gateways has not begun to serve. */
    Optional<String> whyStillStarting(Set<Integer> gateways) {
        if (gateways.stream().map(this::process).allMatch(NodeProcess::awaitsFounding)) {
            return Optional.of("%s with --gateways 127.0.0.1:%d --secret-file %s%s"
                    .formatted(
                            NodeCommand.UNFOUNDED,
                            settings.port(),
                            secretFile(),
                            settings.encrypt() ? " --encrypt" : ""));
        }
        String stopped = all().stream()
                .map(this::process)
                .filter(node -> node.running().isEmpty())
                .map(NodeProcess::name)
                .collect(joining(", "));
        return stopped.isEmpty() || gateways.stream().map(this::process).allMatch(NodeProcess::hasServed)
                ? Optional.empty()
                : Optional.of(
                        "weft: still waiting. Gateways that were all stopped wait for each other and for most of the workers that witness, which can tell an old disk. These are not running: "
                                + stopped);
    }

    /** Asks the nodes to end, kills those that linger, and says how many were running. */
    public int stop(List<Integer> nodes) throws IOException, InterruptedException {
        List<ProcessHandle> processes = running(nodes);
        processes.forEach(ProcessHandle::destroy);
        Instant deadline = Instant.now().plus(STOP_LIMIT);
        while (!running(nodes).isEmpty()) {
            if (Instant.now().isAfter(deadline)) {
                running(nodes).forEach(ProcessHandle::destroyForcibly);
            }
            Thread.sleep(POLL_INTERVAL);
        }
        for (int index : nodes) {
            process(index).forget();
        }
        return processes.size();
    }

    /** Ends a node as a crash would, and says whether it was running. */
    public boolean kill(int node) {
        Optional<ProcessHandle> process = process(node).running();
        process.ifPresent(ProcessHandle::destroyForcibly);
        return process.isPresent();
    }

    private List<ProcessHandle> running(List<Integer> nodes) {
        return nodes.stream()
                .map(index -> process(index).running())
                .flatMap(Optional::stream)
                .toList();
    }

    /** Waits until the nodes' ports are free. A node that has just been killed keeps them for a moment. */
    private void awaitFreePorts(List<Integer> nodes) throws InterruptedException {
        Instant deadline = Instant.now().plus(PORT_LIMIT);
        for (int index : nodes) {
            for (OptionalInt taken; (taken = HostResources.takenPort(settings.port() + index)).isPresent(); ) {
                if (Instant.now().isAfter(deadline)) {
                    throw new CommandException(
                            process(index).name() + " did not start: port " + taken.getAsInt() + " is in use");
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    private void checkStillRunning(List<Integer> nodes) {
        for (int index : nodes) {
            NodeProcess node = process(index);
            if (node.running().isEmpty()) {
                throw new CommandException(node.name() + " did not start: " + node.lastWords());
            }
        }
    }

    private boolean serves(int gateway, List<Integer> nodes) {
        String active = "SELECT url_extract_port(http_uri) FROM system.runtime.nodes WHERE state = 'active'";
        return nodesAt(gateway, active)
                        .map(found ->
                                nodes.stream().filter(not(found::contains)).toList())
                        .filter(others -> others.isEmpty() || areAvoided(others, gateway))
                        .isPresent()
                && (isRestarting(gateway) || ask(gateway, "SHOW SCHEMAS").isPresent());
    }

    private boolean isRestarting(int gateway) {
        try (var watchdog = new GatewayWatchdog(gateway(gateway))) {
            return watchdog.isRestarting();
        } catch (CommandException _) {
            return false;
        }
    }

    /** Whether the nodes have started, and get no queries only because they are sick, away or draining. */
    private boolean areAvoided(List<Integer> nodes, int gateway) {
        String avoided =
                "SELECT split_part(address, ':', 2) FROM weft.system.nodes WHERE serving AND (health IN ('sick', 'away') OR state = 'draining')";
        return nodesAt(gateway, avoided)
                .filter(found -> found.containsAll(nodes))
                .isPresent();
    }

    /** The nodes that have served but are no longer members. They go on running, but will never be given work. */
    private List<Integer> drained(List<Integer> served, int gateway) {
        return nodesAt(gateway, "SELECT split_part(address, ':', 2) FROM weft.system.nodes")
                .map(members -> served.stream().filter(not(members::contains)).toList())
                .orElse(List.of());
    }

    private Optional<List<Integer>> nodesAt(int gateway, String portsQuery) {
        return ask(gateway, portsQuery)
                .map(ports -> ports.stream()
                        .map(port -> (Integer.parseInt(port) - settings.port()) % LocalSettings.NODES_MAX)
                        .toList());
    }

    /** Runs a query and returns its first column, or nothing if the gateway cannot answer yet. */
    private Optional<List<String>> ask(int gateway, String query) {
        try (Connection connection = gateway(gateway).connect();
                Statement statement = connection.createStatement()) {
            connection.setNetworkTimeout(Runnable::run, PROBE_LIMIT_SECONDS * 1000);
            statement.setQueryTimeout(PROBE_LIMIT_SECONDS);
            List<String> column = new ArrayList<>();
            for (ResultSet rows = statement.executeQuery(query); rows.next(); ) {
                column.add(rows.getString(1));
            }
            return Optional.of(column);
        } catch (SQLException | CommandException _) {
            return Optional.empty();
        }
    }

    private List<String> command(int index) throws IOException {
        List<String> command = new ArrayList<>(HostResources.detach());
        int threads = HostResources.coreShare(settings.nodes());
        if (settings.coresPerNode() > 0) {
            command.addAll(HostResources.pin(index, settings.coresPerNode()));
            threads = settings.coresPerNode();
        }
        long memory = settings.memoryBytes() > 0 ? settings.memoryBytes() : HostResources.memoryShare(settings.nodes());
        String gateways = IntStream.range(0, settings.gateways())
                .mapToObj(gateway -> gateway(gateway).uri().getAuthority())
                .collect(joining(","));
        command.addAll(List.of(
                Path.of(System.getenv("WEFT_HOME"), "bin/weft").toString(),
                "node",
                "--dir=" + process(index).dir(),
                "--host=127.0.0.1",
                "--port=" + (settings.port() + index),
                "--gateways=" + gateways,
                "--machine=" + process(index).name(),
                "--secret-file=" + secretFile(),
                "--memory=" + new ByteSize(memory),
                "--threads=" + (settings.threads() > 0 ? settings.threads() : threads)));
        if (settings.dedicated() && index < settings.gateways()) {
            command.add("--dedicated");
        }
        settings.retention().ifPresent(time -> command.add("--retention=" + time));
        if (settings.encrypt()) {
            command.add("--encrypt");
        }
        return command;
    }

    private NodeProcess process(int index) {
        return new NodeProcess(dir, index);
    }

    /** It is there from a cluster's first start until its founding. */
    private Path unfoundedFile() {
        return dir.resolve("unfounded");
    }

    private Path secretFile() {
        return dir.resolve("secret");
    }
}

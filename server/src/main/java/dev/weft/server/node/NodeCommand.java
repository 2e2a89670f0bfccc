package dev.weft.server.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.weft.cluster.NodeSettings;
import dev.weft.cluster.StartNotice;
import dev.weft.cluster.base.SettingsException;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Secret;
import dev.weft.server.cli.ByteSize;
import dev.weft.server.cli.Gateway;
import dev.weft.store.node.StartingRoom;
import io.airlift.log.Level;
import io.airlift.log.Logger;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "node",
        sortOptions = false,
        description = "Runs one node of a cluster. The same line works on every machine.")
public final class NodeCommand implements Callable<Integer> {
    public static final String SERVING = "weft: serving at ";
    public static final String UNFOUNDED = "weft: waiting, because " + StartNotice.UNFOUNDED.brief();

    private static final int PATIENCE_SECONDS = 30;

    /** The launcher has already turned this file into options. */
    @Option(names = "--config", paramLabel = "FILE", description = "Any of these options, as in etc/node.conf.")
    private Path config;

    @Option(names = "--dir", required = true, paramLabel = "D", description = "Where the node keeps its files and log.")
    private Path dir;

    @Option(
            names = "--gateways",
            required = true,
            split = ",",
            paramLabel = "HOST[:PORT]",
            description = "The cluster's one, three or five gateways. A node that finds itself here is one.")
    private List<String> gateways;

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "Also uses P+200, +400, +600 and +800. Default: the first gateway's, or 8080.")
    private Integer port;

    @Option(names = "--host", description = "This node's name for the others. Default: found from the gateways.")
    private String host;

    @Option(names = "--machine", description = "What fails together: two copies never share one. Default: the host.")
    private String machine;

    @Option(names = "--rack", defaultValue = "default", description = "Copies are spread over racks.")
    private String rack;

    @Option(names = "--secret-file", paramLabel = "FILE", description = "From weft secret. Needed beyond loopback.")
    private Path secretFile;

    @Mixin
    private SecurityOptions securityOptions;

    /**
     * A dedicated gateway keeps clients' planning off the cores that train. Under an overload on nodes of one core,
     * before the quota was improved, training kept 64% of its speed with one, against 44% with three gateways that
     * train, though the lookups' p99 was up to 4.6 s against 2.0 s. It is off because in a small cluster gateways can
     * store and compute like the rest. Turn it on from a few dozen nodes up, or for gateways of one core under heavy
     * load. See journal/admission.md.
     */
    @Option(names = "--dedicated", description = "For a gateway: store and compute nothing. Workers ignore it.")
    private boolean dedicated;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            defaultValue = "${sys:weft.memory}",
            description = "For the whole process, such as 12G. Default: three quarters of the machine's.")
    private ByteSize memory;

    @Option(names = "--threads", paramLabel = "T", description = "How many cores to keep busy. Default: all.")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--retention", paramLabel = "TIME", description = Retention.HELP)
    private String retention;

    @Option(
            names = "--log-levels",
            split = ",",
            paramLabel = "LOGGER=LEVEL",
            description = "Such as dev.weft=DEBUG,io.trino=INFO.")
    private Map<String, Level> logLevels = new HashMap<>();

    /** The launcher asks this before it sizes the heap, which is larger on a dedicated gateway. */
    @Option(names = "--print-role", hidden = true)
    private boolean printRole;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (printRole) {
            System.out.println(settings().build().describeAGateway() ? "gateway" : "worker");
            return 0;
        }
        var resources =
                new NodeResources(threads, memory.bytes(), Runtime.getRuntime().maxMemory());
        MountGuard mountGuard = MountGuard.of(dir.toAbsolutePath());
        PrintStream terminal = System.err;
        NodeSettings settings = settings()
                .startNotice(new WaitingPage(securityOptions, secret(), terminal))
                .joinCondition(mountGuard)
                .cores(resources.threads())
                .memoryBytes(resources.memoryBytes())
                .build();
        Duration keptFor = Retention.of(retention);
        mountGuard.check(settings.describeANewNode());
        PrivateFolder.claim(settings.directory());
        StartingRoom.make(settings.directory());
        StartingBallast.dropIfNeeded(settings.directory());
        Path log = NodeLog.start(settings.directory(), logLevels);
        FullHeapExit.endsTheProcess(resources.threads());

        var hint = CompletableFuture.runAsync(
                () -> terminal.println("weft: not serving yet; are the gateways " + settings.gateways()
                        + " up, reachable and founded? Still trying, see " + log),
                CompletableFuture.delayedExecutor(PATIENCE_SECONDS, SECONDS));
        try {
            Node node = Node.start(settings, resources, securityOptions, keptFor);
            Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
            StartingBallast.takeOnIfThereIsRoom(settings.directory());
            terminal.println(SERVING + node.address() + "; the log is " + log);
        } catch (RuntimeException e) {
            Logger.get(NodeCommand.class).error(e, "The node could not start");
            throw e;
        } finally {
            hint.cancel(false);
        }
        Thread.currentThread().join();
        return 0;
    }

    private NodeSettings.Builder settings() {
        List<Address> addresses = gatewayAddresses();
        return NodeSettings.builder(
                        dir.toAbsolutePath(),
                        addresses,
                        port != null ? port : addresses.getFirst().port())
                .host(host)
                .machine(machine)
                .rack(rack)
                .computes(!dedicated)
                .encryption(securityOptions.encryption())
                .secret(secret());
    }

    private Secret secret() {
        return secretFile == null ? Secret.NONE : Secret.read(secretFile);
    }

    private List<Address> gatewayAddresses() {
        try {
            int usualPort = port != null ? Address.checkPort(port) : Gateway.DEFAULT_PORT;
            return gateways.stream().map(text -> Address.parse(text, usualPort)).toList();
        } catch (IllegalArgumentException e) {
            throw new SettingsException(e.getMessage(), e);
        }
    }
}

package dev.weft.server.local;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import dev.weft.cluster.base.ClusterException;
import dev.weft.server.cli.ByteSize;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.node.Retention;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "local",
        description = "Runs a cluster of processes on this machine.",
        subcommands = {LocalCommand.Start.class, LocalCommand.Stop.class})
public final class LocalCommand {
    static final class Selection {
        @Option(names = "--dir", paramLabel = "D", defaultValue = "local", description = "Default: ./local.")
        private Path dir;

        @Option(names = "--only", paramLabel = "I", split = ",", description = "Only these nodes, counted from 0.")
        private List<Integer> only;

        List<Integer> among(LocalNodes cluster) {
            if (only != null && !cluster.all().containsAll(only)) {
                throw new CommandException(
                        "the nodes are numbered 0 to " + cluster.all().getLast());
            }
            return requireNonNullElse(only, cluster.all());
        }
    }

    @Command(
            name = "start",
            sortOptions = false,
            description = "Starts whichever nodes are down, and returns when they serve SQL. Options are remembered.")
    static final class Start implements Callable<Integer> {
        @Mixin
        private Selection selection;

        @Option(names = "--nodes", paramLabel = "N", description = "Default: 3. A larger number adds nodes.")
        private Integer nodes;

        @Option(names = "--port", paramLabel = "P", description = "Node i listens on P+i, and uses ports up to P+999.")
        private Integer port;

        @Option(names = "--gateways", paramLabel = "N", description = "1, 3 or 5. Default: 3, or 1 for fewer nodes.")
        private Integer gateways;

        /**
         * This keeps clients' planning off the nodes that train, and is off because in a small cluster gateways can
         * work like the rest. Turn it on to try a large cluster's shape. {@code NodeCommand} has the figures, from
         * journal/admission.md.
         */
        @Option(names = "--dedicated", description = "The gateways store and compute nothing.")
        private boolean dedicated;

        @Option(names = "--memory", paramLabel = "SIZE", description = "For each node. Default: a share.")
        private ByteSize memory;

        @Option(names = "--cores-per-node", paramLabel = "C", description = "Pins each node to its own C cores.")
        private Integer coresPerNode;

        @Option(names = "--threads", paramLabel = "T", description = "Training threads of each node.")
        private Integer threads;

        @Option(names = "--retention", paramLabel = "TIME", description = Retention.HELP)
        private String retention;

        /**
         * Encryption is off because these nodes talk only over loopback, and it made a job 4% slower. Turn it on to try
         * or to measure an encrypted cluster. See journal/tls-links.md.
         */
        @Option(names = "--encrypt", description = "Encrypts all that the nodes send each other.")
        private boolean encrypt;

        /**
         * This saves the wait for the nodes, which was 16 to 29 s for five. It is off so that the next command finds a
         * cluster that serves. Use it in a script that waits by itself. See journal/launching-nodes.md.
         */
        @Option(names = "--no-wait", description = "Return once the processes exist, and the cluster is founded.")
        private boolean noWait;

        @Override
        public Integer call() throws IOException, InterruptedException {
            LocalSettings settings = settings();
            var cluster = new LocalNodes(selection.dir, settings);
            List<Integer> wanted = selection.among(cluster);
            List<Integer> launched = cluster.launch(wanted);
            try {
                cluster.foundIfNew();
                if (noWait) {
                    return 0;
                }
                cluster.awaitServing(wanted);
            } catch (CommandException | ClusterException e) {
                cluster.stop(launched);
                throw e;
            }
            String urls = cluster.all().stream()
                    .limit(settings.gateways())
                    .map(index -> cluster.gateway(index).uri().toString())
                    .collect(joining(", "));
            System.out.printf("Started %d of %d nodes. SQL is served at %s%n", launched.size(), settings.nodes(), urls);
            return 0;
        }

        private LocalSettings settings() throws IOException {
            Optional<LocalSettings> saved = LocalSettings.read(selection.dir);
            LocalSettings base =
                    saved.orElseGet(() -> LocalSettings.of(requireNonNullElse(nodes, 3), Gateway.DEFAULT_PORT));
            var settings = new LocalSettings(
                    LocalSettings.FORMAT,
                    requireNonNullElse(nodes, base.nodes()),
                    requireNonNullElse(gateways, base.gateways()),
                    requireNonNullElse(port, base.port()),
                    dedicated || base.dedicated(),
                    memory != null ? memory.bytes() : base.memoryBytes(),
                    requireNonNullElse(coresPerNode, base.coresPerNode()),
                    requireNonNullElse(threads, base.threads()),
                    encrypt || base.encrypt(),
                    Optional.ofNullable(retention).or(base::retention));
            // A mistake must be refused before it is remembered.
            Retention.of(settings.retention().orElse(null));
            saved.ifPresent(settings::checkMayReplace);
            return settings;
        }
    }

    @Command(name = "stop", description = "Stops the nodes. Their files stay.")
    static final class Stop implements Callable<Integer> {
        @Mixin
        private Selection selection;

        @Override
        public Integer call() throws IOException, InterruptedException {
            LocalSettings settings = LocalSettings.read(selection.dir)
                    .orElseThrow(() -> new CommandException("there is no local cluster in " + selection.dir));
            var cluster = new LocalNodes(selection.dir, settings);
            System.out.printf("Stopped %d of %d nodes.%n", cluster.stop(selection.among(cluster)), settings.nodes());
            return 0;
        }
    }
}

package dev.weft.server.demo;

import static com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.ProgressBar;
import dev.weft.server.local.LocalNodes;
import dev.weft.server.local.LocalSettings;
import dev.weft.server.shell.OutputFormat;
import dev.weft.server.shell.Shell;
import dev.weft.server.shell.ShellSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "demo", description = "Starts a throwaway cluster, trains and scores a model, and opens a shell.")
public final class DemoCommand implements Callable<Integer> {
    @Option(names = "--exit", description = "Stop after the tour instead of opening a shell.")
    private boolean exit;

    /**
     * The drill shows a job surviving the loss of a node. It is off because it trains the model a second time. Turn it
     * on to see a recovery. See docs/commands.md.
     */
    @Option(names = "--drill", description = "After the tour, train the model again and kill a node midway.")
    private boolean drill;

    @Option(names = "--nodes", paramLabel = "N", defaultValue = "3", description = "Default: 3.")
    private int nodes;

    @Option(names = "--port", paramLabel = "P", description = "Default: 8080, or the next that is free.")
    private Integer port;

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        Path dir = Files.createTempDirectory("weft-demo-");
        var settings = LocalSettings.of(nodes, port != null ? port : LocalNodes.freePort(Gateway.DEFAULT_PORT, nodes));
        var cluster = new LocalNodes(dir, settings);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(cluster, dir)));
        System.out.printf("Starting %d nodes, each a process of its own, in %s%n%n", nodes, dir);
        cluster.launch(cluster.all());
        cluster.foundIfNew();
        cluster.awaitServing(cluster.all());

        System.out.printf("The console is at %s%n%n", cluster.gateway(0).uri());

        try (var session = new ShellSession(cluster.gateway(0), OutputFormat.ALIGNED)) {
            if (!tour(session)) {
                throw new CommandException("the demo failed");
            }
            var demoFaults = new DemoFaults(cluster, session);
            if (drill) {
                demoFaults.drill();
            }
            if (!exit) {
                stayOpen(cluster.gateway(0), session, demoFaults);
            }
        }
        return 0;
    }

    private static void stayOpen(Gateway gateway, ShellSession session, DemoFaults demoFaults)
            throws IOException, InterruptedException, SQLException {
        if (!ProgressBar.isTerminal()) {
            System.out.printf(
                    "The console is at %1$s, and weft sql --server %1$s opens a shell. Ctrl-C ends the cluster.%n",
                    gateway.uri());
            Thread.currentThread().join();
        }
        System.out.printf("Your turn. Open the console at %s, and try any SQL, or:%n", gateway.uri());
        demoFaults.commands().forEach(System.out::println);
        System.out.printf("Leaving the shell ends the cluster.%n%n");
        Shell.run(session, demoFaults.commands());
    }

    private static boolean tour(ShellSession session) throws IOException {
        String script = Resources.toString(Resources.getResource(DemoCommand.class, "tour.sql"), UTF_8);
        for (String step : script.split("(?<=;)\n+")) {
            System.out.println(step);
            if (!session.run(step, "")) {
                return false;
            }
        }
        return true;
    }

    private static void cleanUp(LocalNodes cluster, Path dir) {
        try {
            cluster.stop(cluster.all());
            MoreFiles.deleteRecursively(dir, ALLOW_INSECURE);
        } catch (IOException | InterruptedException e) {
            System.err.println("weft: could not remove the cluster in " + dir + ": " + CommandException.describe(e));
        }
    }
}

package dev.weft.server.node;

import dev.weft.cluster.base.Clock;
import io.airlift.log.Level;
import io.airlift.log.Logging;
import io.airlift.log.LoggingConfiguration;
import io.airlift.units.DataSize;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.logging.Handler;
import java.util.logging.Logger;

/** Sends every library's logging, and the standard streams, to one bounded file. */
final class NodeLog {
    /** The libraries whose logging, at its usual level, would bury what the node has to say. */
    private static final List<String> TALKATIVE = List.of(
            "org.apache.parquet",
            "org.apache.ratis",
            "org.eclipse.jetty",
            "org.hibernate",
            "io.airlift",
            "io.trino",
            "Bootstrap");

    private NodeLog() {}

    static Path start(Path nodeDirectory, Map<String, Level> levels) throws IOException {
        Path file = Files.createDirectories(nodeDirectory.resolve("logs")).resolve("node.log");

        // The library announces itself on the terminal before it can be told not to.
        System.setErr(new PrintStream(OutputStream.nullOutputStream()));
        Logging logging = Logging.initialize();
        TALKATIVE.forEach(name -> logging.setLevel(name, Level.WARN));
        // These loggers repeat what membership says once: that a node is silent. The second also gives the machine's
        // uptime as the wait, unless that node has answered before.
        logging.setLevel("io.trino.operator.HttpPageBufferClient", Level.OFF);
        logging.setLevel("io.trino.memory.RemoteNodeMemory", Level.OFF);
        // With --log-levels a node says more, which helps to trace a fault. The finer levels are off because the
        // libraries say much, and the log keeps only 200 MB. Raise a level while you look for a fault. See
        // docs/commands.md.
        levels.forEach(logging::setLevel);
        logging.configure(new LoggingConfiguration()
                .setConsoleEnabled(false)
                .setLogPath(file.toString())
                .setMaxSize(DataSize.valueOf("20MB"))
                .setMaxTotalSize(DataSize.valueOf("200MB")));
        for (Handler handler : Logger.getLogger("").getHandlers()) {
            handler.setFilter(new LogThrottle(Clock.SYSTEM));
        }
        return file;
    }
}

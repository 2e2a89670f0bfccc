package dev.weft.server.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weft.server.cli.GatewayOptions;
import dev.weft.server.cli.ProgressBar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "sql", description = "Opens a SQL shell, or runs a script up to its first error.")
public final class SqlCommand implements Callable<Integer> {
    static final class Script {
        @Option(
                names = {"-e", "--execute"},
                paramLabel = "SQL",
                description = "Runs these statements.")
        private String text;

        @Option(
                names = {"-f", "--file"},
                paramLabel = "FILE",
                description = "Runs the statements in this file.")
        private Path file;
    }

    @Mixin
    private GatewayOptions server;

    @ArgGroup
    private Script script = new Script();

    @Option(names = "--format", defaultValue = "aligned", description = "aligned (default), csv or json.")
    private Format format;

    @Override
    public Integer call() throws IOException, SQLException {
        try (var session = new Session(server.gateway(), format)) {
            Runtime.getRuntime().addShutdownHook(new Thread(session::cancel));
            if (script.text != null) {
                return session.run(script.text, "") ? 0 : 1;
            }
            if (script.file != null) {
                return session.run(Files.readString(script.file), script.file.toString()) ? 0 : 1;
            }
            if (!ProgressBar.isTerminal()) {
                return session.run(new String(System.in.readAllBytes(), UTF_8), "standard input") ? 0 : 1;
            }
            Shell.run(session);
            return 0;
        }
    }
}

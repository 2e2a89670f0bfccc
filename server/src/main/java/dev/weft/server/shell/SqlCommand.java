package dev.weft.server.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.GatewayOptions;
import dev.weft.server.cli.Interruption;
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
    private static final String BYTE_ORDER_MARK = "\uFEFF";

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

    @Option(names = "--format", defaultValue = "aligned", description = "aligned (default), vertical, csv or json.")
    private OutputFormat format;

    @Override
    public Integer call() throws IOException, SQLException {

        try (var session = new ShellSession(server.gateway(), format)) {
            Interruption.advise(session::standing);
            if (script.text != null) {
                return session.run(script.text, "") ? 0 : 1;
            }
            if (script.file != null) {
                return run(session, Files.readAllBytes(script.file), script.file.toString());
            }
            if (!ProgressBar.isTerminal()) {
                return run(session, System.in.readAllBytes(), "standard input");
            }
            Shell.run(session);
            return 0;
        }
    }

    private static int run(ShellSession session, byte[] script, String source) throws IOException {
        if (!Utf8.isWellFormed(script)) {
            throw new CommandException(source + " is not UTF-8");
        }
        return session.run(new String(script, UTF_8).replaceFirst("^" + BYTE_ORDER_MARK, ""), source) ? 0 : 1;
    }
}

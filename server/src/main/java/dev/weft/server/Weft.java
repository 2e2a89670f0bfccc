package dev.weft.server;

import dev.weft.cluster.base.SettingsException;
import dev.weft.server.admin.AwayCommand;
import dev.weft.server.admin.CredentialsCommand;
import dev.weft.server.admin.DrainCommand;
import dev.weft.server.admin.FoundCommand;
import dev.weft.server.admin.RecoverCommand;
import dev.weft.server.admin.SecretCommand;
import dev.weft.server.admin.StatusCommand;
import dev.weft.server.backup.BackupCommand;
import dev.weft.server.backup.BackupsCommand;
import dev.weft.server.backup.RestoreCommand;
import dev.weft.server.cli.ByteSize;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Interruption;
import dev.weft.server.cli.LocalPaths;
import dev.weft.server.cli.LocaleText;
import dev.weft.server.demo.DemoCommand;
import dev.weft.server.load.LoadCommand;
import dev.weft.server.local.LocalCommand;
import dev.weft.server.modelfile.ExportCommand;
import dev.weft.server.modelfile.ImportCommand;
import dev.weft.server.node.NodeCommand;
import dev.weft.server.shell.SqlCommand;
import dev.weft.server.unload.UnloadCommand;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The command line. Whatever goes wrong, the user reads one line; WEFT_DEBUG adds the stack trace. */
@Command(
        name = "weft",
        description = "A distributed SQL database that trains neural networks inside itself.",
        version = "Weft 0.1.0",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT)
public final class Weft {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            LocalCommand.class,
            NodeCommand.class,
            FoundCommand.class,
            SqlCommand.class,
            LoadCommand.class,
            UnloadCommand.class,
            ExportCommand.class,
            ImportCommand.class,
            StatusCommand.class,
            AwayCommand.class,
            DrainCommand.class,
            BackupCommand.class,
            BackupsCommand.class,
            RestoreCommand.class,
            RecoverCommand.class,
            SecretCommand.class,
            CredentialsCommand.class);

    private Weft() {}

    public static void main(String[] arguments) {
        // A node's logging takes over System.err, and its last words must still reach the terminal.
        PrintStream err = System.err;
        for (int index = 0; index < arguments.length; index++) {
            if (LocaleText.isMangled(arguments[index])) {
                err.println(
                        "weft: some of argument " + (index + 1)
                                + " could not be read as text; give it in the locale's encoding, or put a statement in a file, as UTF-8");
                System.exit(CommandLine.ExitCode.SOFTWARE);
            }
        }
        var commandLine = new CommandLine(new Weft());
        commandsFor(arguments).forEach(commandLine::addSubcommand);
        commandLine
                .registerConverter(ByteSize.class, ByteSize::parse)
                .registerConverter(Path.class, LocalPaths::parse)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler((e, _) -> {
                    String command = e.getCommandLine().getCommandSpec().qualifiedName();
                    if (arguments.length == 0) {
                        e.getCommandLine().usage(err);
                    } else {
                        err.println("weft: " + e.getMessage() + " (see " + command + " --help)");
                    }
                    return CommandLine.ExitCode.USAGE;
                })
                .setExecutionExceptionHandler((e, _, _) -> {
                    // WEFT_DEBUG shows where a command failed. It is off so that the user reads one line. Set it to
                    // report or to trace a bug. See docs/commands.md.
                    if (System.getenv("WEFT_DEBUG") != null) {
                        e.printStackTrace(err);
                    }
                    err.println("weft: " + CommandException.describe(e));
                    return e instanceof SettingsException ? CommandLine.ExitCode.USAGE : CommandLine.ExitCode.SOFTWARE;
                });
        commandLine
                .getCommandSpec()
                .usageMessage()
                .footer("  bench        Runs a benchmark.", "  faults       Checks the promises while nodes fail.");
        int status = commandLine.execute(arguments);
        Interruption.commandHasEnded();
        System.exit(status);
    }

    /** Reading every command's options would be a good part of a short command's time, so only the one that is named is read. */
    private static List<Class<?>> commandsFor(String[] arguments) {
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> arguments.length > 0
                        && command.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        return named.isEmpty() ? COMMANDS : named;
    }
}

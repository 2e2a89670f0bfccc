package dev.weft.server.backup;

import com.google.common.primitives.Booleans;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.GatewayOptions;
import dev.weft.sql.io.backup.BackupOrder;
import dev.weft.sql.io.backup.RestoredPart;
import io.trino.spi.connector.SchemaTableName;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description =
                "Puts a backup into an empty cluster of any size; or one table, one model or the lost files into any.")
public final class RestoreCommand implements Callable<Integer> {
    @Mixin
    private final GatewayOptions server = new GatewayOptions();

    @Mixin
    private final TargetOptions target = new TargetOptions();

    @Option(names = "--date", paramLabel = "TIME", description = BackupsCommand.DATE_HELP)
    private String date = "";

    @Option(names = "--table", paramLabel = "[SCHEMA.]NAME", description = "Only this table or view.")
    private Optional<String> table = Optional.empty();

    @Option(names = "--model", paramLabel = "NAME", description = "Only this model, without its schedule.")
    private Optional<String> model = Optional.empty();

    @Option(names = "--as", paramLabel = "NAME", description = "Another name for the table or model.")
    private Optional<String> newName = Optional.empty();

    @Option(names = "--lost-files", description = "Only the files that the cluster has lost, from any of the backups.")
    private boolean lostFiles;

    @Override
    public Integer call() throws IOException, SQLException {
        return server.once(
                new JobFollower(target.order(action())),
                () -> "Restore again: that goes on from where this one was, or is refused if it was finished");
    }

    private BackupOrder.Action action() {
        if (Booleans.countTrue(table.isPresent(), model.isPresent(), lostFiles) > 1 || (lostFiles && !date.isEmpty())) {
            throw new CommandException(
                    "give only one of --table, --model and --lost-files, and the last without --date");
        }
        Optional<RestoredPart> part = table.map(name -> {
                    SchemaTableName saved = qualified(name, server.schema());
                    return RestoredPart.table(saved, qualified(newName.orElse(name), saved.getSchemaName()));
                })
                .or(() -> model.map(name -> RestoredPart.model(name, newName.orElse(name))));
        if (part.isEmpty() && newName.isPresent()) {
            throw new CommandException("--as needs --table or --model");
        }
        return lostFiles ? new BackupOrder.RestoreLost() : new BackupOrder.Restore(date, part);
    }

    private static SchemaTableName qualified(String name, String schema) {
        int dot = name.indexOf('.');
        return new SchemaTableName(dot < 0 ? schema : name.substring(0, dot), name.substring(dot + 1));
    }
}

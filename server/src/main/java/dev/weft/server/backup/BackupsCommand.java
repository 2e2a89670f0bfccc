package dev.weft.server.backup;

import dev.weft.server.cli.GatewayOptions;
import dev.weft.server.cli.Interruption;
import dev.weft.sql.io.backup.BackupOrder;
import java.io.IOException;
import java.sql.SQLException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "backups", description = "Lists, checks or expires the backups in a target.")
public final class BackupsCommand {
    static final String DATE_HELP =
            "The latest backup whose time, in UTC, begins so, as 2027-01-08 does. Default: the latest of all.";

    @Command(description = "Shows the time and the size of each backup.")
    int list(@Mixin GatewayOptions server, @Mixin TargetOptions target) throws IOException, SQLException {
        return server.inTurn(new JobFollower(target.order(new BackupOrder.ListDates())));
    }

    @Command(description = "Has the nodes read every file of a backup, and compare it with its checksum.")
    int check(
            @Mixin GatewayOptions server,
            @Mixin TargetOptions target,
            @Option(names = "--date", paramLabel = "TIME", defaultValue = "", description = DATE_HELP) String date)
            throws IOException, SQLException {
        return server.inTurn(new JobFollower(target.order(new BackupOrder.Check(date))));
    }

    @Command(description = "Deletes all backups but the latest few, with the files that only they need.")
    int expire(
            @Mixin GatewayOptions server,
            @Mixin TargetOptions target,
            @Option(names = "--keep", paramLabel = "COUNT", required = true, description = "How many stay.") int keep)
            throws IOException, SQLException {
        Interruption.advise(() -> "Some backups may or may not have been deleted: the same command does what is left");
        return server.inTurn(new JobFollower(target.order(new BackupOrder.Expire(keep))));
    }
}

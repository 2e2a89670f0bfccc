package dev.weft.server.backup;

import dev.weft.server.cli.GatewayOptions;
import dev.weft.server.cli.Interruption;
import dev.weft.sql.io.backup.BackupOrder;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        description =
                "Has the nodes copy all tables, models and users, as they are at one moment, to S3 or a shared folder.")
public final class BackupCommand implements Callable<Integer> {
    @Mixin
    private final GatewayOptions server = new GatewayOptions();

    @Mixin
    private final TargetOptions target = new TargetOptions();

    @Option(
            names = "--keep",
            paramLabel = "COUNT",
            defaultValue = "7",
            description = "How many backups stay, counting this one. Default: ${DEFAULT-VALUE}.")
    private int keep;

    /**
     * This lets a folder be used again for another cluster. It is off so that nightly backups cannot push out the one
     * that is about to be restored. Give it once the earlier backups are no longer needed. See docs/operating.md.
     */
    @Option(names = "--replace", description = "Even if the latest backup is of another cluster.")
    private boolean replace;

    @Override
    public Integer call() throws IOException, SQLException {
        Interruption.advise(() -> "The backup may or may not get finished: weft backups lists those that are whole");
        return server.inTurn(
                new JobFollower(target.order(new BackupOrder.Take(keep, replace, target.isLocalFolder()))));
    }
}

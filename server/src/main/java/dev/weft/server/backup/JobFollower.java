package dev.weft.server.backup;

import dev.weft.cluster.base.Json;
import dev.weft.server.cli.ByteSize;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayWatchdog;
import dev.weft.server.cli.HttpSession;
import dev.weft.server.cli.ProgressBar;
import dev.weft.sql.io.backup.BackupJob;
import dev.weft.sql.io.backup.BackupJobs;
import dev.weft.sql.io.backup.BackupOrder;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jline.utils.Signals;

/** The client's end of {@link BackupJobs}: it gives an order, shows how the job goes, and prints its outcome. Ctrl-C cancels the job, which outlasts any other end of this program. */
record JobFollower(BackupOrder order) implements GatewayWatchdog.Work<Integer> {
    /** The exit status by which shells know Ctrl-C. */
    private static final int INTERRUPTED = 130;

    @Override
    public Integer with(Gateway gateway) {
        String root = "/weft/" + order.service() + "/" + BackupJobs.VERSION;
        var session = new HttpSession(
                gateway,
                root,
                "",
                BodyPublishers.ofByteArray(Json.toBytes(order)),
                id -> Json.read(id, String.class),
                BackupJobs.IDLE_MAX);
        Object usualHandler = Signals.register("INT", () -> {
            // As a hook it runs when the exit is under way, so the polls that it breaks cannot change the status.
            Runtime.getRuntime().addShutdownHook(new Thread(session::close));
            System.exit(INTERRUPTED);
        });
        BackupJob.Status last;
        try {
            last = awaitEnd(session);
        } finally {
            Signals.unregister("INT", usualHandler);
            session.leave();
        }
        last.warnings().forEach(System.err::println);
        BackupJob.End end = last.end().orElseThrow();
        if (!end.succeeded()) {
            throw new CommandException(end.text());
        }
        System.out.println(end.text());
        return 0;
    }

    private BackupJob.Status awaitEnd(HttpSession session) {
        try (var bar = new ProgressBar()) {
            BackupJob.Status status = statusIn(session.get(""));
            while (status.end().isEmpty()) {
                bar.show(
                        (double) status.bytesDone() / status.bytes(),
                        ByteSize.readable((double) status.bytesDone()) + " of "
                                + ByteSize.readable((double) status.bytes()));
                status.markToFind().ifPresent(mark -> requireShared(mark, session));
                status = statusIn(
                        status.markToFind().isPresent() ? session.put("", BodyPublishers.noBody()) : session.get(""));
            }
            return status;
        }
    }

    /** A user who means a folder of this machine must not get a backup on a node's own disk. A folder that only the nodes' user may enter passes. */
    private void requireShared(String mark, HttpSession session) {
        String folder = order.address().location();
        if (Files.notExists(Path.of(folder, mark))) {
            session.close();
            throw new CommandException(
                    "%1$s on this machine is not the folder that the gateway sees there. The nodes write a backup themselves, so give S3 or a folder that they share, as file://%1$s if this machine does not"
                            .formatted(folder));
        }
    }

    private static BackupJob.Status statusIn(CompletableFuture<byte[]> answer) {
        return Json.read(HttpSession.await(answer), BackupJob.Status.class);
    }
}

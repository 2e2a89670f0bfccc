package dev.weft.server.backup;

import dev.weft.cluster.base.Json;
import dev.weft.server.backup.BackupFolder.Index;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayOptions;
import dev.weft.sql.io.backup.FileRefRewriter;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.training.version.LossHistory;
import dev.weft.training.version.VersionManifest;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Puts a backup into a cluster, of any size, that has no tables or models.")
public final class RestoreCommand implements Callable<Integer> {
    @Mixin
    private GatewayOptions server;

    @Parameters(paramLabel = "FOLDER", description = "What weft backup wrote.")
    private Path root;

    @Override
    public Integer call() throws IOException, SQLException {
        var folder = new BackupFolder(root);
        Index index = folder.index().orElseThrow(() -> new CommandException(root + " holds no finished backup"));
        server.once(
                gateway -> restore(gateway, folder, index),
                () -> "Restore again: that begins anew, or is refused if this one was finished");
        System.out.printf(
                "Restored the backup of %s (%s).%n",
                index.listing().takenAt().truncatedTo(ChronoUnit.SECONDS), index.summary());
        return 0;
    }

    private static Void restore(Gateway gateway, BackupFolder folder, Index index)
            throws IOException, InterruptedException {
        try (var transfer = new BackupTransfer(gateway, "restores")) {
            new Restoration(folder, index, transfer, new FileRefRewriter()).run();
            return null;
        }
    }

    /**
     * Sends a backup's files to the cluster. A manifest is sent after its children, whose new references it must hold.
     */
    private record Restoration(BackupFolder folder, Index index, BackupTransfer transfer, FileRefRewriter rewriter) {
        void run() throws IOException, InterruptedException {
            transfer.forEach(
                    index.files().stream().filter(file -> !file.manifest()).toList(), this::sendFile);
            for (FileRef root : index.listing().roots()) {
                sendTree(root);
            }
            transfer.put(
                    "listing?format=" + index.format(), json(index.listing().renamed(rewriter)), String.class);
        }

        private void sendFile(FileRef file) throws IOException {
            check(file);
            send("file", file, BodyPublishers.ofFile(folder.pathOf(file)));
        }

        private void sendTree(FileRef file) throws IOException {
            if (!rewriter.has(file)) {
                check(file);
                Manifest manifest = withoutLostLosses(folder.manifest(file));
                for (FileRef child : manifest.children()) {
                    sendTree(child);
                }
                send("manifest", file, json(rewriter.of(manifest)));
            }
        }

        /**
         * A backup leaves out a lost file of a model's history, and the restored history has a gap there. It also leaves out
         * the weights of a version whose manifest only fills a gap.
         */
        private Manifest withoutLostLosses(Manifest manifest) {
            Set<FileRef> absent = manifest.children().stream()
                    .filter(child -> !index.checksums().containsKey(child.toString()))
                    .collect(Collectors.toSet());
            if (absent.isEmpty()) {
                return manifest;
            }
            VersionManifest version = VersionManifest.parse(manifest);
            LossHistory history = version.history().without(absent);
            return Collections.disjoint(version.stateFiles(), absent)
                    ? version.withHistory(history).toManifest()
                    : VersionManifest.of(List.of(), history).toManifest();
        }

        private void send(String step, FileRef file, BodyPublisher body) {
            int copies = index.listing()
                    .copies()
                    .getOrDefault(file.group(), CopyPlacement.table().copies());
            rewriter.add(file, transfer.put(step + "?copies=" + copies, body, FileRef.class));
        }

        private void check(FileRef file) throws IOException {
            if (!folder.isIntact(file, index)) {
                throw new CommandException(folder.pathOf(file) + " is missing or damaged; nothing was restored");
            }
        }

        private static BodyPublisher json(Object value) {
            return BodyPublishers.ofByteArray(Json.toBytes(value));
        }
    }
}

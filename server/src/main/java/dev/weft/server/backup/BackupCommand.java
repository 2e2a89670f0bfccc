package dev.weft.server.backup;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.cluster.base.Json;
import dev.weft.server.backup.BackupFolder.Index;
import dev.weft.server.cli.ByteSize;
import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayOptions;
import dev.weft.sql.io.backup.BackupListing;
import dev.weft.sql.io.backup.LostLosses;
import dev.weft.sql.io.backup.LostVersion;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.training.version.VersionManifest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "backup", description = "Copies all tables, models and users, as they are at one moment, to a folder.")
public final class BackupCommand implements Callable<Integer> {
    @Mixin
    private GatewayOptions server;

    @Parameters(paramLabel = "FOLDER", description = "New, or an earlier backup, which is brought up to date.")
    private Path root;

    /**
     * This lets a folder be used again for another cluster. It is off so that a nightly backup cannot wipe out the one
     * that is about to be restored. Give it once the earlier backup is no longer needed. See docs/operating.md.
     */
    @Option(names = "--replace", description = "Even if the earlier backup is of another cluster.")
    private boolean replace;

    private final Map<String, Integer> checksums = new ConcurrentHashMap<>();
    private final AtomicLong fetchedBytes = new AtomicLong();

    @Override
    public Integer call() throws IOException, SQLException {
        Index index = server.inTurn(this::backUp);
        System.out.printf(
                "Backed up to %s (%s; fetched: %s).%n", root, index.summary(), ByteSize.readable(fetchedBytes.get()));
        return 0;
    }

    private Index backUp(Gateway gateway) throws IOException, InterruptedException {
        checksums.clear();
        var folder = new BackupFolder(root);
        try (var _ = folder.claim();
                var transfer = new BackupTransfer(gateway, "backups")) {
            Optional<Index> earlier = folder.index();
            BackupListing listing = Json.read(transfer.get("listing"), BackupListing.class);
            if (earlier.isPresent()) {
                checkMayReplace(earlier.get().listing(), listing);
            }
            for (LostVersion lost : Json.read(transfer.get("lost"), LostVersion[].class)) {
                listing = withoutUnlessSaved(listing, lost, earlier);
            }
            Set<FileRef> leftOut = lossesToLeaveOut(transfer, folder, earlier);
            // The manifests that fill gaps in histories come last, since one that is still a version's is needed whole.
            List<FileRef> level = listing.roots();
            Set<FileRef> gaps = new HashSet<>();
            while (!level.isEmpty()) {
                obtainAll(level, transfer, folder, earlier);
                level = unseen(childrenOf(level, folder, gaps), leftOut);
            }
            for (level = unseen(gaps, leftOut); !level.isEmpty(); level = unseen(historiesOf(level, folder), leftOut)) {
                obtainAll(level, transfer, folder, earlier);
            }
            return folder.commit(listing, checksums);
        }
    }

    /**
     * Refuses to overwrite another cluster's backup. After a disaster, the nightly backup may meet the new, empty
     * cluster before anyone has restored.
     */
    private void checkMayReplace(BackupListing earlier, BackupListing next) {
        if (!replace && !earlier.cluster().equals(next.cluster())) {
            throw new CommandException(
                    "%s holds a backup of another cluster (%s); choose a new folder, or add --replace"
                            .formatted(root, earlier.summary()));
        }
    }

    /**
     * Leaves a lost version out of the backup, unless the earlier backup has it. That is then its last copy, and it
     * stays. Having its manifest is not enough, since one that only fills a gap in a history comes without the weights.
     * It may have the version in other files, from before its third copy.
     */
    private static BackupListing withoutUnlessSaved(BackupListing listing, LostVersion lost, Optional<Index> earlier) {
        List<FileRef> roots =
                listing.rootsOf(lost.key()).stream().map(FileRef::parse).toList();
        if (earlier.filter(index -> index.listing().roots().containsAll(roots)).isPresent()) {
            return listing;
        }
        return earlier.flatMap(index -> listing.withVersionOf(index.listing(), lost.key()))
                .orElseGet(() -> {
                    System.err.printf(
                            "The backup leaves out an old version of model '%s'. %s.%n", lost.model(), lost.loss());
                    return listing.without(lost.key());
                });
    }

    /** The lost files of models' histories, except those of which the earlier backup has the last copy. */
    private static Set<FileRef> lossesToLeaveOut(BackupTransfer transfer, BackupFolder folder, Optional<Index> earlier)
            throws IOException {
        Set<FileRef> leftOut = new HashSet<>();
        for (LostLosses lost : Json.read(transfer.get("lost-losses"), LostLosses[].class)) {
            if (earlier.isEmpty() || !folder.isIntact(lost.file(), earlier.get())) {
                System.err.printf(
                        "The backup leaves out the losses of iterations %d to %d of model '%s', which are lost.%n",
                        lost.firstIteration(), lost.lastIteration(), lost.model());
                leftOut.add(lost.file());
            } else {
                leftOut.addAll(lackedUnder(List.of(lost.file()), folder, earlier.get()));
            }
        }
        return leftOut;
    }

    /** The files of losses that the earlier backup did without, under those manifests of its own that fill gaps. */
    private static Set<FileRef> lackedUnder(Collection<FileRef> gaps, BackupFolder folder, Index earlier)
            throws IOException {
        Set<FileRef> lacked = new HashSet<>();
        for (FileRef file : historiesOf(gaps, folder)) {
            lacked.addAll(folder.isIntact(file, earlier) ? lackedUnder(List.of(file), folder, earlier) : Set.of(file));
        }
        return lacked;
    }

    /** @param gaps takes the children of which only the losses are needed */
    private static Set<FileRef> childrenOf(List<FileRef> files, BackupFolder folder, Set<FileRef> gaps)
            throws IOException {
        Set<FileRef> children = new HashSet<>();
        for (FileRef file : files) {
            if (file.manifest()) {
                Manifest manifest = folder.manifest(file);
                for (int child = 0; child < manifest.children().size(); child++) {
                    (manifest.excerpts().containsKey(child) ? gaps : children)
                            .add(manifest.children().get(child));
                }
            }
        }
        return children;
    }

    private static Set<FileRef> historiesOf(Collection<FileRef> files, BackupFolder folder) throws IOException {
        Set<FileRef> histories = new HashSet<>();
        for (FileRef file : files) {
            if (file.manifest()) {
                histories.addAll(
                        VersionManifest.parse(folder.manifest(file)).history().files());
            }
        }
        return histories;
    }

    private List<FileRef> unseen(Set<FileRef> files, Set<FileRef> leftOut) {
        return files.stream()
                .filter(file -> !checksums.containsKey(file.toString()) && !leftOut.contains(file))
                .toList();
    }

    private void obtainAll(List<FileRef> files, BackupTransfer transfer, BackupFolder folder, Optional<Index> earlier)
            throws IOException, InterruptedException {
        transfer.forEach(files, file -> checksums.put(file.toString(), obtain(file, transfer, folder, earlier)));
    }

    /**
     * Fetches a file and returns its checksum. Files never change, so one that the earlier backup has intact is not
     * fetched again.
     */
    private int obtain(FileRef file, BackupTransfer transfer, BackupFolder folder, Optional<Index> earlier)
            throws IOException {
        if (earlier.isPresent() && folder.isIntact(file, earlier.get())) {
            return earlier.get().checksums().get(file.toString());
        }
        try (var out = new HashingOutputStream(Hashing.crc32c(), Files.newOutputStream(folder.pathOf(file)))) {
            fetch(file, transfer, out);
            DurableFiles.sync(folder.pathOf(file));
            fetchedBytes.addAndGet(file.size());
            return out.hash().asInt();
        }
    }

    private static void fetch(FileRef file, BackupTransfer transfer, OutputStream out) throws IOException {
        if (file.manifest()) {
            out.write(transfer.get("manifest?ref=" + file));
            return;
        }
        for (long position = 0; position < file.size(); ) {
            byte[] piece = transfer.get("piece?ref=" + file + "&position=" + position);
            out.write(piece);
            position += piece.length;
        }
    }
}

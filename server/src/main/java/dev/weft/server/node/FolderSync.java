package dev.weft.server.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.weft.cluster.base.DiskRoom;
import dev.weft.cluster.base.DurableFiles;
import dev.weft.server.cli.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Syncs all that a node's folder holds. The node syncs what it writes itself, but a folder may have been copied into
 * place, and the node is about to vouch for its files.
 *
 * <p>Up to a few hundred files are synced one by one. Beyond that one call syncs their whole file system, which takes no
 * longer for a million files, but also waits for what other programs have written there.
 */
final class FolderSync {
    private static final int SINGLE_SYNCS_MAX = 500;
    private static final int DEPTH_MAX = 8;

    /** The two ways to sync. */
    interface Syncer {
        void syncOne(Path path) throws IOException;

        /** Returns false if the system cannot sync a file system at once. */
        boolean syncAllBeside(Path directory) throws IOException;
    }

    private final Syncer syncer;
    private final Set<Long> triedDevices = new HashSet<>();
    private final Set<Long> syncedDevices = new HashSet<>();
    private int singleSyncs;

    private FolderSync(Syncer syncer) {
        this.syncer = syncer;
    }

    static void run(Path directory) {
        run(directory, new Linux());
    }

    static void run(Path directory, Syncer syncer) {
        try {
            new FolderSync(syncer).syncNodeFolder(directory.toRealPath());
        } catch (IOException | UncheckedIOException e) {
            throw new CommandException("cannot sync the files in %s: %s".formatted(directory, e.getMessage()));
        }
    }

    /** The folder may be a home, with others' folders in it. Those above it may be new too. */
    private void syncNodeFolder(Path directory) throws IOException {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
            for (Path entry : entries) {
                if (PrivateFolder.isTheNodes(entry)) {
                    sync(entry, 0);
                } else if (Files.isRegularFile(entry)) {
                    syncIfReadable(entry);
                }
            }
        }
        long device = DiskRoom.deviceOf(directory);
        for (Path above = directory; above != null && DiskRoom.deviceOf(above) == device; above = above.getParent()) {
            syncIfReadable(above);
        }
    }

    private void sync(Path path, int depth) throws IOException {
        try {
            if (Files.isRegularFile(path)) {
                singleSyncs++;
                syncer.syncOne(path);
            } else if (Files.isDirectory(path) && depth < DEPTH_MAX && !path.endsWith("lost+found")) {
                syncFolder(path, depth);
            }
        } catch (NoSuchFileException _) {
            // It has been deleted meanwhile, as an old log may be.
        }
    }

    private void syncFolder(Path folder, int depth) throws IOException {
        long device = DiskRoom.deviceOf(folder);
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder)) {
            for (Path entry : entries) {
                if (syncedDevices.contains(device)) {
                    return;
                }
                if (singleSyncs >= SINGLE_SYNCS_MAX && triedDevices.add(device) && syncer.syncAllBeside(folder)) {
                    syncedDevices.add(device);
                    return;
                }
                sync(entry, depth + 1);
            }
        }
        syncer.syncOne(folder);
    }

    private void syncIfReadable(Path path) throws IOException {
        try {
            syncer.syncOne(path);
        } catch (AccessDeniedException | NoSuchFileException _) {
            // The node cannot depend on what it cannot read.
        }
    }

    private static final class Linux implements Syncer {
        private static final int READ_ONLY = 0;

        @Override
        public void syncOne(Path path) throws IOException {
            DurableFiles.sync(path);
        }

        @Override
        public boolean syncAllBeside(Path directory) throws IOException {
            Optional<MethodHandle> syncfs = function("syncfs", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
            if (syncfs.isEmpty()) {
                return false;
            }
            MethodHandle open = function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT))
                    .orElseThrow();
            MethodHandle close =
                    function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT)).orElseThrow();
            try (Arena arena = Arena.ofConfined()) {
                int descriptor = call(open, arena.allocateFrom(directory.toString()), READ_ONLY);
                if (descriptor < 0) {
                    return false;
                }
                int result = call(syncfs.get(), descriptor);
                call(close, descriptor);
                // A failure may be about another program's file. Syncing ours one by one then tells.
                return result == 0;
            }
        }

        @SuppressWarnings("restricted") // Java has no call that syncs a file system.
        private static Optional<MethodHandle> function(String name, FunctionDescriptor descriptor) {
            Linker linker = Linker.nativeLinker();
            return linker.defaultLookup().find(name).map(address -> linker.downcallHandle(address, descriptor));
        }

        private static int call(MethodHandle function, Object... arguments) {
            try {
                return (int) function.invokeWithArguments(arguments);
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        }
    }
}

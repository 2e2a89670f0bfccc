package dev.weft.server.node;

import static java.nio.file.attribute.PosixFilePermission.OWNER_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import dev.weft.server.cli.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Closes a node's folder to the machine's other users, since it holds the tables and the hashes of passwords. The
 * launcher's umask does that for new files; this is for the folders that the operator or an older release made.
 */
final class PrivateFolder {
    private static final Set<PosixFilePermission> OWNER_ONLY = Set.of(OWNER_READ, OWNER_WRITE, OWNER_EXECUTE);
    private static final Set<String> FOLDERS =
            Set.of("audit", "cluster", "feed", "jvm-temp", "logs", "spill", "sql", "store");

    private PrivateFolder() {}

    /**
     * Closes a node's folder. One that also holds others' folders, such as a home, stays open, and only the node's own
     * folders in it are closed.
     */
    static void claim(Path directory) throws IOException {
        List<Path> folders;
        try (Stream<Path> entries = Files.list(Files.createDirectories(directory))) {
            folders = entries.filter(Files::isDirectory).toList();
        }
        for (Path folder : folders) {
            if (isTheNodes(folder) && !close(folder)) {
                throw new CommandException("cannot make " + folder + " private; give it to the user who runs the node");
            }
        }
        if (folders.stream().allMatch(folder -> isTheNodes(folder) || folder.endsWith("lost+found"))) {
            // The root of a mounted volume may belong to another user, and all that matters in it is closed already.
            close(directory);
        }
    }

    static boolean isTheNodes(Path folder) {
        return FOLDERS.contains(folder.getFileName().toString());
    }

    private static boolean close(Path folder) {
        try {
            if (!OWNER_ONLY.containsAll(Files.getPosixFilePermissions(folder))) {
                Files.setPosixFilePermissions(folder, OWNER_ONLY);
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}

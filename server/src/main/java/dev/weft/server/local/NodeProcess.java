package dev.weft.server.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.weft.server.node.NodeCommand;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The process of one local node, found through its pid file. */
record NodeProcess(Path clusterDir, int index) {
    String name() {
        return "node-" + index;
    }

    Path dir() {
        return clusterDir.resolve(name());
    }

    void launch(List<String> command) throws IOException {
        Files.createDirectories(output().getParent());
        Process process = new ProcessBuilder(command)
                .directory(clusterDir.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(output().toFile())
                .start();
        Path draft = Files.writeString(clusterDir.resolve(name() + ".pid.draft"), process.pid() + "\n");
        Files.move(draft, pidFile(), ATOMIC_MOVE);
    }

    /**
     * The node's process, if it runs. A pid alone proves nothing, since another program may have it by now, so the
     * command must name our folder.
     */
    Optional<ProcessHandle> running() {
        return lastStarted().filter(process -> isOurChild(process) || namesOurFolder(process));
    }

    /** What a node that has ended printed last, which is why it ended. */
    String lastWords() {
        return printed().stream()
                .filter(line -> !line.isBlank() && !line.startsWith("WARNING"))
                .reduce((_, later) -> later)
                .map(line -> line.replaceFirst("^weft: ", ""))
                .orElse("see " + dir().resolve("logs"));
    }

    /** Whether the node has begun to serve since it was last started. */
    boolean hasServed() {
        return printed().stream().anyMatch(line -> line.startsWith(NodeCommand.SERVING));
    }

    /** Whether the node has waited for {@code weft found} since it was last started, and has not served. */
    boolean awaitsFounding() {
        return printed().contains(NodeCommand.UNFOUNDED) && !hasServed();
    }

    private List<String> printed() {
        try {
            return Files.readAllLines(output());
        } catch (IOException _) {
            // The output cannot be read, as on a disk that has been taken away.
            return List.of();
        }
    }

    void forget() throws IOException {
        Files.deleteIfExists(pidFile());
    }

    /**
     * Whether we started the process. That is the only sign while the launcher hands over to the JVM, when the process
     * has no command line.
     */
    private static boolean isOurChild(ProcessHandle process) {
        return process.parent().equals(Optional.of(ProcessHandle.current()));
    }

    private boolean namesOurFolder(ProcessHandle process) {
        return process.info().commandLine().orElse("").contains(dir() + " ");
    }

    private Optional<ProcessHandle> lastStarted() {
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(pidFile()).strip()));
        } catch (NoSuchFileException | NumberFormatException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path pidFile() {
        return clusterDir.resolve(name() + ".pid");
    }

    private Path output() {
        return dir().resolve("logs/launcher.log");
    }
}

package dev.weft.server.local;

import static java.util.stream.Collectors.joining;

import com.sun.management.OperatingSystemMXBean;
import dev.weft.cluster.rpc.Address;
import dev.weft.server.cli.CommandException;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** What this machine has to share out among local nodes. */
final class HostResources {
    private static final long NODE_BYTES_MIN = 1536L << 20;
    private static final long NODE_BYTES_MAX = 4608L << 20;

    private HostResources() {}

    static long memoryShare(int nodes) {
        long total =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.clamp(total * 3 / 4 / nodes, NODE_BYTES_MIN, NODE_BYTES_MAX);
    }

    static int coreShare(int nodes) {
        return Math.max(1, Runtime.getRuntime().availableProcessors() / nodes);
    }

    static void checkCanPin(int nodes, int coresPerNode) throws IOException {
        if (!has("taskset")) {
            throw new CommandException("--cores-per-node needs the program taskset, from util-linux");
        }
        List<Integer> cores = allowedCores();
        if (cores.size() < nodes * coresPerNode) {
            throw new CommandException("%d nodes with %d cores each need %d cores, but only %d may be used"
                    .formatted(nodes, coresPerNode, nodes * coresPerNode, cores.size()));
        }
    }

    /** The words to put before a command to confine node {@code index} to its own cores. */
    static List<String> pin(int index, int coresPerNode) throws IOException {
        List<Integer> own = allowedCores().subList(index * coresPerNode, (index + 1) * coresPerNode);
        return List.of("taskset", "-c", own.stream().map(String::valueOf).collect(joining(",")));
    }

    /** The words to put before a command to keep the terminal's signals from it. */
    static List<String> detach() {
        return List.of(has("setsid") ? "setsid" : "nohup");
    }

    /** A port that a node at {@code port} would need and that something else has taken, if there is one. */
    static OptionalInt takenPort(int port) {
        var node = new Address("127.0.0.1", port);
        return IntStream.of(port, node.rpcPort(), node.raftPort(), node.blockPort(), node.sparePort())
                .filter(each -> !isFree(each))
                .findFirst();
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static List<Integer> allowedCores() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .flatMap(line -> Arrays.stream(line.split("\\s+")[1].split(",")))
                .map(range -> Arrays.stream(range.split("-"))
                        .mapToInt(Integer::parseInt)
                        .toArray())
                .flatMap(ends ->
                        IntStream.rangeClosed(ends[0], ends[ends.length - 1]).boxed())
                .toList();
    }

    private static boolean has(String program) {
        return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
    }
}

package dev.weft.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;

/** One process of a {@link LocalCluster} and its folder, and what can befall them. */
public final class LocalNode {
    private final LocalCluster cluster;
    private final int index;

    LocalNode(LocalCluster cluster, int index) {
        this.cluster = cluster;
        this.index = index;
    }

    public int index() {
        return index;
    }

    public int port() {
        return cluster.port() + index;
    }

    public Path dir() {
        return cluster.dir().resolve("node-" + index);
    }

    /** The process that was last started, alive or not; -1 if there is none. */
    public long pid() {
        String pid =
                readIfThere(cluster.dir().resolve("node-" + index + ".pid")).strip();
        return pid.isEmpty() ? -1 : Long.parseLong(pid);
    }

    /**
     * Whether the node runs. This looks at the command line, because the id of a dead process may have been given to
     * another.
     */
    public boolean isRunning() {
        long pid = pid();
        return pid > 0
                && ProcessHandle.of(pid)
                        .flatMap(process -> process.info().commandLine())
                        .filter(line -> line.contains(dir().toString()))
                        .isPresent();
    }

    public boolean isPaused() {
        return status(pid()).contains("State:\tT");
    }

    /** Kills the node as {@code kill -9} does, and returns when its ports and files are free. */
    public void kill() {
        if (isRunning()) {
            ProcessHandle.of(pid()).ifPresent(ProcessHandle::destroyForcibly);
        }
        awaitExit();
    }

    /** Stops the node as {@code kill -TERM} does. */
    public void stop() {
        signal("TERM");
        awaitExit();
    }

    public void pause() {
        signal("STOP");
    }

    public void resume() {
        signal("CONT");
    }

    /** Starts the process if it is down, without waiting for it to serve: see {@link LocalCluster#awaitHealthy}. */
    public void start() {
        start(Map.of());
    }

    /** Starts it with further variables in its environment. */
    public void start(Map<String, String> variables) {
        cluster.localStart(variables, "--only", String.valueOf(index), "--no-wait");
    }

    /** Kills the process if it is up, starts it, and waits for the cluster to be healthy. */
    public void restart() {
        kill();
        start();
        cluster.awaitHealthy();
    }

    /** Kills the node and empties its disk. */
    public void wipe() {
        kill();
        Command.run("rm", "-rf", dir().toString()).orThrow();
    }

    /** Copies the disk, for {@link #restore}. A running node is paused meanwhile, so the copy is of one instant. */
    public Path save() {
        Path copy = cluster.dir().resolve("saved-" + index + "-" + System.nanoTime());
        boolean mustPause = isRunning() && !isPaused();
        if (mustPause) {
            pause();
        }
        try {
            Command.run("cp", "-a", dir().toString(), copy.toString()).orThrow();
        } finally {
            if (mustPause) {
                resume();
            }
        }
        return copy;
    }

    /** Kills the node and puts an old disk in. */
    public void restore(Path saved) {
        wipe();
        Command.run("cp", "-a", saved.toString(), dir().toString()).orThrow();
    }

    public String log() {
        return readIfThere(dir().resolve("logs/node.log"));
    }

    public long residentBytes() {
        return memoryBytes("VmRSS:");
    }

    /** The part of that which the system cannot take back, as it can the pages of a file. */
    public long anonymousBytes() {
        return memoryBytes("RssAnon:");
    }

    /** The most that has been resident since the process started. */
    public long peakResidentBytes() {
        return memoryBytes("VmHWM:");
    }

    public long threads() {
        return entriesOfProcess("task");
    }

    /** The stacks of its platform threads, with an empty line between them. */
    public String threadDump() {
        return jcmd("Thread.print");
    }

    public String jcmd(String command) {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        return Command.run(jcmd, String.valueOf(pid()), command).orThrow().out();
    }

    /** How many files and sockets the process has open. */
    public long openFiles() {
        return entriesOfProcess("fd");
    }

    /** The processor time of the living threads whose names begin with the prefix. */
    public double cpuSecondsOfThreads(String prefix) {
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid() + "/task"))) {
            return threads.filter(thread -> readIfThere(thread.resolve("comm")).startsWith(prefix))
                    .map(thread -> readIfThere(thread.resolve("schedstat")))
                    .filter(figures -> !figures.isEmpty())
                    .mapToDouble(figures -> Long.parseLong(figures.split(" ")[0]) / 1e9)
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long entriesOfProcess(String folder) {
        try (Stream<Path> entries = Files.list(Path.of("/proc/" + pid(), folder))) {
            return entries.count();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long memoryBytes(String field) {
        return status(pid())
                .lines()
                .filter(line -> line.startsWith(field))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024)
                .sum();
    }

    private void signal(String name) {
        if (!isRunning()) {
            throw new IllegalStateException(this + " is not running");
        }
        Command.run("bash", "-c", "kill -" + name + " " + pid()).orThrow();
    }

    /**
     * Waits until the process is gone. A dying one loses its command line first, and its sockets only with its last
     * thread.
     */
    private void awaitExit() {
        long pid = pid();
        Await.until(this + " has exited", () -> {
            String commandLine = readIfThere(Path.of("/proc/" + pid + "/cmdline"));
            if (!commandLine.isEmpty()) {
                // If it is not this node's, the id has gone to another process.
                return !commandLine.contains(dir().toString());
            }
            String status = status(pid);
            return !status.contains("Name:\tjava") || status.contains("Threads:\t1\n");
        });
    }

    private static String status(long pid) {
        return readIfThere(Path.of("/proc/" + pid + "/status"));
    }

    private static String readIfThere(Path file) {
        try {
            return new String(Files.readAllBytes(file));
        } catch (IOException e) {
            if (Files.exists(file)) {
                throw new UncheckedIOException(e);
            }
            return "";
        }
    }

    @Override
    public String toString() {
        return "node-" + index;
    }
}

package dev.weft.faults.rig;

import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One {@code weft node} process and its disk. */
public final class Node {
    private static final String SYNCS = "fsync,fdatasync";

    private final int index;
    private final int processors;
    private final boolean keepsHistory;
    private final Optional<String> rack;
    private final Disk disk;
    private final Path logs;
    private final WallClock clock;
    private final Map<String, String> environment;
    private final List<String> command = new ArrayList<>();
    private volatile Process process;

    Node(int index, Path dir, List<String> options, Blueprint blueprint, boolean settableClock) {
        this.index = index;
        processors = blueprint.threads() + 2;
        keepsHistory = blueprint.keepsHistory();
        rack = blueprint.racks() == 0 ? Optional.empty() : Optional.of("rack-" + index % blueprint.racks());
        logs = dir.resolve("logs").resolve(name());
        disk = new Disk(dir.resolve(name()), logs);
        clock = new WallClock(dir.resolve(name() + ".clock"));
        if (settableClock) {
            clock.checkWorks();
        }
        environment = settableClock ? clock.environment() : Map.of();
        if (Sandbox.isInside()) {
            // Not "ip netns exec": its mount namespace would keep every disk mounted through a power loss.
            command.addAll(List.of("nsenter", "--net=/run/netns/" + name()));
        }
        command.addAll(
                List.of(Distribution.launcher().toString(), "node", "--dir=" + disk.data(), "--machine=" + name()));
        rack.ifPresent(name -> command.add("--rack=" + name));
        command.addAll(options);
    }

    static String name(int index) {
        return "node-" + index;
    }

    public String name() {
        return name(index);
    }

    public int index() {
        return index;
    }

    public Optional<String> rack() {
        return rack;
    }

    public Disk disk() {
        return disk;
    }

    public WallClock clock() {
        return clock;
    }

    public boolean isRunning() {
        return process != null && process.isAlive();
    }

    public synchronized void start() {
        if (isRunning()) {
            return;
        }
        try {
            var builder = new ProcessBuilder(command);
            builder.environment().putAll(environment);
            if (!keepsHistory) {
                // A kept file can still be read, and so would hide that it was collected too soon.
                builder.environment().putIfAbsent("WEFT_RETENTION", "0s");
            }
            // Otherwise each of the JVMs would size its thread pools for the whole machine.
            builder.environment()
                    .merge(
                            "WEFT_JAVA_OPTS",
                            "-XX:ActiveProcessorCount=" + processors,
                            (theirs, ours) -> ours + " " + theirs);
            process = builder.redirectErrorStream(true)
                    .redirectOutput(Redirect.appendTo(logs.resolve("output.log").toFile()))
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** {@code kill -9} of all at the same moment. Returns when they are gone. */
    public static void kill(List<Node> nodes) {
        List<Process> dying =
                nodes.stream().filter(Node::isRunning).map(node -> node.process).toList();
        dying.forEach(Process::destroyForcibly);
        dying.forEach(process -> process.onExit().join());
    }

    public static void pause(List<Node> nodes) {
        signal("STOP", nodes);
    }

    public static void resume(List<Node> nodes) {
        signal("CONT", nodes);
    }

    private static void signal(String signal, List<Node> nodes) {
        List<String> ids = nodes.stream()
                .filter(Node::isRunning)
                .map(node -> String.valueOf(node.process.pid()))
                .toList();
        Command.run("bash", "-c", "kill -" + signal + " " + String.join(" ", ids));
    }

    /** Makes every write to a file fail, by a limit on the size of files, and returns what lifts that. */
    public Runnable failWrites() {
        String id = String.valueOf(process.pid());
        Command.run("prlimit", "--pid", id, "--fsize=0:").orThrow();
        return () -> Command.run("prlimit", "--pid", id, "--fsize=unlimited:");
    }

    public Runnable failSyncs() {
        return tamperWith(SYNCS, "error=EIO");
    }

    public Runnable delaySyncs(Duration delay) {
        return tamperWith(SYNCS, "delay_enter=" + delay.toMillis() + "ms");
    }

    public Runnable delayReads(Duration delay) {
        return tamperWith("pread64", "delay_enter=" + delay.toMillis() + "ms");
    }

    /** Returns what ends the tampering, and which throws if strace was not at work until then. */
    private Runnable tamperWith(String calls, String how) {
        try {
            Process tracer = new ProcessBuilder(
                            "strace",
                            "-f",
                            "-qq",
                            "-p",
                            String.valueOf(process.pid()),
                            "--trace=" + calls,
                            "--inject=" + calls + ":" + how)
                    .redirectErrorStream(true)
                    .redirectOutput(Redirect.DISCARD)
                    .start();
            return () -> {
                if (!tracer.isAlive()) {
                    throw new IllegalStateException("strace did not stay attached to " + name());
                }
                tracer.destroy();
                tracer.onExit().join();
            };
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Copies the disk as it is at one instant. */
    public void backUp() {
        pause(List.of(this));
        try {
            disk.backUp();
        } finally {
            resume(List.of(this));
        }
    }

    /** Leaves evidence of a hang beside the logs. */
    public void dumpThreads(long time) {
        Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
        Command.run(
                "timeout",
                "20",
                jcmd.toString(),
                String.valueOf(process.pid()),
                "Thread.dump_to_file",
                logs.resolve("threads-" + time + ".txt").toString());
    }
}

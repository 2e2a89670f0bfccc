package dev.weft.bench;

import dev.weft.harness.Command;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import picocli.CommandLine;

/** The yardstick: what numpy's OpenBLAS does with all cores busy. */
@CommandLine.Command(name = "peak", description = "Prints this machine's native BLAS rate, in GFLOP/s over all cores.")
final class Peak implements Runnable {
    @Override
    public void run() {
        System.out.printf(Locale.ROOT, "%.1f%n", gigaflops(allowedCores()));
    }

    static double gigaflops(List<Integer> cores) {
        String script = Resources.text("peak.py");
        List<CompletableFuture<Command>> probes = cores.stream()
                .map(core -> CompletableFuture.supplyAsync(
                        () -> Command.run("taskset", "-c", core.toString(), "python3", "-c", script),
                        Thread::startVirtualThread))
                .toList();
        return probes.stream()
                .mapToDouble(
                        probe -> Double.parseDouble(probe.join().orThrow().out().strip()))
                .sum();
    }

    /** The cores that this process may use, in the order in which {@code weft local start} gives them to its nodes. */
    static List<Integer> allowedCores() {
        try {
            String list = Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .filter(line -> line.startsWith("Cpus_allowed_list:"))
                    .findFirst()
                    .orElseThrow()
                    .split("\\s+")[1];
            return List.of(list.split(",")).stream()
                    .map(range -> List.of(range.split("-")))
                    .flatMap(ends -> IntStream.rangeClosed(
                                    Integer.parseInt(ends.getFirst()), Integer.parseInt(ends.getLast()))
                            .boxed())
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Names the kernel for OpenBLAS to use. One that is older than the processor would otherwise fall back on its
     * slowest.
     */
    static String kernel() {
        try {
            return Files.readString(Path.of("/proc/cpuinfo")).contains("avx512f") ? "SkylakeX" : "Haswell";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

package dev.weft.bench;

import dev.weft.bench.kernels.IntegerPeak;
import dev.weft.bench.workload.Resources;
import dev.weft.harness.Command;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine;

/** The yardsticks: what numpy's OpenBLAS does in float32, and oneDNN with bytes, with all cores busy. */
@CommandLine.Command(name = "peak", description = "Prints this machine's native BLAS rate, in GFLOP/s over all cores.")
final class Peak implements Runnable {
    @CommandLine.Option(names = "--int8", description = "Print oneDNN's rate with 8-bit integers instead.")
    boolean integers;

    @Override
    public void run() {
        System.out.printf(Locale.ROOT, "%.1f%n", integers ? integerGigaops(allowedCores()) : gigaflops(allowedCores()));
    }

    static double gigaflops(List<Integer> cores) {
        return sumOver(cores, List.of("python3", "-c", Resources.text("peak.py")));
    }

    static double integerGigaops(List<Integer> cores) {
        return sumOver(cores, IntegerPeak.command());
    }

    private static double sumOver(List<Integer> cores, List<String> command) {
        List<CompletableFuture<Command>> probes = cores.stream()
                .map(core -> Stream.concat(Stream.of("taskset", "-c", core.toString()), command.stream())
                        .toArray(String[]::new))
                .map(words -> CompletableFuture.supplyAsync(() -> Command.run(words), Thread::startVirtualThread))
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
        return processor().contains("avx512f") ? "SkylakeX" : "Haswell";
    }

    /** What Linux says of the processor, with its flags. */
    static String processor() {
        try {
            return Files.readString(Path.of("/proc/cpuinfo"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

package dev.weft.bench.kernels;

import dev.weft.harness.Command;
import dev.weft.tensor.calibration.KernelCalibration;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.DoubleStream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * {@code weft bench jit}. C2 does not compile a kernel alike in every JVM, and one slow node sets a job's pace. Timing
 * one JVM, or taking the median of several, hides that.
 */
@CommandLine.Command(
        name = "jit",
        description = "Times the product in many fresh JVMs, and fails if it is far slower in one of them.")
public final class CompilationSpread implements Callable<Integer> {
    /**
     * A JVM counts as slow below this share of the best. A bad compilation has cost a half or more, whereas a busy
     * sibling of the core costs less.
     */
    private static final double SLOW = 0.55;
    /**
     * How often each JVM is timed. The best reading counts, since other work on the machine passes and bad code stays.
     */
    private static final int READINGS = 20;

    private static final List<String> NODE_FLAGS = List.of(
            "--add-modules=jdk.incubator.vector", "--enable-native-access=ALL-UNNAMED", "-XX:+UseCompactObjectHeaders");

    @Option(names = "--jvms", description = "How many, one after another. Default: ${DEFAULT-VALUE}.")
    private int jvms = 100;

    @Option(names = "--flag", paramLabel = "FLAG", description = "A further flag for them, such as -XX:UseAVX=2.")
    private List<String> flags = List.of();

    @Override
    public Integer call() {
        double[] rates = new double[Math.max(1, jvms)];
        for (int jvm = 0; jvm < rates.length; jvm++) {
            rates[jvm] = inFreshJvm();
            System.out.printf("JVM %d: %.0f GFLOP/s%n", jvm + 1, rates[jvm]);
        }
        Arrays.sort(rates);
        double median = rates[rates.length / 2];
        long slow = Arrays.stream(rates).filter(rate -> rate < SLOW * median).count();
        System.out.printf(
                "slowest %.0f, median %.0f, fastest %.0f GFLOP/s; %d of %d below %.0f%% of the median%n",
                rates[0], median, rates[rates.length - 1], slow, rates.length, 100 * SLOW);
        return slow == 0 ? 0 : 1;
    }

    private double inFreshJvm() {
        String[] command = freshJvm(CompilationSpread.class, flags).toArray(String[]::new);
        return Double.parseDouble(Command.run(command).orThrow().out().strip());
    }

    static List<String> freshJvm(Class<?> main, List<String> flags) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(NODE_FLAGS);
        command.addAll(flags);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
        return command;
    }

    public static void main(String[] arguments) {
        System.out.println(DoubleStream.generate(KernelCalibration::measureFlops)
                        .limit(READINGS)
                        .max()
                        .orElseThrow()
                / 1e9);
    }
}

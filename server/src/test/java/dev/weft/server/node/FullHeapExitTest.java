package dev.weft.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.LinkedList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FullHeapExitTest {
    /** Swallows the error, as a thread pool would. */
    static final class Glutton {
        private static final List<byte[]> KEPT = new LinkedList<>();

        static void main(String[] arguments) throws InterruptedException {
            FullHeapExit.endsTheProcess();
            int bytes = Integer.parseInt(arguments[0]);
            for (int failures = 0; failures < 30; ) {
                try {
                    KEPT.add(new byte[bytes]);
                } catch (OutOfMemoryError _) {
                    failures++;
                    // Lets the watchers look.
                    Thread.sleep(30);
                }
            }
            Runtime.getRuntime().halt(0);
        }
    }

    /** Keeps the heap nearly full, and collects again and again, as the guard of the heap does. */
    static final class Hoarder {
        private static final List<byte[]> KEPT = new CopyOnWriteArrayList<>();

        static void main(String[] arguments) throws InterruptedException {
            FullHeapExit.endsTheProcess();
            FullHeapExit.firstTry(arguments[0].equals("lets go") ? KEPT::clear : () -> {});
            Runtime runtime = Runtime.getRuntime();
            while (runtime.totalMemory() - runtime.freeMemory() < runtime.maxMemory() * 0.92) {
                KEPT.add(new byte[1 << 20]);
                System.gc();
            }
            while (!KEPT.isEmpty()) {
                System.gc();
                Thread.sleep(30);
            }
            runtime.halt(0);
        }
    }

    @ParameterizedTest
    @CsvSource({"lets go, 0", "holds on, 3"})
    void aHeapThatStaysNearlyFullEndsTheProcessOnlyIfNothingCanBeFreed(String behaviour, int status) throws Exception {
        assertThat(statusOf(Hoarder.class, "Serial", behaviour)).isEqualTo(status);
    }

    @ParameterizedTest
    @CsvSource({"Serial, 1000, 3", "G1, 1000, 3", "Serial, 1000000000, 0", "G1, 1000000000, 0"})
    void aFullHeapEndsTheProcessButOneHugeArrayDoesNot(String collector, String bytes, int status) throws Exception {
        assertThat(statusOf(Glutton.class, collector, bytes)).isEqualTo(status);
    }

    private static int statusOf(Class<?> program, String collector, String argument) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "-XX:+Use" + collector + "GC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        program.getName(),
                        argument)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
            return process.exitValue();
        } finally {
            process.destroyForcibly();
        }
    }
}

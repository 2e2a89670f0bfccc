package dev.weft.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Heap;
import dev.weft.cluster.base.Indivisible;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FullHeapExitTest {
    /** Swallows the error, as a thread pool would. */
    static final class Glutton {
        private static final List<byte[]> KEPT = new LinkedList<>();

        static void main(String[] arguments) throws InterruptedException {
            FullHeapExit.endsTheProcess(2);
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
            FullHeapExit.endsTheProcess(2);
            Runtime runtime = Runtime.getRuntime();
            while (runtime.totalMemory() - runtime.freeMemory() < runtime.maxMemory() * 0.92) {
                KEPT.add(new byte[1 << 20]);
                System.gc();
            }
            // A relief that came during the filling would be undone by the rest of it.
            FullHeapExit.firstTry(arguments[0].equals("lets go") ? KEPT::clear : () -> {});
            while (!KEPT.isEmpty()) {
                System.gc();
                Thread.sleep(30);
            }
            runtime.halt(0);
        }
    }

    /** Fills the heap, and then goes on asking for a minute, as the threads of a node would. */
    static final class Swamped {
        private static final List<byte[]> KEPT = new ArrayList<>(1000);

        static void main(String[] arguments) {
            FullHeapExit.endsTheProcess(2);
            int bytes = Integer.parseInt(arguments[0]);
            Runtime runtime = Runtime.getRuntime();
            for (long start = System.nanoTime(); System.nanoTime() - start < 60e9; ) {
                try {
                    KEPT.add(new byte[bytes]);
                } catch (OutOfMemoryError _) {
                    // Nobody hears of it.
                }
            }
            runtime.halt(0);
        }
    }

    /** Takes arrays until the heap counts as full, as a query does under its guard. An error ends it with another status. */
    static final class Heedful {
        private static final List<byte[]> KEPT = new ArrayList<>(1000);

        static void main(String[] arguments) {
            Heap.takeSpareRegions(2);
            while (!Heap.isFull()) {
                KEPT.add(new byte[Integer.parseInt(arguments[0])]);
            }
            Runtime.getRuntime().halt(0);
        }
    }

    /** Takes one more array for each thread of queries once the heap counts as full, as if all were past their check by then. */
    static final class Belated {
        private static final List<byte[]> KEPT = new ArrayList<>(1000);

        static void main(String[] arguments) {
            int cores = Integer.parseInt(arguments[0]);
            Heap.takeSpareRegions(cores);
            int bytes = 2_900_000;
            while (!Heap.isFull()) {
                KEPT.add(new byte[bytes]);
            }
            for (int array = 0; array < Heap.queryThreads(cores); array++) {
                KEPT.add(new byte[bytes]);
            }
            Runtime.getRuntime().halt(0);
        }
    }

    /** Asks for a thread whose stack no system can give. */
    static final class Threadless {
        static void main(String[] arguments) {
            FullHeapExit.endsTheProcess(2);
            Thread.ofPlatform().stackSize(1L << 60).start(() -> {});
        }
    }

    /** Asks for one huge array on a statement's thread, and swallows the error as the engine would. */
    static final class Statement {
        static void main(String[] arguments) {
            FullHeapExit.endsTheProcess(2);
            Thread.currentThread().setName("query-execution-1");
            Indivisible.Change<RuntimeException> allocation = () -> System.out.println(new byte[1 << 30].length);
            try {
                if (arguments[0].equals("in an indivisible change")) {
                    Indivisible.make(allocation);
                } else {
                    allocation.make();
                }
            } catch (OutOfMemoryError _) {
                Runtime.getRuntime().halt(0);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"in an indivisible change, 3", "elsewhere, 0"})
    void anErrorThatIsCaughtEndsTheProcessOnlyIfItLeftAChangeHalfDone(String where, int status) throws Exception {
        assertThat(statusOf(Statement.class, "Serial", where)).isEqualTo(status);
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

    /** The serial collector does not enlarge its space for new objects while that is in use. */
    @Test
    void soDoesAHeapThatIsFullBeforeItHasGrownToItsLimit() throws Exception {
        assertThat(run(Glutton.class, "Serial", "1000", "32m").status()).isEqualTo(3);
    }

    /** Two such arrays fit in a region of 8 MB, and leave a third of it unused. */
    @Test
    void soDoesAHeapThatHasFreeBytesButNoFreeRegion() throws Exception {
        assertThat(run(Swamped.class, "G1", "2900000", "128m").status()).isEqualTo(3);
    }

    @Test
    void suchAHeapCountsAsFullBeforeAnAllocationFails() throws Exception {
        assertThat(run(Heedful.class, "G1", "2900000", "128m").status()).isZero();
    }

    @Test
    void itThenStillHasRoomForWhatOtherThreadsHaveBegun() throws Exception {
        assertThat(run(Belated.class, "G1", "2", "512m").status()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"512m", "1g", "2g"})
    void soItHasOnANodeOfManyThreads(String heap) throws Exception {
        assertThat(run(Belated.class, "G1", "32", heap).status())
                .as("the status beside many threads")
                .isZero();
    }

    @Test
    void aProcessThatCannotMakeAThreadDoesNotBlameItsHeap() throws Exception {
        Ending ending = run(Threadless.class, "Serial", "", "128m");

        assertThat(ending.status()).isEqualTo(3);
        assertThat(ending.lastWords()).contains("cannot start another thread").doesNotContain("heap is full");
    }

    private record Ending(int status, String lastWords) {}

    private static int statusOf(Class<?> program, String collector, String argument) throws Exception {
        return run(program, collector, argument, "128m").status();
    }

    private static Ending run(Class<?> program, String collector, String argument, String firstHeap) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xms" + firstHeap,
                        "-Xmx" + (program == Belated.class ? firstHeap : "128m"),
                        "-XX:G1HeapRegionSize="
                                + (Set.of(Swamped.class, Heedful.class, Belated.class)
                                                .contains(program)
                                        ? "8m"
                                        : "1m"),
                        "-XX:+Use" + collector + "GC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        program.getName(),
                        argument)
                .start();
        try {
            assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
            return new Ending(
                    process.exitValue(), new String(process.getErrorStream().readAllBytes(), UTF_8));
        } finally {
            process.destroyForcibly();
        }
    }
}

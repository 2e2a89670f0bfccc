package dev.weft.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SteadyHeapTest {
    /** Lets some 400 MB grow old and die, 20 MB at a time, and prints by how many megabytes the heap has grown. */
    static final class Litterer {
        private static final byte[][] LATEST = new byte[200][];

        static void main(String[] arguments) {
            long before = Runtime.getRuntime().totalMemory();
            for (int i = 0; i < 15_000; i++) {
                LATEST[i % LATEST.length] = new byte[100_000];
                if (i % 100 == 0) {
                    SteadyHeap.look(Duration.parse(arguments[0]), Duration.parse(arguments[1]));
                }
            }
            System.out.print((Runtime.getRuntime().totalMemory() - before) >> 20);
        }
    }

    /** Keeps some megabytes through a collection, adds some more, and prints how many collections a look then makes. */
    static final class Keeper {
        private static final List<byte[]> KEPT = new ArrayList<>();

        static void main(String[] arguments) {
            KEPT.add(new byte[Integer.parseInt(arguments[0]) << 20]);
            System.gc();
            KEPT.add(new byte[Integer.parseInt(arguments[1]) << 20]);
            long before = fullCollections();
            SteadyHeap.look(Duration.ZERO, Duration.ZERO);
            System.out.print(fullCollections() - before);
        }

        private static long fullCollections() {
            return ManagementFactory.getGarbageCollectorMXBeans().stream()
                    .filter(collector -> collector.getName().equals("MarkSweepCompact"))
                    .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                    .sum();
        }
    }

    @Test
    void oldGarbageDoesNotEnlargeTheHeap() throws Exception {
        assertThat(printedBy(Litterer.class, "PT0S", "PT0S")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"PT1H, PT0S", "PT0S, PT1H"})
    void aHeapThatIsYoungOrFillsQuicklyMayGrow(String warming, String betweenCollections) throws Exception {
        assertThat(printedBy(Litterer.class, warming, betweenCollections)).isGreaterThan(100);
    }

    /** The space for old objects starts with 170 MB, and arrays of these sizes go straight there. */
    @ParameterizedTest
    @CsvSource({"10, 130, 1", "1, 90, 0", "130, 90, 0", "210, 350, 0"})
    void aPauseIsMadeOnlyInAFullSpaceWhereItMayFreeHalfAndIsShort(String kept, String added, long collections)
            throws Exception {
        assertThat(printedBy(Keeper.class, kept, added)).isEqualTo(collections);
    }

    private static long printedBy(Class<?> program, String... arguments) throws Exception {
        Stream<String> java = Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms256m",
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "-XX:MaxHeapFreeRatio=100",
                "-XX:MaxTenuringThreshold=0",
                "-XX:PretenureSizeThreshold=1m",
                "-cp",
                System.getProperty("java.class.path"),
                program.getName());
        Process process =
                new ProcessBuilder(Stream.concat(java, Stream.of(arguments)).toList()).start();
        String printed = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).isZero();
        return Long.parseLong(printed);
    }
}

package dev.weft.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class GarbageReturnTest {
    /** Lets 300 MB grow old and die. Prints the megabytes of heap that are then taken, and the collections of an idle look. */
    static final class Litterer {
        private static final List<byte[]> KEPT = new ArrayList<>();

        static void main() {
            var garbage = new GarbageReturn();
            garbage.look();
            for (int i = 0; i < 3000; i++) {
                KEPT.add(new byte[100_000]);
            }
            KEPT.clear();
            garbage.look();
            long before = collections();
            garbage.look();
            System.out.print((Runtime.getRuntime().totalMemory() >> 20) + " " + (collections() - before));
        }
    }

    /** Keeps 250 MB, and then 100 MB more. Prints the collections of the look that follows each. */
    static final class Keeper {
        private static final List<byte[]> KEPT = new ArrayList<>();

        static void main() {
            var garbage = new GarbageReturn();
            garbage.look();
            for (int megabytes : List.of(250, 100)) {
                KEPT.add(new byte[megabytes << 20]);
                System.gc();
                long before = collections();
                garbage.look();
                System.out.print(collections() - before + " ");
            }
        }
    }

    private static long collections() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum();
    }

    @Test
    void oldGarbageGoesBackToTheSystemAndAnIdleHeapIsLeftAlone() throws Exception {
        String[] printed = printedBy(Litterer.class);

        assertThat(Long.parseLong(printed[0])).as("megabytes taken").isLessThanOrEqualTo(128);
        assertThat(printed[1]).as("collections while idle").isEqualTo("0");
    }

    @Test
    void aHeapThatWasFoundToHoldMuchIsNotPausedAgain() throws Exception {
        assertThat(printedBy(Keeper.class)).containsExactly("1", "0");
    }

    private static String[] printedBy(Class<?> program) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xms128m",
                        "-Xmx1g",
                        "-XX:+UseSerialGC",
                        "-XX:-ShrinkHeapInSteps",
                        "-cp",
                        System.getProperty("java.class.path"),
                        program.getName())
                .start();
        String[] printed = new String(process.getInputStream().readAllBytes(), UTF_8).split(" ");

        assertThat(process.waitFor()).isZero();
        return printed;
    }
}

package dev.weft.tensor.onednn;

import static dev.weft.tensor.onednn.OneDnn.PANEL;
import static dev.weft.tensor.onednn.OneDnn.SIDE;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.tensor.FreshJvm;
import dev.weft.tensor.product.SegmentSums;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
final class OneDnnTest {
    @Test
    void everyShapeIsExactOnSeveralThreadsAtOnce() {
        OneDnn library = OneDnn.open();
        List<CompletableFuture<Void>> runs = new ArrayList<>();
        for (Thread.Builder kind : List.of(Thread.ofPlatform(), Thread.ofPlatform(), Thread.ofVirtual())) {
            Random random = new Random(runs.size());
            runs.add(CompletableFuture.runAsync(() -> checkEveryShape(library, random), kind::start));
        }
        runs.forEach(CompletableFuture::join);
    }

    private static void checkEveryShape(OneDnn library, Random random) {
        for (int depth = PANEL; depth <= SIDE; depth += PANEL) {
            for (int cols = PANEL; cols <= SIDE; cols += PANEL) {
                for (int rows : new int[] {1, 80, 96, 168}) {
                    check(library, rows, depth, cols, random);
                }
            }
        }
    }

    private static void check(OneDnn library, int rows, int depth, int cols, Random random) {
        int paddedRows = Math.ceilDiv(rows, 8) * 8;
        byte[] a = new byte[paddedRows * depth];
        byte[] b = new byte[depth * cols];
        random.nextBytes(a);
        random.nextBytes(b);
        for (int i = 0; i < a.length; i++) {
            a[i] &= Byte.MAX_VALUE;
        }
        try (Arena arena = Arena.ofConfined()) {
            long right = arena.allocateFrom(JAVA_BYTE, b).address();
            MemorySegment sums = arena.allocate(JAVA_INT, (paddedRows + 1L) * cols);
            library.prepare(right, depth, cols);
            library.multiply(arena.allocateFrom(JAVA_BYTE, a).address(), right, rows, depth, cols, sums.address());
            for (int sample = 0; sample < Math.max(rows, cols); sample++) {
                int row = sample % rows;
                int col = sample % cols;
                int sum = 0;
                for (int term = 0; term < depth; term++) {
                    sum += a[row * depth + term]
                            * b[col / PANEL * PANEL * depth + (term / 4 * PANEL + col % PANEL) * 4 + term % 4];
                }
                assertThat(sums.getAtIndex(JAVA_INT, (long) row * cols + col)).isEqualTo(sum);
            }
            assertThat(sums.asSlice(4L * paddedRows * cols).toArray(JAVA_INT)).containsOnly(0);
        }
    }

    @Test
    void itScalesSumsWhereItHasVnni() {
        OneDnn library = OneDnn.open();
        assertThat(library.scaledSums().isPresent() || !library.instructions().startsWith("avx512_core_vnni"))
                .isTrue();
    }

    @Test
    void itKeepsCodeForOnlyAFewStrides() {
        OneDnn.open().scaledSums().ifPresent(scaled -> {
            for (int round = 0; round < 2; round++) {
                for (int count = 0; count <= ScaledSums.STRIDES_MAX; count++) {
                    assertThat(scaled.addsTo(ScaledSums.STRIDE_MIN + 16 * count))
                            .isEqualTo(count < ScaledSums.STRIDES_MAX);
                }
            }
        });
    }

    @Test
    void theProofNoticesSaturation() throws IOException {
        assertThat(FreshJvm.run(List.of("ONEDNN_MAX_CPU_ISA=AVX2"), WithEightBits.class))
                .contains("seven bits are exact", "gave a wrong sum");
    }

    @Test
    void theEnvironmentCannotMakeItStartOrPinThreads() throws IOException {
        assertThat(FreshJvm.run(
                        List.of(
                                "OMP_NUM_THREADS=64",
                                "OMP_PROC_BIND=true",
                                "-XX:+UseSerialGC",
                                "-XX:TieredStopAtLevel=1"),
                        Threads.class))
                .contains("few threads: true, same cores: true");
    }

    @Test
    void aLibraryThatIsMissingOrCutShortLeavesTheWorkToJava(@TempDir Path dir) throws IOException {
        Path copy = dir.resolve("classes/dev/weft/tensor/onednn/OneDnn.class");
        Files.createDirectories(copy.getParent());
        try (var original = OneDnn.class.getResourceAsStream("OneDnn.class")) {
            Files.copy(original, copy);
        }
        String path = dir.resolve("classes") + File.pathSeparator + System.getProperty("java.class.path");
        assertThat(FreshJvm.run(List.of("--class-path=" + path), Source.class)).contains("is missing", "source: java");

        try (var whole = Files.newInputStream(Path.of("target/onednn/libdnnl.so.3"))) {
            Files.write(
                    Files.createDirectory(dir.resolve("onednn")).resolve("libdnnl.so.3"), whole.readNBytes(1 << 20));
        }
        assertThat(FreshJvm.run(List.of("--class-path=" + path), Source.class)).contains("is damaged", "source: java");
    }

    @Test
    void aSettingTurnsItOff() throws IOException {
        assertThat(SegmentSums.source()).startsWith("onednn avx");
        assertThat(FreshJvm.run(List.of("-Dweft.onednn=false"), Source.class)).contains("source: java");
    }

    static final class Source {
        void main() {
            System.out.println("source: " + SegmentSums.source());
        }
    }

    static final class WithEightBits {
        void main() {
            OneDnn library = OneDnn.open();
            System.out.println("seven bits are exact");
            Proof.require(library, 255);
        }
    }

    static final class Threads {
        void main() throws IOException {
            String cores = status("Cpus_allowed_list");
            OneDnn library = OneDnn.open();
            boolean sameCores = status("Cpus_allowed_list").equals(cores);
            // OpenMP's threads last as long as the one that started them, and a pool's does not end at once.
            CompletableFuture.runAsync(() -> check(library, 168, SIDE, SIDE, new Random(1)))
                    .join();
            System.out.printf("few threads: %b, same cores: %b%n", Integer.parseInt(status("Threads")) < 48, sameCores);
        }

        private static String status(String name) throws IOException {
            return Files.readAllLines(Path.of("/proc/thread-self/status")).stream()
                    .filter(line -> line.startsWith(name + ":"))
                    .findFirst()
                    .orElseThrow()
                    .substring(name.length() + 1)
                    .strip();
        }
    }
}

package dev.weft.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The bugs in {@code planted/} are patches, which stop applying when the code around them changes. This test notices
 * that at once. Only {@code planted/run} shows that they compile and that the checker catches them.
 */
final class PlantedBugsTest {
    private static final Path ROOT = Path.of("../..");

    static List<Path> patches() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("planted"))) {
            return files.filter(file -> file.toString().endsWith(".patch"))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("patches")
    void stillApplies(Path patch) throws Exception {
        Process process = new ProcessBuilder("patch", "--dry-run", "--force", "-p1", "--fuzz=0")
                .directory(ROOT.toFile())
                .redirectInput(patch.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as("%s:%n%s", patch, output).isZero();
    }
}

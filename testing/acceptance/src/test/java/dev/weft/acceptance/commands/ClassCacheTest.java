package dev.weft.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The nodes of all other tests start from their cache too, so the tests of the mends and the checkpoints show that the agents still work. */
final class ClassCacheTest {
    @TempDir
    private Path home;

    @Test
    void commandsThatStartTogetherMakeOneCacheAndOutliveItsDamage() throws IOException {
        IntStream.range(0, 3).parallel().forEach(_ -> assertAnswers(home));
        Await.until("a cache is made", () -> !caches().isEmpty());
        assertThat(caches()).hasSize(1);
        assertThat(Distribution.weft(
                                List.of("sql", "--help"),
                                Map.of("XDG_CACHE_HOME", home.toString(), "JDK_JAVA_OPTIONS", "-Xlog:class+load"))
                        .out())
                .contains("io.trino.jdbc.TrinoDriver source: shared objects file");

        try (var cache = new RandomAccessFile(caches().getFirst(), "rw")) {
            cache.seek(cache.length() / 4);
            cache.write(new byte[1 << 20]);
            assertAnswers(home);
            cache.setLength(cache.length() / 2);
            assertAnswers(home);
        }
    }

    /** The JVM opens the jars where they were when the cache was made, and that installation may be deleted at any time. */
    @Test
    void aCopyOfTheInstallationMakesItsOwnCache() throws IOException {
        Path original = Distribution.launcher().toRealPath().getParent().getParent();
        Path copy = home.resolve("copy");
        Command.run("cp", "-a", original.toString(), copy.toString()).orThrow();
        runUntilThereAreCaches(copy, 1);
        runUntilThereAreCaches(original, 2);
    }

    @Test
    void aCommandNeedsNoPlaceForACache() {
        assertAnswers(Path.of("/dev/null"));
    }

    @Test
    void aNodeThatMayTakeAllMemoryMakesNoCache() {
        Distribution.weft(
                        List.of("node", "--memory=16384G", "--help"),
                        Map.of("XDG_CACHE_HOME", home.toString(), "WEFT_JAVA_OPTS", "-Xmx256m"))
                .orThrow();
        assertThat(home.resolve("weft")).isEmptyDirectory();
    }

    private void runUntilThereAreCaches(Path installation, int count) {
        List<String> words = List.of(installation.resolve("bin/weft").toString(), "--version");
        Await.until(installation + " has a cache", () -> {
            Command.run(words, Map.of("XDG_CACHE_HOME", home.toString())).orThrow();
            return caches().size() == count;
        });
    }

    private List<File> caches() {
        return List.of(home.resolve("weft").toFile().listFiles((_, name) -> name.endsWith(".jsa")));
    }

    private static void assertAnswers(Path cacheHome) {
        Command command = Distribution.weft(
                List.of("sql", "--server=" + LocalCluster.shared().server(0), "--format=csv", "-e", "SELECT 1 AS x"),
                Map.of("XDG_CACHE_HOME", cacheHome.toString()));
        assertThat(command.orThrow().out() + command.err()).isEqualTo("x\n1\n");
    }
}

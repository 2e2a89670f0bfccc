package dev.weft.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Replays every {@link Script} in a schema named after it: {@code tables/views.sql} runs in {@code tables_views}.
 * {@code -Dscript=TEXT} picks the scripts with that text in their path.
 */
final class ScriptsTest {
    private static final Path SCRIPTS = Path.of("src/test/scripts");

    /**
     * With -Dgolden.rewrite=true the scripts take the new output. That saves editing by hand, and is off because the
     * test then cannot fail. Use it after an intended change, and read the diff before committing it. See
     * CONTRIBUTING.md.
     */
    @ParameterizedTest(name = "{0}")
    @MethodSource("scripts")
    void printsWhatTheScriptSays(String name) throws IOException {
        Path script = SCRIPTS.resolve(name);
        String schema = name.replaceFirst("\\.sql$", "").replaceAll("\\W", "_");
        try (Sql sql = LocalCluster.shared().connectToNewSchema(schema)) {
            String transcript = Script.replay(Files.readString(script), sql);
            if (Boolean.getBoolean("golden.rewrite")) {
                Files.writeString(script, transcript);
            }
            assertThat(script).hasContent(transcript);
        }
    }

    static List<String> scripts() throws IOException {
        try (Stream<Path> files = Files.walk(SCRIPTS)) {
            return files.map(file -> SCRIPTS.relativize(file).toString())
                    .filter(name -> name.endsWith(".sql") && name.contains(System.getProperty("script", "")))
                    .sorted()
                    .toList();
        }
    }
}

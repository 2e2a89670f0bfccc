package dev.weft.sql.trino;

import dev.weft.sql.trino.guard.ListenerSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * How to start the SQL engine.
 *
 * @param directory the node's directory, of which the engine uses {@code sql/}, for scratch files only
 * @param training whether the node is training just now
 * @param retention how long tables' earlier versions can be read
 * @param overrides Trino's configuration properties, which replace those that the engine would choose
 */
public record EngineSettings(
        Path directory,
        ListenerSettings listeners,
        BooleanSupplier training,
        Duration retention,
        Map<String, String> overrides) {
    private static final String OVERRIDE_PREFIX = "weft.trino.";

    public EngineSettings {
        overrides = Map.copyOf(overrides);
    }

    /** Takes overrides from the JVM's properties, as in {@code -Dweft.trino.query.max-memory=10GB}. */
    public static EngineSettings of(
            Path directory, ListenerSettings listeners, BooleanSupplier training, Duration retention) {
        return new EngineSettings(
                directory,
                listeners,
                training,
                retention,
                System.getProperties().stringPropertyNames().stream()
                        .filter(name -> name.startsWith(OVERRIDE_PREFIX))
                        .collect(Collectors.toMap(
                                name -> name.substring(OVERRIDE_PREFIX.length()), System::getProperty)));
    }

    Path scratch() {
        return directory.resolve("sql").toAbsolutePath();
    }
}

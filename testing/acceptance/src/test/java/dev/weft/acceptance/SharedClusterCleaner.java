package dev.weft.acceptance;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.Set;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Empties the shared cluster after each class. The names of models and schemas are the whole cluster's.
 */
public final class SharedClusterCleaner implements AfterAllCallback {
    private static final Set<Object> BUILT_IN = Set.of("information_schema", "system", "main");

    @Override
    public void afterAll(ExtensionContext context) {
        LocalCluster.sharedIfStarted().ifPresent(cluster -> {
            try (Sql sql = cluster.connect()) {
                sql.column("SHOW MODELS").forEach(model -> drop(sql, model));
                sql.column("SHOW SCHEMAS").stream()
                        .filter(schema -> !BUILT_IN.contains(schema))
                        .forEach(schema -> sql.execute("DROP SCHEMA \"%s\" CASCADE".formatted(schema)));
            }
        });
    }

    private static void drop(Sql sql, Object model) {
        try {
            sql.run("STOP TRAINING \"%s\"".formatted(model));
        } catch (Sql.Failure _) {
            // It was not training. If it still is, the next statement says so.
        }
        sql.execute("DROP MODEL \"%s\"".formatted(model));
    }
}

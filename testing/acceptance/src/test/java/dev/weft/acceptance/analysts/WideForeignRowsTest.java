package dev.weft.acceptance.analysts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Other programs put far more wide rows in one row group than Weft does. */
final class WideForeignRowsTest {
    @Test
    @KnownBug(value = "lookup-of-a-wide-attached-row-fills-the-heap", failsWith = "picking one row")
    void oneRowIsPickedFromAnAttachedFile(@TempDir Path lake) throws IOException, SQLException {
        Path file = Files.createDirectories(lake.resolve("wide")).resolve("rows.parquet");
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duck.createStatement()) {
            statement.execute("SET threads = 1");
            statement.execute("""
                    COPY (SELECT id, list_resize([]::TINYINT[], 8000, (id %% 2)::TINYINT) a FROM range(16384) t(id))
                    TO '%s' (FORMAT parquet)""".formatted(file));
        }
        try (LocalCluster cluster =
                        LocalCluster.of(1).threads(1).memory("1536M").start();
                Sql sql = cluster.connect()) {
            sql.execute("CREATE CATALOG lake USING parquet WITH (location = '%s')".formatted(lake));
            sql.execute("SET SESSION retry_policy = 'NONE'");
            sql.execute("SET SESSION query_max_run_time = '1m'");
            String pick = "SELECT cardinality(a) FROM lake.main.wide WHERE id = 12000";
            assertThat(sql.longValue("SELECT max(id) FROM lake.main.wide")).isEqualTo(16_383);

            assertThatCode(() -> assertThat(sql.longValue(pick)).isEqualTo(8000))
                    .as("picking one row")
                    .doesNotThrowAnyException();
        }
    }
}

package dev.weft.acceptance.analysts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Other programs put far more wide rows in one page or one row group than Weft does. */
final class WideForeignRowsTest {
    @RegisterExtension
    static final SmallestNodes NODES = new SmallestNodes(1);

    @TempDir
    private static Path folders;

    private final Sql sql = NODES.sql();

    @BeforeAll
    static void attach(@TempDir Path tables) {
        NODES.sql().execute("CREATE CATALOG folders USING parquet WITH (location = '%s')".formatted(folders));
        NODES.sql().execute("CREATE CATALOG tables USING iceberg WITH (location = '%s')".formatted(tables));
        NODES.sql().execute("SET SESSION retry_policy = 'NONE'");
    }

    /** DuckDB puts the 131 million values in one page, whose levels alone are larger than the heap. */
    @Test
    void aPageThatCannotFitIsRefusedAndTheOtherColumnsAreRead() throws IOException, SQLException {
        write("huge", "SELECT id, list_resize([]::TINYINT[], 8000, (id % 2)::TINYINT) a FROM range(16384) t(id)");

        assertThat(sql.longValue("SELECT max(id) FROM folders.main.huge")).isEqualTo(16_383);
        assertThatThrownBy(() -> sql.rows("SELECT cardinality(a) FROM folders.main.huge WHERE id = 12000"))
                .hasMessageContaining("its pages are too large for this node's memory");
    }

    /** Loading would refuse this page. */
    @Test
    void aLargePageThatFitsIsRead() throws IOException, SQLException {
        write("large", "SELECT id, list_resize([]::TINYINT[], 1000, (id % 2)::TINYINT) a FROM range(8000) t(id)");

        assertThat(sql.longValue("SELECT cardinality(a) FROM folders.main.large WHERE id = 7000"))
                .isEqualTo(1000);
    }

    /** The narrow rows let the reader's batches grow to thousands of rows. */
    @Test
    void aRunOfWideRowsAfterNarrowOnesIsReadInSmallBatches() {
        sql.execute("""
                CREATE TABLE tables.main.skewed AS SELECT id, repeat(true, IF(id > 16384, 8000, 1)) a
                FROM (SELECT 16 * high + low id FROM UNNEST(sequence(0, 1535)) h(high), UNNEST(sequence(0, 15)) l(low))""");

        assertThat(sql.longValue("SELECT cardinality(a) FROM tables.main.skewed WHERE id = 20000"))
                .isEqualTo(8000);
    }

    private static void write(String table, String query) throws IOException, SQLException {
        Path file = Files.createDirectories(folders.resolve(table)).resolve("rows.parquet");
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duck.createStatement()) {
            statement.execute("SET threads = 1");
            statement.execute("COPY (%s) TO '%s' (FORMAT parquet)".formatted(query, file));
        }
    }
}

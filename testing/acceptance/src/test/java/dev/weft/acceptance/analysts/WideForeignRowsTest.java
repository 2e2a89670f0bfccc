package dev.weft.acceptance.analysts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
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

    /** The longest list would take 250 MB if the longest word stood in each of its places, as it does in the second file. */
    @Test
    void aLongListIsRefusedOnlyIfItReallyHoldsLongTexts() throws IOException, SQLException {
        String documents = """
                SELECT id, list_transform(range(IF(id = 7, 50000, 20)), k -> %s) words FROM range(1000) t(id)""";
        write("documents", documents.formatted("IF(id = 5 AND k = 3, repeat('u', 5000), 'w' || k % 50)"));
        write("repeating", documents.formatted("IF(id = 7, repeat('u', 5000), 'w' || k % 50)"));

        assertThat(sql.longValue(
                        "SELECT count(*) FROM folders.main.documents, UNNEST(words) u(word) WHERE length(word) < 4"))
                .isEqualTo(50_000 + 999 * 20 - 1);
        assertThatThrownBy(() -> sql.rows("SELECT max(cardinality(words)) FROM folders.main.repeating"))
                .hasMessageContaining("its rows may be too large");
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

    /** The last batch of 1,800 rows asks for one array of 720 MB, so the heap is never really full. */
    @Test
    @KnownBug(value = "lookup-of-a-wide-row-of-orc-fails", failsWith = "the lookup in ORC")
    void soIsOneInAFileOfOrc() {
        sql.execute("""
                CREATE TABLE tables.main.orc WITH (format = 'ORC') AS SELECT 100 * high + low id, a
                FROM (SELECT high, flatten(repeat(repeat(BIGINT '0', IF(high < 82, 1, 10000)), 5)) a FROM UNNEST(sequence(0, 99)) h(high)),
                    UNNEST(sequence(0, 99)) l(low)""");

        assertThatCode(() -> assertThat(sql.longValue("SELECT cardinality(a) FROM tables.main.orc WHERE id = 9000"))
                        .isEqualTo(50_000))
                .as("the lookup in ORC")
                .doesNotThrowAnyException();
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

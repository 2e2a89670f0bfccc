package dev.weft.acceptance.analysts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Sql;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** The second of three row groups has a row of 250 MB. In Iceberg the file is known by its fields' numbers. */
    @ParameterizedTest
    @ValueSource(strings = {"folders", "tables"})
    void whatCannotFitFailsOnlyTheQueriesThatWouldReadIt(String catalog) throws IOException, SQLException {
        String rows = """
                SELECT id, {'n': -id, 'words': list_transform(range(IF(id = 3000, 50000, 2)), k -> repeat('u', IF(id = 3000, 5000, 1)))} r
                FROM range(6144) t(id)""";
        String options =
                ", ROW_GROUP_SIZE 2048, FIELD_IDS {id: 1, r: {__duckdb_field_id: 2, n: 3, words: {__duckdb_field_id: 4, element: 5}}}";
        if (catalog.equals("folders")) {
            write("partly", rows, options);
        } else {
            createInIcebergFrom(write("_partly", rows, options));
        }
        String table = catalog + ".main.partly";

        assertThat(sql.longValue("SELECT sum(cardinality(r.words)) FROM %s WHERE id IN (5, 6000)".formatted(table)))
                .isEqualTo(4);
        assertThat(sql.longValue("SELECT r.n FROM %s WHERE id = 3000".formatted(table)))
                .isEqualTo(-3000);
        for (String filter : List.of("id = 3000", "id IN (5, 2999)", "id % 2 = 1")) {
            assertThatThrownBy(() ->
                            sql.rows("SELECT max(cardinality(r.words)) FROM %s WHERE %s".formatted(table, filter)))
                    .hasMessageContaining("its rows may be too large");
        }
    }

    /** Puts the file in the place of a larger one of Weft's, and pads it before its footer to the length that the table records. */
    private void createInIcebergFrom(Path file) throws IOException {
        sql.execute("""
                CREATE TABLE tables.main.partly WITH (compression_codec = 'NONE') AS
                SELECT id, CAST(ROW(-id, ARRAY[to_hex(sha512(to_big_endian_64(id)))]) AS row(n bigint, words array(varchar))) r
                FROM UNNEST(sequence(0, 6143)) t(id)""");
        Path own = Path.of(URI.create((String) sql.value("SELECT DISTINCT \"$path\" FROM tables.main.partly")));
        byte[] bytes = Files.readAllBytes(file);
        int tail = 8 + ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
        byte[] padded = Arrays.copyOf(bytes, (int) Files.size(own));
        System.arraycopy(bytes, bytes.length - tail, padded, padded.length - tail, tail);
        Files.write(own, padded);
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
        write(table, query, "");
    }

    private static Path write(String table, String query, String options) throws IOException, SQLException {
        Path file = Files.createDirectories(folders.resolve(table)).resolve("rows.parquet");
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duck.createStatement()) {
            statement.execute("SET threads = 1");
            statement.execute("COPY (%s) TO '%s' (FORMAT parquet%s)".formatted(query, file, options));
        }
        return file;
    }
}

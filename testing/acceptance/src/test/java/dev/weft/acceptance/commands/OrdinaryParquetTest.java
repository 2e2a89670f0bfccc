package dev.weft.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Command;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parquet as other programs write it has the same values whether it is loaded or its folder is attached. */
final class OrdinaryParquetTest {
    private static final String OLD_SPARK = ", KV_METADATA {'org.apache.spark.version': '2.4.8'}";

    @TempDir
    private static Path dir;

    private static Sql sql;

    @BeforeAll
    static void attach() {
        sql = LocalCluster.shared().connectToNewSchema("ordinary");
        sql.execute("CREATE CATALOG ordinary USING parquet WITH (location = '%s')".formatted(dir));
    }

    @AfterAll
    static void detach() {
        sql.execute("DROP CATALOG ordinary");
        sql.close();
    }

    @Test
    void emptyFilesCodecsAndUnsignedNumbersAreRead() throws IOException, SQLException {
        copy("pyarrow-empty.parquet", "plain");
        write("plain/a", "SELECT 4000000000::uinteger v FROM range(100)", ", COMPRESSION lz4_raw");
        write("plain/b", "SELECT 18446744073709551615::ubigint v", ", COMPRESSION brotli");
        hasRows(
                "plain", "SELECT format('%s %s', v, count(*)) FROM $ WHERE v > 3000000000 GROUP BY v",
                "4000000000 100", "18446744073709551615 1");
    }

    @Test
    void dailyFilesGetTheTypesThatHoldThemAll() throws IOException, SQLException {
        write("daily/1", "SELECT 3 n, NULL note, [1] l, DATE '2026-03-01' t, {'a': 1} r", "");
        write(
                "daily/2",
                "SELECT 'x' note, 4.5::double n, [0.5::float] l, TIMESTAMP '2026-03-02 10:00:00' t, {'a': 2.25} r",
                "");
        hasRows(
                "daily", "SELECT format('%s %s %s %s %s', n, note, l[1], t, r.a) FROM $ WHERE n >= 3",
                "3.0 null 1.0 2026-03-01T00:00 1.00", "4.5 x 0.5 2026-03-02T10:00 2.25");

        write("nulls/1", "SELECT NULL note, NULL t", "");
        load("daily", "nulls").orThrow();
        write("long/1", "SELECT 9007199254740993 n", "");
        assertThat(load("daily", "long").messages()).contains("n holds a value that is not a valid double");
        write("long/2", "SELECT 0.5::double n", "");
        isRefused("long", "column n has 9007199254740993, which double cannot hold exactly");
    }

    @Test
    void whatOnlyArrowNotesIsKeptOrRefused() throws IOException {
        copy("pyarrow-noted.parquet", "noted");
        hasRows(
                "noted",
                "SELECT format('%s|%s|%s|%s|%s', CAST(took AS varchar), hour(at), half, nothing, laps[1]) FROM $",
                "1 00:00:03.500|1|1.5|null|-0 00:00:05.000");
        assertThat(sql.value("SELECT typeof(took) FROM noted")).isEqualTo("interval day to second");
        copy("pyarrow-period.parquet", "periods");
        isRefused("periods", "column month holds pandas.period as bare numbers");
    }

    @Test
    void sparksOldCalendarIsConvertedOrRefused() throws IOException, SQLException {
        write("days/1", "SELECT DATE '1970-01-01' + unnest([-719164, -141428, -141427]) d", OLD_SPARK);
        hasRows("days", "SELECT CAST(d AS varchar) FROM $", "0001-01-01", "1582-10-04", "1582-10-15");
        assertThat(sql.rows("SELECT 1 FROM ordinary.main.days WHERE d = DATE '1582-10-04'"))
                .hasSize(1);
        write("leap/1", "SELECT DATE '1970-01-01' - 171596 d", OLD_SPARK);
        hasRows("leap", "SELECT CAST(d AS varchar) FROM $", "1500-03-01");
        write("times/1", "SELECT TIMESTAMPTZ '1800-01-01 00:00:00Z' t", OLD_SPARK);
        isRefused("times", "before 1900 in Spark's old calendar");
    }

    @Test
    void aNamedIndexThatPandasOnlyNotesIsNotDropped() throws IOException, SQLException {
        String note = """
        , KV_METADATA {pandas: '{"index_columns": [{"kind": "range", "name": %s, "start": 101, "stop": 104, "step": 2}]}'}""";
        write("indexed/1", "SELECT unnest(['a', 'b']) v", note.formatted("\"Id\""));
        isRefused("indexed", "its index id only as a note");
        write("numbered/1", "SELECT unnest(['a', 'b']) v", note.formatted("null"));
        write("numbered/2", "SELECT unnest(['c', 'd']) v", note.formatted("\"v\""));
        hasRows("numbered", "TABLE $", "a", "b", "c", "d");
    }

    @Test
    void aMapWithAKeyTwiceIsRefused() throws IOException {
        copy("pyarrow-key-twice.parquet", "twice");
        isRefused("twice", "column m has a map with the same key twice");
    }

    @Test
    void anOldListOfListsLosesNoValues() throws IOException {
        copy("old-list-of-lists.parquet", "lists");
        isRefused("lists", "column a is nested in an old or irregular form");
    }

    /** The footer names each column again in each row group. */
    @Test
    void aFooterOfManyMegabytesIsRead() throws IOException, SQLException {
        write(
                "footed/1",
                "SELECT i, 0 %s FROM range(2048 * 170) t(i)".formatted("n".repeat(100_000)),
                ", ROW_GROUP_SIZE 2048");
        assertThat(Files.size(dir.resolve("footed/1.parquet"))).isGreaterThan(17_000_000);
        hasRows("footed", "SELECT format('%s %s', count(*), count(DISTINCT i)) FROM $", "348160 348160");
    }

    @Test
    void aFooterThatMakesNoSenseIsNoJavaError() throws IOException, SQLException {
        write("garbled/1", "SELECT 1 v", ", KV_METADATA {'ARROW:schema': '/////wAAAAB/'}");
        isRefused("garbled", "it is damaged, or uses a part of the Parquet format that Weft cannot read");
    }

    /** Polars' index of pages says of a page with a NaN that it holds only NULLs, and its bounds leave that page out. The files are from write_parquet.py. */
    @ParameterizedTest
    @ValueSource(strings = {"polars", "pyarrow", "duckdb"})
    void aFilterKeepsTheRowsThatALoadHas(String writer) throws IOException {
        copy(writer + "-runs.parquet", writer);
        hasRows(writer, "SELECT format('%s %s %s', count(*), count(d), count_if(is_nan(r))) FROM $", "120 99 32");
        assertThat(sql.rows("TABLE %s EXCEPT TABLE ordinary.main.%1$s".formatted(writer)))
                .isEmpty();

        String join = "SELECT count(*) FROM ordinary.main.%s JOIN (SELECT min(d) d FROM %1$s WHERE d < 1) USING (d)"
                .formatted(writer);
        assertThat(sql.longValue(join)).isEqualTo(19);

        List<String> filters = new ArrayList<>(List.of("u > 1", "n < 0", "s > 'z'", "s = ''", "s IS NULL"));
        for (String column : List.of("d", "r", "place.x")) {
            for (String test : List.of("IS NULL", "IS NOT NULL", "= 0", ">= 1", "NOT IN (0, 1)")) {
                filters.add(column + " " + test);
            }
        }
        String counts = filters.stream().map("count_if(%s)"::formatted).collect(Collectors.joining(", "));
        assertThat(filters.stream()
                        .map(filter ->
                                sql.value("SELECT count(*) FROM ordinary.main.%s WHERE %s".formatted(writer, filter))))
                .containsExactlyElementsOf(
                        sql.rows("SELECT %s FROM %s".formatted(counts, writer)).getFirst());
    }

    @ParameterizedTest
    @ValueSource(strings = {"nulls", "bounds"})
    void statisticsThatContradictThemselvesHideNoRows(String claim, @TempDir Path warehouse)
            throws IOException, SQLException {
        Consumer<RowGroup> falsify = group -> {
            Statistics own = group.getColumns().getFirst().getMeta_data().getStatistics();
            Statistics sound = own.deepCopy();
            if (claim.equals("nulls")) {
                own.setNull_count(group.getNum_rows());
            } else {
                own.setMin_value(sound.getMax_value()).setMax_value(sound.getMin_value());
            }
        };
        String rows = "SELECT * FROM (VALUES 1, 2, 3) t (v)";
        write(claim + "_false/1", "SELECT unnest([1, 2, 3]) v", "");
        rewriteFooter(dir.resolve(claim + "_false/1.parquet"), falsify);
        hasRows(claim + "_false", "SELECT CAST(v AS varchar) FROM $ WHERE v > 1", "2", "3");

        sql.execute("CREATE CATALOG claiming USING iceberg WITH (location = '%s')".formatted(warehouse));
        try {
            sql.execute("CREATE TABLE claiming.main.t AS " + rows);
            String file = (String) sql.value("SELECT file_path FROM claiming.main.\"t$files\"");
            rewriteFooter(Path.of(file.replaceFirst("^\\w+:/+", "/")), falsify);
            assertThat(sql.column("SELECT v FROM claiming.main.t WHERE v > 1")).containsExactlyInAnyOrder(2, 3);
        } finally {
            sql.execute("DROP CATALOG claiming");
        }
    }

    @Test
    void aRowGroupThatMiscountsItsRowsIsRefused() throws IOException, SQLException {
        write("miscounted/1", "SELECT unnest([1, 2, 3]) v", "");
        rewriteFooter(dir.resolve("miscounted/1.parquet"), group -> group.setNum_rows(2));
        isRefused("miscounted", "column v has 3 values for 2 rows");
    }

    /** The last file is as long as the first, longer, shorter, or without rows. */
    @ParameterizedTest
    @ValueSource(ints = {100, 5000, 3, 0})
    void filesThatWereJoinedAreRefused(int lastRows) throws IOException, SQLException {
        String table = "joined_" + lastRows;
        write(table + "/all", "FROM range(100)", ", COMPRESSION uncompressed");
        write(table + "/_last", "FROM range(100, 100 + %s)".formatted(lastRows), ", COMPRESSION uncompressed");
        Files.write(
                dir.resolve(table + "/all.parquet"),
                Files.readAllBytes(dir.resolve(table + "/_last.parquet")),
                StandardOpenOption.APPEND);

        isRefused(table, "it holds several files of Parquet");
        assertThatThrownBy(() -> sql.run("SELECT count(*) FROM ordinary.main." + table))
                .hasMessageContaining("several files");
    }

    private static void rewriteFooter(Path file, Consumer<RowGroup> change) throws IOException {
        byte[] old = Files.readAllBytes(file);
        ByteBuffer trailer = ByteBuffer.wrap(Arrays.copyOfRange(old, old.length - 8, old.length))
                .order(ByteOrder.LITTLE_ENDIAN);
        int start = old.length - 8 - trailer.getInt(0);
        FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(old, start, old.length - start));
        footer.getRow_groups().forEach(change);
        var changed = new ByteArrayOutputStream();
        changed.write(old, 0, start);
        Util.writeFileMetaData(footer, changed);
        changed.write(trailer.putInt(0, changed.size() - start).array());
        Files.write(file, changed.toByteArray());
    }

    /** In the query, $ stands for the table. */
    private static void hasRows(String table, String query, String... rows) {
        load(table, table).orThrow();
        for (String name : List.of(table, "ordinary.main." + table)) {
            assertThat(sql.column(query.replace("$", name)))
                    .as(name)
                    .containsExactlyInAnyOrderElementsOf(Arrays.asList(rows));
        }
    }

    private static void isRefused(String table, String complaint) {
        assertThat(load(table, table).messages()).contains(complaint).hasLineCount(1);
        assertThatThrownBy(() -> sql.run("TABLE ordinary.main." + table)).hasMessageContaining(complaint);
    }

    private static Command load(String table, String folder) {
        return LocalCluster.shared()
                .weft("load", "ordinary." + table, dir.resolve(folder).toString());
    }

    private static void copy(String resource, String table) throws IOException {
        Files.copy(
                Path.of("src/test/resources", resource),
                Files.createDirectories(dir.resolve(table)).resolve(resource));
    }

    private static void write(String name, String query, String options) throws IOException, SQLException {
        Path file = dir.resolve(name + ".parquet");
        Files.createDirectories(file.getParent());
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duck.createStatement()) {
            statement.execute("COPY (%s) TO '%s' (FORMAT parquet%s)".formatted(query, file, options));
        }
    }
}

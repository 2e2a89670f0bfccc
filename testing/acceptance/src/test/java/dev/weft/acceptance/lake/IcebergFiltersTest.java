package dev.weft.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However an Iceberg table is laid out and altered, it keeps its values, and a condition takes just the rows for which it is true. */
final class IcebergFiltersTest {
    private static final List<String> FLOATING =
            List.of("0e0", "-0e0", "nan()", "infinity()", "-infinity()", "7e0", "1e0", "NULL");

    @TempDir
    private static Path dir;

    private static LocalCluster cluster;
    private static Sql sql;
    private static int tables;

    @BeforeAll
    static void start() {
        cluster = LocalCluster.of(1).threads(4).start();
        sql = cluster.connect(0);
        sql.execute("CREATE CATALOG ice USING iceberg WITH (location = 'file://%s')".formatted(dir));
        sql.execute("USE ice.main");
    }

    @AfterAll
    static void stop() {
        try (var _ = cluster;
                var _ = sql) {
            // Each is closed even if the other fails to.
        }
    }

    @ParameterizedTest
    @CsvSource({"ORC, 0x10FFFF", "ORC, 0xD7FF", "PARQUET, 0x10FFFF"})
    void aTextThatHasNoShortBoundHidesNoRow(String format, int character) {
        String text = "rpad('', 40, chr(%d))".formatted(character);

        checkReads(create(format, null, "varchar", List.of("''", "'a'", text)), "c = 'a'", "c = " + text);
    }

    @ParameterizedTest
    @CsvSource({"PARQUET, month(c)", "ORC, c", "AVRO, year(c)"})
    void aRangeLeavesThePartitionOfNull(String format, String partition) {
        String table = create(format, partition, "date", List.of("'2020-01-05'", "'2026-01-05'", "NULL"));

        checkReads(table, "c < DATE '2025-01-01'", "c < DATE '2025-01-01' OR c IS NULL", "c <> DATE '2026-01-05'");
        checkChanges(table, "c < DATE '2025-01-01'");
    }

    @ParameterizedTest
    @CsvSource({
        "information_schema.columns, table_catalog, table_schema",
        "system.metadata.table_comments, catalog_name, schema_name"
    })
    void aListingDoesNotTakeATableThatCannotBeReadForAbsent(String listing, String catalog, String schema)
            throws IOException {
        String table = create("PARQUET", null, "integer", List.of("1"));
        String query = "SELECT * FROM %s WHERE %s = 'ice' AND %s = 'main' AND table_name = "
                .formatted(listing, catalog, schema);
        assertThat(sql.rows(query + "'absent'")).isEmpty();
        assertThat(sql.rows(query + "'" + table + "'")).isNotEmpty();

        checkFailsWhileDamaged(table, query + "'" + table + "'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "information_schema.columns WHERE table_schema = 'main'",
                "system.jdbc.columns WHERE table_cat = 'ice'",
                "system.metadata.table_comments WHERE catalog_name = 'ice'"
            })
    void norDoesAListingOfManyTables(String listing) throws IOException {
        String table = create("PARQUET", null, "integer", List.of("1"));

        checkFailsWhileDamaged(table, "SELECT * FROM " + listing);

        assertThat(sql.rows("SELECT * FROM " + listing)).anyMatch(row -> row.contains(table));
    }

    @Test
    void norDoesAListingOfAFolderOfParquet(@TempDir Path folder) throws IOException {
        sql.execute("CREATE CATALOG plain USING parquet WITH (location = 'file://%s')".formatted(folder));
        sql.execute("CREATE TABLE plain.main.sound AS SELECT 1 AS id");
        Files.writeString(Files.createDirectory(folder.resolve("broken")).resolve("part.parquet"), "damaged");
        String columns = "SELECT column_name FROM plain.information_schema.columns WHERE table_schema = 'main'";

        assertThat(catchThrowable(() -> sql.rows(columns)))
                .as("the listing's error")
                .hasMessageContaining("broken");
        assertThat(sql.column(columns + " AND table_name = 'sound'")).containsExactly("id");
    }

    private static void checkFailsWhileDamaged(String table, String listing) throws IOException {
        Path version = dir.resolve(table + "/metadata/v1.metadata.json");
        String sound = Files.readString(version);
        Files.writeString(version, "damaged");
        try {
            assertThat(catchThrowable(() -> sql.rows(listing)))
                    .as("the listing's error")
                    .hasMessageContaining("metadata");
        } finally {
            Files.writeString(version, sound);
        }
    }

    @Test
    void aRangeLeavesThePartitionOfANestedNull() {
        String table = create("AVRO", "\"c.a\"", "row(a integer)", List.of("ROW(1)", "ROW(9)", "ROW(NULL)", "NULL"));

        checkChanges(table, "c.a < 5");
    }

    @Test
    void optimizingARangeKeepsThePartitionOfNull() {
        String table = create("AVRO", "truncate(c, 10)", "integer", List.of("1", "11", "NULL"));
        sql.execute("INSERT INTO %1$s SELECT id + 10, c, changed FROM %1$s".formatted(table));
        String untouched = "SELECT id, \"$path\" FROM %s WHERE id %% 10 > 0 ORDER BY id".formatted(table);
        List<List<Object>> before = sql.rows(untouched);

        sql.execute("ALTER TABLE %s EXECUTE optimize WHERE c < 10".formatted(table));

        assertThat(sql.rows(untouched)).hasSize(4).isEqualTo(before);
        checkChanges(table, "c < 10");
    }

    @ParameterizedTest
    @CsvSource({"PARQUET, c", "AVRO, c", "ORC, 'truncate(c, 1)'", "AVRO, 'bucket(c, 4)'"})
    void aListOfTextsPassesThePartitionOfNull(String format, String partition) {
        String table = create(format, partition, "varchar", List.of("'DE'", "'FR'", "'SE'", "NULL"));

        checkReads(table, "c IN ('DE', 'FR') OR c IS NULL", "c NOT IN ('DE', 'FR')");
        assertThat(sql.column("SELECT a.id FROM %1$s a JOIN %1$s b ON a.c = b.c AND b.id < 2".formatted(table)))
                .containsExactlyInAnyOrder(0, 1);
        checkChanges(table, "c IN ('DE', 'FR')");
    }

    @ParameterizedTest
    @CsvSource({"month(c), date", "day(c), timestamp(6)"})
    void aRangeBefore1970EndsWhereItSays(String partition, String type) {
        String table = create(
                "AVRO", partition, type, List.of("'1969-05-31'", "'1969-06-01'", "'1969-12-31'", "'1970-01-01'"));

        checkReads(table, "c < DATE '1969-06-01'", "c < DATE '1970-01-01'");
        checkChanges(table, "c >= DATE '1970-01-01'");
        checkChanges(table, "c < DATE '1969-06-01'");
    }

    @ParameterizedTest
    @CsvSource({"PARQUET, double", "AVRO, real"})
    void aFloatingPartitionKeepsItsValue(String format, String type) {
        String table = create(format, "c", type, FLOATING);
        String values = "SELECT CAST(CAST(c AS double) AS varchar) FROM %s ORDER BY id".formatted(table);
        String[] written = {"0E0", "-0E0", "NaN", "Infinity", "-Infinity", "7.0E0", "1.0E0", null};
        assertThat(sql.column(values)).containsExactly((Object[]) written);

        assertThat(sql.execute("UPDATE %s SET id = id + 10".formatted(table))).isEqualTo(written.length);

        assertThat(sql.column(values)).containsExactly((Object[]) written);
    }

    /** With {@code id} for the partition, each value has a file of its own, which is skipped by its bounds. */
    @ParameterizedTest
    @CsvSource({"PARQUET, c, double", "AVRO, c, real", "PARQUET, id, real", "ORC, id, double"})
    void nanIsInNoRangeAndTheZerosAreEqual(String format, String partition, String type) {
        String table = create(format, partition, type, FLOATING);

        checkReads(table, "c = 0", "c >= 0", "c <= -0e0", "c < 0", "c > -0e0", "c <> 7", "c > 5 OR c IS NULL");
        checkChanges(table, "c > 5");
        checkChanges(table, "c = 0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"PARQUET", "ORC"})
    void aBloomFilterHidesNoRow(String format) {
        String table = "bloom_" + format;
        sql.execute("""
                CREATE TABLE %s WITH (format = '%2$s', %2$s_bloom_filter_columns = ARRAY['c', 'x', 'y']) AS
                SELECT id, CAST(id * 7 AS integer) c, (id - 2500) * -1e0 x, CAST(id AS real) y, false changed
                FROM UNNEST(sequence(1, 5000)) t(id)
                """.formatted(table, format));
        sql.execute("ALTER TABLE %s ALTER COLUMN c SET DATA TYPE bigint".formatted(table));

        checkReads(table, "x = 0", "c = 70", "c BETWEEN 70 AND 80");
        sql.execute("ALTER TABLE %s ALTER COLUMN y SET DATA TYPE double".formatted(table));
        checkReads(table, "y = 70");
        checkChanges(table, "c = 77");
    }

    @ParameterizedTest
    @CsvSource({
        "PARQUET, , real, double",
        "ORC, , real, double",
        "AVRO, c, real, double",
        "PARQUET, , 'decimal(9, 2)', 'decimal(20, 2)'",
        "ORC, c, 'decimal(9, 2)', 'decimal(20, 2)'"
    })
    void aWidenedColumnCanBeFiltered(String format, String partition, String narrow, String wide) {
        String table = create(format, partition, narrow, List.of("1", "2", "2", "4", "NULL"));
        String first = asItIsNow(table);
        sql.execute("ALTER TABLE %s ALTER COLUMN c SET DATA TYPE %s".formatted(table, wide));

        checkReads(table, "c > 1", "c = 2");
        checkReads(first, "c > 1");
        sql.execute("INSERT INTO %s VALUES (9, 3, false)".formatted(table));
        checkReads(first, "c > 1");
        checkChanges(table, "c > 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id", "bucket(id, 2)"})
    void anOldVersionIsFilteredByItsOwnColumns(String partition) {
        String table = create("PARQUET", partition, "integer", List.of("10", "20"));
        String first = asItIsNow(table);

        for (String change : List.of(
                "ALTER TABLE %s DROP COLUMN c",
                "ALTER TABLE %s RENAME COLUMN id TO c",
                "INSERT INTO %s VALUES (5, false)",
                "ALTER TABLE %s ADD COLUMN later date",
                "ALTER TABLE %s SET PROPERTIES partitioning = ARRAY['later']",
                "CREATE OR REPLACE TABLE %s AS SELECT 'text' c")) {
            sql.execute(change.formatted(table));
            checkReads(first, "c = 10", "id = 1");
        }
    }

    @Test
    void aChangeToALargeAvroFileTakesOnlyItsOwnRows() throws IOException {
        sql.execute(
                "CREATE TABLE large (id integer, c varchar, changed boolean) WITH (format = 'AVRO', compression_codec = 'NONE')");
        // No statement can set this property, without which a file would have to have 128 MB.
        Path version = dir.resolve("large/metadata/v1.metadata.json");
        String small = "\"properties\":{\"read.split.target-size\":\"100000\",";
        Files.writeString(version, Files.readString(version).replace("\"properties\":{", small));
        sql.execute("INSERT INTO large SELECT id, rpad('', 500, 'x'), false FROM UNNEST(sequence(1, 1000)) t(id)");
        assertThat(sql.value("SELECT value FROM \"large$properties\" WHERE key = 'read.split.target-size'"))
                .isEqualTo("100000");

        checkChanges("large", "id IN (20, 990)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP COLUMN c", "DROP COLUMN c.a", "ALTER COLUMN c SET DATA TYPE row(d integer)"})
    void aFieldThatOncePartitionedTheTableStays(String change) {
        String table = create("PARQUET", "\"c.a.b\"", "row(a row(b integer), d integer)", List.of("ROW(ROW(1), 2)"));
        sql.execute("ALTER TABLE %s SET PROPERTIES partitioning = ARRAY[]".formatted(table));

        assertThatThrownBy(() -> sql.execute("ALTER TABLE %s %s".formatted(table, change)))
                .hasMessageContaining("c.a.b");

        checkReads(table, "c.a.b = 1");
    }

    @ParameterizedTest
    @CsvSource({"month(c), date, varchar", "'bucket(c, 4)', integer, double", "c, integer, row(a integer)"})
    void aReplacementThatNoEarlierPartitioningFitsIsRefused(String partition, String type, String other) {
        String table = create("PARQUET", partition, type, List.of("NULL"));
        String replace = "CREATE OR REPLACE TABLE %s AS SELECT 1 id, CAST(NULL AS %s) ".formatted(table, other);

        assertThatThrownBy(() -> sql.execute(replace + "c")).hasMessageContaining("give it another name");

        checkReads(table, "c IS NULL");
        sql.execute(replace + "d");
        checkReads(table, "d IS NULL");
    }

    @Test
    void anOldVersionIsReadWithoutThePartitioningOfItsReplacement() {
        String table = create("PARQUET", null, "varchar", List.of("'2024-01-05'"));
        String first = asItIsNow(table);

        sql.execute(
                "CREATE OR REPLACE TABLE %1$s WITH (partitioning = ARRAY['month(c)']) AS SELECT id, CAST(c AS date) c FROM %1$s"
                        .formatted(table));

        checkReads(first, "c = '2024-01-05'");
    }

    @ParameterizedTest
    @CsvSource({"integer, -2147483648, -2147483640", "bigint, -9223372036854775808, -9223372036854775800"})
    void theLeastNumberBoundsATruncatedPartition(String type, String least, String first) {
        String table = create("AVRO", "truncate(c, 10)", type, List.of("5", "500", "-20", first, "NULL"));

        checkReads(
                table, "c >= " + least, "c BETWEEN %s AND 9".formatted(least), "c < %s OR c IS NULL".formatted(first));
        assertThatThrownBy(() -> sql.execute("INSERT INTO %s VALUES (9, %s, false)".formatted(table, least)))
                .hasMessageContaining("too low");
        checkChanges(table, "c > " + least);
    }

    @Test
    void aVeryWideTruncationOfIntegersHidesNoRow() {
        String table = create("AVRO", "truncate(c, 2000000000)", "integer", List.of("5", "200000000", "-7", "NULL"));

        checkReads(
                table, "c = 200000000", "c > 150000000", "c IN (5, 200000000)", "c < 0", "c IS NULL", "c IS NOT NULL");
        checkChanges(table, "c >= 0");
        checkChanges(table, "c IS NULL");
    }

    @ParameterizedTest
    @CsvSource({"2000000000, c < 150000000", "1500000000, c > 600000000", "10, c < -2147483645 OR c = 5"})
    void anUnsoundTruncationDoesNotOverruleThePartitionOfTheColumnItself(int width, String condition) {
        String table = create(
                "PARQUET",
                "truncate(c, %d)', 'c".formatted(width),
                "integer",
                List.of("5", "200000000", "700000000", "-7"));

        checkChanges(table, condition);
    }

    /** The partitions of the last three cases hold several values, and no other may go with one of them. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "truncate(c, 1) | integer | 5, 6, 7, NULL | c = 5",
                "truncate(c, 1) | bigint | -5, -4, 0, 7, 8, NULL | c IN (-5, 0, 8) OR c IS NULL",
                "truncate(c, 1) | decimal(5, 2) | 0.05, 0.06, 5, NULL | c = 0.05",
                "day(c) | date | '2026-03-01', '2026-03-02', NULL | c = DATE '2026-03-01'",
                "day(c) | date | '1970-01-02', '1970-01-03', '2026-03-02' | c IN (DATE '1970-01-02', DATE '2026-03-02')",
                "day(c) | date | '1969-12-31', '1970-01-01', '1970-01-02' | c = DATE '1970-01-01'",
                "truncate(c, 2) | integer | 4, 5, 6, 7 | c IN (4, 7)",
                "truncate(c, 2) | integer | 4, 5, 6, 8, 9 | c IN (4, 5, 8, 9)",
                "month(c) | date | '2026-03-01', '2026-03-02' | c = DATE '2026-03-01'"
            })
    void aPartitionOfOneValueIsDeletedFromAvro(String partition, String type, String values, String condition) {
        String table = create("AVRO", partition, type, List.of(values.split(", ")));
        List<Object> kept = matching(table, "(%s) IS DISTINCT FROM true".formatted(condition));

        sql.execute("DELETE FROM %s WHERE %s".formatted(table, condition));

        assertThat(sql.column("SELECT id FROM %s ORDER BY id".formatted(table)))
                .isNotEmpty()
                .isEqualTo(kept);
    }

    /** Weft refuses to write such a number, so the partitions are written as another column's, and then declared to be its. */
    @ParameterizedTest
    @CsvSource({
        "PARQUET, bigint, bigint, c >= 10",
        "AVRO, bigint, bigint, c < 0",
        "AVRO, integer, integer, c >= 10",
        "PARQUET, integer, bigint, c < 0"
    })
    void aLowestNumberThatAnotherProgramHasStoredIsNotTakenForAGreatOne(
            String format, String type, String widened, String deleted) throws IOException {
        String table = "t" + tables++;
        boolean narrow = type.equals("integer");
        long lowest = (narrow ? Integer.MIN_VALUE : Long.MIN_VALUE) + 1;
        long multiple = lowest - Math.floorMod(lowest, 10);
        sql.execute("""
                CREATE TABLE %s WITH (format = '%s', partitioning = ARRAY['p']) AS
                SELECT id, CAST(c AS %3$s) c, CAST(p AS %3$s) p FROM (VALUES (0, %4$d, %5$d), (1, 25, 20), (2, -15, -20), (3, NULL, NULL)) t(id, c, p)
                """.formatted(table, format, type, lowest, narrow ? (int) multiple : multiple));
        Path version = dir.resolve(table + "/metadata/v1.metadata.json");
        Files.writeString(
                version,
                Files.readString(version)
                        .replace(
                                "\"name\":\"p\",\"transform\":\"identity\",\"source-id\":3",
                                "\"name\":\"c_trunc\",\"transform\":\"truncate[10]\",\"source-id\":2"));
        assertThat(version).content().contains("truncate[10]");
        if (!widened.equals(type)) {
            sql.execute("ALTER TABLE %s ALTER COLUMN c SET DATA TYPE %s".formatted(table, widened));
        }

        checkReads(
                table,
                "c < 0",
                "c >= 10",
                "c < -20",
                "c >= -20 AND c < 30",
                "c >= " + lowest,
                "c > " + lowest,
                "c <= " + lowest,
                "c = " + lowest,
                "c IN (25, %d)".formatted(lowest));
        List<Object> others = new ArrayList<>(matching(table, "true"));
        others.removeAll(matching(table, deleted));
        sql.execute("DELETE FROM %s WHERE %s".formatted(table, deleted));

        assertThat(matching(table, "true")).isEqualTo(others);
    }

    @ParameterizedTest
    @CsvSource({"c, timestamp(9)", "c, timestamp(9) with time zone", "day(c), timestamp(9)"})
    void partitionsOfNanosecondsAreFiltered(String partition, String type) {
        String table = "t" + tables++;
        String time = "CAST(TIMESTAMP '%s UTC' AS " + type + ")";
        String early = time.formatted("1970-01-01 00:00:01");
        String late = time.formatted("2024-01-05 10:00:00");
        sql.execute("""
                CREATE TABLE %s WITH (format_version = 3, partitioning = ARRAY['%s']) AS
                SELECT *, false changed FROM (VALUES (0, %s), (1, %s), (2, %s), (3, NULL)) t(id, c)
                """.formatted(table, partition, early, late, time.formatted("2025-01-01 00:00:00")));

        checkReads(table, "c < DATE '9999-12-31'", "c IN (%s, %s) OR c IS NULL".formatted(early, late));
        checkChanges(table, "c IN (%s, %s)".formatted(early, late));
    }

    @Test
    void aRowIsNotTakenForNullOnceItsStoredFieldsAreGone() throws IOException {
        String table = create("PARQUET", null, "row(a integer)", List.of("ROW(1)"));
        sql.execute("ALTER TABLE %s ADD COLUMN c.b integer".formatted(table));

        assertThatThrownBy(() -> sql.execute("ALTER TABLE %s DROP COLUMN c.a".formatted(table)))
                .hasMessageContaining("must keep one of the fields");
        checkReads(table, "c IS NOT NULL", "c.b IS NULL");

        // Another program drops the field, and adds one of the same name.
        Path version = dir.resolve(table + "/metadata/v2.metadata.json");
        Files.writeString(
                version, Files.readString(version).replace("\"id\":4,\"name\":\"a\"", "\"id\":6,\"name\":\"a\""));
        assertThatThrownBy(() -> sql.run("SELECT c FROM " + table)).hasMessageContaining("only dropped fields");
    }

    @Test
    void anOldVersionIsReadAlthoughALaterPartitionHasTheNameOfItsColumn() {
        String table = create("PARQUET", null, "integer", List.of("10", "20"));
        String first = asItIsNow(table);
        sql.execute("ALTER TABLE %s DROP COLUMN c".formatted(table));
        sql.execute("ALTER TABLE %s RENAME COLUMN id TO c".formatted(table));
        sql.execute("ALTER TABLE %s SET PROPERTIES partitioning = ARRAY['c']".formatted(table));
        sql.execute("INSERT INTO %s VALUES (5, false)".formatted(table));

        checkReads(first, "c = 10", "id = 1");
    }

    @Test
    void aRollbackBringsBackNoRowsOfOtherFields() {
        String table = create("PARQUET", null, "row(a integer)", List.of("ROW(1)"));
        String rollback = "ALTER TABLE %s EXECUTE rollback_to_snapshot(%s)".formatted(table, snapshot(table));
        sql.execute("CREATE OR REPLACE TABLE %s AS SELECT 1 id, CAST(ROW(2) AS row(k integer)) c".formatted(table));

        assertThatThrownBy(() -> sql.execute(rollback)).hasMessageContaining("Nothing was changed");

        checkReads(table, "c.k = 2");
    }

    @Test
    void aRollbackBringsBackNoFilesOfOtherTypes() {
        String table = create("PARQUET", null, "integer", List.of("20240102"));
        String rollback = "ALTER TABLE %s EXECUTE rollback_to_snapshot(%s)".formatted(table, snapshot(table));
        sql.execute("CREATE OR REPLACE TABLE %s AS SELECT 1 id, BIGINT '5' c".formatted(table));
        sql.execute(rollback);
        assertThat(sql.column("SELECT c FROM " + table)).containsExactly(20240102L);
        sql.execute("CREATE OR REPLACE TABLE %s AS SELECT 1 id, DATE '2024-01-02' c".formatted(table));

        assertThatThrownBy(() -> sql.execute(rollback)).hasMessageContaining("Nothing was changed");

        assertThat(sql.column("SELECT CAST(c AS varchar) FROM " + table)).containsExactly("2024-01-02");
    }

    @Test
    void expiringOneDeletionVectorKeepsTheOthersOfItsFile() throws IOException {
        sql.execute("""
                CREATE TABLE vectors WITH (format_version = 3, partitioning = ARRAY['p']) AS
                SELECT id, id % 2 p FROM UNNEST(sequence(1, 6)) t(id)
                """);
        sql.execute("DELETE FROM vectors WHERE id IN (1, 2)");
        sql.execute("DELETE FROM vectors WHERE id = 3");
        sql.execute("INSERT INTO vectors VALUES (7, 1)");
        try (Stream<Path> files = Files.list(dir.resolve("vectors/metadata"))) {
            for (Path version :
                    files.filter(file -> file.toString().endsWith(".json")).toList()) {
                Files.writeString(
                        version, Files.readString(version).replaceAll("-ms\":\\d{13}", "-ms\":1000000000000"));
            }
        }

        sql.execute("ALTER TABLE vectors EXECUTE expire_snapshots");

        assertThat(sql.longValue("SELECT count(*) FROM \"vectors$snapshots\"")).isOne();
        assertThat(matching("vectors", "true")).containsExactly(4L, 5L, 6L, 7L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"timestamp(6)", "timestamp(6) with time zone", "timestamp(9)", "timestamp(9) with time zone"})
    void orcKeepsATimeBefore1970OrRefusesIt(String type) {
        String table = "t" + tables++;
        String time = "CAST(TIMESTAMP '%s UTC' AS " + type + ")";
        String disputed = "1965-05-05 12:00:00.000500";
        String times = Stream.of(
                        "1965-05-05 12:00:00",
                        disputed,
                        "1965-05-05 12:00:00.001500",
                        "1969-12-31 23:59:58.999999",
                        "1969-12-31 23:59:59",
                        "1970-01-01 00:00:00.000500")
                .filter(text -> type.contains("zone") || !text.equals(disputed))
                .map(time::formatted)
                .collect(Collectors.joining(", ", "(VALUES ", ") t(c)"));
        sql.execute("CREATE TABLE %s WITH (format = 'ORC', format_version = 3) AS SELECT c FROM %s"
                .formatted(table, times));

        String last = "1969-12-31 23:59:59.5";
        for (String refused : type.contains("zone") ? List.of(last) : List.of(last, disputed)) {
            assertThatThrownBy(() -> sql.execute("INSERT INTO %s VALUES %s".formatted(table, time.formatted(refused))))
                    .hasMessageContaining("ORC cannot hold");
        }

        String texts = "SELECT CAST(c AS varchar) FROM %s ORDER BY c";
        assertThat(sql.column(texts.formatted(table))).isEqualTo(sql.column(texts.formatted(times)));
    }

    @ParameterizedTest
    @CsvSource({"4, -99.5", "20, -999999999999999999.5"})
    void aDecimalWhoseTruncationHasADigitTooManyIsRefused(int digits, String value) {
        String table =
                create("PARQUET", "truncate(c, 1000)", "decimal(%d, 2)".formatted(digits), List.of("-90", "5", "NULL"));

        assertThatThrownBy(() -> sql.execute("INSERT INTO %s (c) VALUES %s".formatted(table, value)))
                .hasMessageContaining("which is too low for");
        checkReads(table, "c >= " + value, "c IN (5, %s)".formatted(value), "c <> " + value);
    }

    @Test
    void anEqualityDeleteByANestedFieldIsRefused() {
        String table = create("PARQUET", null, "row(a integer)", List.of("ROW(1)", "ROW(2)"));
        deleteByKey(table, "c.a", "2");

        for (String statement : List.of("TABLE %s", "ALTER TABLE %s EXECUTE optimize")) {
            assertThatThrownBy(() -> sql.run(statement.formatted(table))).hasMessageContaining("by a nested");
        }
    }

    @Test
    void aDeleteCountsTheRowsThatEqualityDeletesHaveLeft() {
        String table = create("PARQUET", null, "integer", List.of("1", "1", "1", "2", "3"));
        deleteByKey(table, "c", "1");

        assertThat(sql.execute("DELETE FROM " + table)).isEqualTo(2);
        assertThat(matching(table, "true")).isEmpty();
    }

    @Test
    void theKeyOfAnEqualityDeleteStaysUntilItIsApplied() {
        String table = create("PARQUET", null, "integer", List.of("1", "2"));
        deleteByKey(table, "c", "1");
        String drop = "ALTER TABLE %s DROP COLUMN ".formatted(table);
        sql.execute(drop + "changed");

        assertThatThrownBy(() -> sql.execute(drop + "c")).hasMessageContaining("optimize the table first");

        sql.execute("ALTER TABLE %s EXECUTE optimize".formatted(table));
        sql.execute(drop + "c");
        assertThat(matching(table, "true")).containsExactly(1);
    }

    @Test
    void noRollbackBringsBackAnEqualityDeleteWhoseKeyIsGone() {
        String table = create("PARQUET", null, "integer", List.of("1", "2"));
        String rollback = "ALTER TABLE %s EXECUTE rollback_to_snapshot(%s)";
        Object first = snapshot(table);
        deleteByKey(table, "c", "1");
        Object keyed = snapshot(table);
        sql.execute("ALTER TABLE %s EXECUTE optimize".formatted(table));
        sql.execute("ALTER TABLE %s DROP COLUMN c".formatted(table));

        assertThatThrownBy(() -> sql.execute(rollback.formatted(table, keyed)))
                .hasMessageContaining("has since been dropped");
        assertThat(matching(table, "true")).containsExactly(1);

        sql.execute(rollback.formatted(table, first));
        assertThat(matching(table, "true")).containsExactly(0, 1);
    }

    @Test
    void aTableThatIsLikeAnotherGetsItsPropertiesButNotItsFolders() {
        sql.execute(
                "CREATE TABLE model WITH (format = 'ORC', data_location = 'file://%s/model/data/rows') AS SELECT 1 x"
                        .formatted(dir));
        sql.execute("CREATE TABLE likeness (LIKE model INCLUDING PROPERTIES)");
        sql.execute("INSERT INTO likeness VALUES 2");

        assertThat((String) sql.value("SELECT \"$path\" FROM likeness"))
                .contains("/likeness/data/")
                .endsWith(".orc");
    }

    @Test
    void aReplacementInAnEarlierFormatIsRefusedPlainly() {
        sql.execute("CREATE TABLE newest (a integer) WITH (format_version = 3)");

        assertThatThrownBy(() -> sql.execute("CREATE OR REPLACE TABLE newest (b integer)"))
                .hasMessageContaining("give it format_version = 3");

        sql.execute("CREATE OR REPLACE TABLE newest (b integer) WITH (format_version = 3)");
    }

    /** Polars leaves the pages with a NaN out of its bounds, and all the zeros of this file are in those. */
    @Test
    void falseBoundsThatAnotherProgramHasRegisteredHideNoRow() {
        String table = "t" + tables++;
        sql.execute(
                "CREATE TABLE %s (id bigint, d double, r real, place row(x double), changed boolean)".formatted(table));
        String file = Distribution.sourceRoot() + "/testing/acceptance/src/test/resources/polars-runs.parquet";
        commitAsAnotherProgram("AddFile", table, file, "120", "d", "r", "place.x");

        checkReads(table, "d < 1", "d = 0", "r < 1", "place.x < 1", "d NOT IN (1, 2)");
        String join = "SELECT count(*) FROM %s JOIN (SELECT min(d) d FROM %1$s) USING (d)";
        assertThat(sql.longValue(join.formatted(table))).isEqualTo(19);
        assertThat(sql.column("SELECT data.d.min FROM \"%s$partitions\"".formatted(table)))
                .doesNotContain(1.0);
        checkChanges(table, "d < 1");
    }

    @ParameterizedTest
    @CsvSource({"PARQUET, varchar", "ORC, timestamp(9)", "ORC, timestamp(9) with time zone"})
    void norDoFalseBoundsOfTextsAndNanoseconds(String format, String type) {
        String table = "t" + tables++;
        String value = "CAST('2026-03-06 00:00:00' AS %s)".formatted(type);
        sql.execute("CREATE TABLE %s WITH (format = '%s', format_version = 3) AS SELECT %s AS c"
                .formatted(table, format, value));
        commitAsAnotherProgram("Misdescribe", table);

        for (String condition : List.of("c = " + value, "c IS NOT NULL")) {
            assertThat(sql.rows("SELECT c FROM %s WHERE %s".formatted(table, condition)))
                    .hasSize(1);
        }
    }

    @Test
    void anAddedFileKeepsItsUnsignedNumbers() {
        String table = withNarrowFile("size bigint");

        assertThat(sql.column("SELECT size FROM %s ORDER BY id".formatted(table)))
                .containsExactly(1L, null, 4_000_000_000L);
        checkReads(table, "size > 5", "size = 1", "size = 4000000000", "size IS NULL");
    }

    @Test
    void anAddedFileMayHaveItsInstantsInMilliseconds() {
        String table = withNarrowFile("seen timestamp(6) with time zone, visits array(timestamp(6) with time zone)");
        String early = "1969-12-31 23:59:59.999000 UTC";
        String late = "2026-03-01 12:00:00.123000 UTC";

        assertThat(sql.column("SELECT CAST(seen AS varchar) FROM %s ORDER BY id".formatted(table)))
                .containsExactly(early, null, late);
        assertThat(sql.column("SELECT array_join(CAST(visits AS array(varchar)), '|', '-') FROM %s ORDER BY id"
                        .formatted(table)))
                .containsExactly(early + "|-", "", late);
        checkReads(table, "seen = TIMESTAMP '" + late + "'", "seen < TIMESTAMP '" + late + "'");
    }

    private static String withNarrowFile(String columns) {
        String table = "t" + tables++;
        sql.execute("CREATE TABLE %s (id integer, %s)".formatted(table, columns));
        commitAsAnotherProgram("AddFile", table, narrowFile().toString(), "3");
        return table;
    }

    private static Path narrowFile() {
        return Path.of(Distribution.sourceRoot() + "/testing/acceptance/src/test/resources/pyarrow-narrow.parquet");
    }

    @Test
    @KnownBug(value = "folders-name-hides-a-files-own-column", failsWith = "the file's own values")
    void aFoldersNameDoesNotHideAColumnOfItsFile(@TempDir Path folder) throws IOException {
        Files.copy(
                narrowFile(),
                Files.createDirectories(folder.resolve("t/size=1")).resolve("part.parquet"));
        sql.execute("CREATE CATALOG named USING parquet WITH (location = 'file://%s')".formatted(folder));

        assertThat(sql.column("SELECT size FROM named.main.t ORDER BY id"))
                .as("the file's own values")
                .containsExactly(1L, null, 4_000_000_000L);
    }

    @Test
    void aVersionMayBeNumberedByItsTimeInMilliseconds() throws IOException {
        String table = "t" + tables++;
        sql.execute("CREATE TABLE %s (id integer)".formatted(table));
        Files.copy(
                dir.resolve(table + "/metadata/v1.metadata.json"),
                Files.createDirectories(dir.resolve("timed/metadata")).resolve("v1767225600000.metadata.json"));

        assertThat(sql.longValue("SELECT count(id) FROM timed")).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"PARQUET", "ORC", "AVRO"})
    void aColumnOfFixedBytesIsReadAndChanged(String format) throws IOException {
        String table = "t" + tables++;
        sql.execute("CREATE TABLE %s (id integer, c varbinary, changed boolean) WITH (format = '%s')"
                .formatted(table, format));
        Path version = dir.resolve(table + "/metadata/v1.metadata.json");
        Files.writeString(version, Files.readString(version).replace("\"binary\"", "\"fixed[2]\""));
        sql.execute(
                "INSERT INTO %s VALUES (0, X'6162', false), (1, X'FF00', false), (2, NULL, false)".formatted(table));

        checkReads(table, "c = X'6162'", "c > X'7F00'");
        checkChanges(table, "c = X'FF00'");
    }

    /** Iceberg's library takes the first pair for an empty range of keys. */
    @ParameterizedTest
    @ValueSource(strings = {"f", "7"})
    void aRowThatAnotherProgramHasDeletedByItsKeyStaysDeleted(String greatest) {
        String table = "t" + tables++;
        String rest = "0000000-0000-0000-0000-000000000000";
        sql.execute(
                "CREATE TABLE %s AS SELECT CAST(first || '%s' AS uuid) AS key, 1 AS state FROM (VALUES '1', '%s') t(first)"
                        .formatted(table, rest, greatest));
        commitAsAnotherProgram("DeleteByRow", table, "1" + rest, "2");

        for (String condition : List.of("true", "state = 1")) {
            assertThat(sql.column("SELECT CAST(key AS varchar) FROM %s WHERE %s".formatted(table, condition)))
                    .containsExactly(greatest + rest);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"PARQUET", "ORC"})
    void theFloatingBoundsOfWeftsOwnFilesStillSkipThem(String format) throws IOException {
        String table = create(format, null, "double", List.of("1e0", "2e0"));
        try (Stream<Path> files = Files.list(dir.resolve(table + "/data"))) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
        }

        assertThat(sql.rows("SELECT id FROM %s WHERE c < 0".formatted(table))).isEmpty();
    }

    private static void deleteByKey(String table, String key, String value) {
        commitAsAnotherProgram("DeleteByKey", table, key, value);
    }

    private static void commitAsAnotherProgram(String program, String table, String... arguments) {
        Path libraries = Distribution.launcher().getParent().resolveSibling("lib");
        Stream<String> command = Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                "%1$s/lake/*:%1$s/third-party/*".formatted(libraries),
                "%s/testing/acceptance/src/test/iceberg/%s.java".formatted(Distribution.sourceRoot(), program),
                dir.resolve(table).toString());
        Command.run(Stream.concat(command, Stream.of(arguments)).toArray(String[]::new))
                .orThrow();
    }

    private static Object snapshot(String table) {
        return sql.value("SELECT snapshot_id FROM \"%s$refs\"".formatted(table));
    }

    private static String asItIsNow(String table) {
        return table + " FOR VERSION AS OF " + snapshot(table);
    }

    /** Makes a table whose column {@code c} has these values. One statement writes them, so they share a manifest. */
    @Test
    void twoDistinctCountsSeeOneSample() {
        sql.execute("CREATE TABLE twins AS SELECT id, id AS twin FROM UNNEST(sequence(1, 10000)) t(id)");
        for (String rows : List.of("twins TABLESAMPLE BERNOULLI (50)", "twins WHERE random(2) = 0")) {
            assertThat(sql.longValue(
                            "WITH SESSION distinct_aggregations_strategy = 'SPLIT_TO_SUBQUERIES' SELECT sum(DISTINCT id) - sum(DISTINCT twin) FROM "
                                    + rows))
                    .as(rows)
                    .isZero();
        }
    }

    @Test
    void aJoinOnBucketsOfDecimalsKeepsItsRows() {
        String prices =
                "SELECT CAST(a * 1000 + b AS decimal(12, 2)) AS price FROM UNNEST(sequence(0, 299)) p(a), UNNEST(sequence(0, 999)) q(b)";
        sql.execute("CREATE TABLE bucketed WITH (partitioning = ARRAY['bucket(price, 16)']) AS " + prices);
        sql.execute("CREATE TABLE unbucketed WITH (partitioning = ARRAY['truncate(price, 4000000)']) AS " + prices);
        sql.execute("INSERT INTO unbucketed SELECT * FROM bucketed");

        assertThat(
                        sql.longValue(
                                "WITH SESSION join_distribution_type = 'PARTITIONED', join_reordering_strategy = 'NONE', task_concurrency = 8 SELECT count(*) FROM bucketed JOIN unbucketed USING (price)"))
                .isEqualTo(600_000);
    }

    @Test
    void theHistoryHasARollback() {
        String table = create("PARQUET", null, "integer", List.of("1"));
        String history = "SELECT snapshot_id FROM \"%s$history\" ORDER BY made_current_at".formatted(table);
        Object first = sql.value(history);
        sql.execute("DELETE FROM " + table);
        sql.execute("ALTER TABLE %s EXECUTE rollback_to_snapshot(%s)".formatted(table, first));

        assertThat(sql.column(history)).hasSize(3).startsWith(first).endsWith(first);
    }

    private static String create(String format, String partition, String type, List<String> values) {
        String table = "t" + tables++;
        String rows = IntStream.range(0, values.size())
                .mapToObj(id -> "(%d, CAST(%s AS %s), false)".formatted(id, values.get(id), type))
                .collect(Collectors.joining(", "));
        sql.execute(
                "CREATE TABLE %s WITH (format = '%s', partitioning = ARRAY[%s]) AS SELECT * FROM (VALUES %s) t(id, c, changed)"
                        .formatted(table, format, partition == null ? "" : "'" + partition + "'", rows));
        return table;
    }

    /** The rows for which a condition is true, found without a filter that could skip any. */
    private static List<Object> matching(String table, String condition) {
        return sql.rows("SELECT id, %s FROM %s ORDER BY id".formatted(condition, table)).stream()
                .filter(row -> Boolean.TRUE.equals(row.get(1)))
                .map(List::getFirst)
                .toList();
    }

    private static void checkReads(String table, String... conditions) {
        for (String condition : conditions) {
            assertThat(sql.column("SELECT id FROM %s WHERE %s ORDER BY id".formatted(table, condition)))
                    .as(condition)
                    .isNotEmpty()
                    .isEqualTo(matching(table, condition));
        }
    }

    /** Reads, updates, and then deletes the rows that meet a condition. */
    private static void checkChanges(String table, String condition) {
        List<Object> matching = matching(table, condition);
        List<Object> others = new ArrayList<>(matching(table, "true"));
        others.removeAll(matching);
        checkReads(table, condition);

        sql.execute("UPDATE %s SET changed = true WHERE %s".formatted(table, condition));
        assertThat(matching(table, "changed")).as("updated").isEqualTo(matching);

        sql.execute("DELETE FROM %s WHERE %s".formatted(table, condition));
        assertThat(matching(table, "true")).as("left").isEqualTo(others);
    }
}

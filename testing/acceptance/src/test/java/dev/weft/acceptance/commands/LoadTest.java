package dev.weft.acceptance.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import dev.weft.acceptance.lake.DamagedParquet;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

final class LoadTest {
    /** Enough rows for several pieces. Each record takes two lines. */
    private static final long MANY = 300_000;

    private static final Path PYARROW_SAMPLE =
            Path.of("src/test/resources/pyarrow-sample.parquet").toAbsolutePath();

    private static Sql sql;

    @TempDir
    private Path dir;

    @BeforeAll
    static void connect() {
        sql = LocalCluster.shared().connectToNewSchema("loading");
    }

    @AfterAll
    static void disconnect() {
        sql.close();
    }

    @Test
    void infersTypesFromEveryRowAndLoadsEachOnce() throws IOException {
        Path file = manyRows("0,0.5,last,2026-01-01,");
        assertThat(load("many", file).orThrow().out()).startsWith("Loaded 300,001 rows into the new table");
        assertThat(types("many")).containsExactly("bigint", "double", "varchar", "date", "array(real)");
        assertThat(sql.rows("""
                        SELECT count(DISTINCT id), sum(id), sum(amount), count(vector),
                               count_if(note = 'a "note",' || chr(10) || 'of two lines' AND vector[2] = id % 7)
                        FROM many""").getFirst()).containsExactly(MANY + 1, MANY * (MANY + 1) / 2, MANY + 0.5, MANY, MANY);
    }

    @Test
    void aBadRowIsNamedAndNothingIsLoaded() throws IOException {
        sql.execute("CREATE TABLE strict (id bigint, amount integer, note varchar, day date, vector array(real))");
        Path file = manyRows("0,lots,last,2026-01-01,");
        Command load = load("strict", file);
        assertThat(load.exitCode()).isOne();
        assertThat(load.messages().lines())
                .containsExactly("weft: " + file + ", line 600002, column 2 (amount): 'lots' is not a valid integer");
        assertThat(sql.longValue("SELECT count(*) FROM strict")).isZero();

        assertThat(load("unborn", write("short.csv", "a,b\n1,2\n3\n")).messages())
                .contains("short.csv, line 3, column 2 (b)");
        assertThat(sql.column("SHOW TABLES")).doesNotContain("unborn");
    }

    @Test
    void appendsSeveralFilesByColumnName() throws IOException {
        sql.execute("CREATE TABLE parcels (id integer, tag uuid, price decimal(6, 2), note varchar)");
        Path zipped = Files.write(dir.resolve("more.tsv.gz"), gzip("price\ttag\tid\n\t\t2\n"));
        String tag = "12151fd2-7586-11e9-8f9e-2a86e4085a59";
        load("parcels", write("first.tsv", "Price\tTag\tID\n1.5\t" + tag + "\t1\n"), zipped)
                .orThrow();
        assertThat(sql.rows("SELECT id, CAST(tag AS varchar), CAST(price AS varchar), note FROM parcels ORDER BY id"))
                .containsExactly(Arrays.asList(1, tag, "1.50", null), Arrays.asList(2, null, null, null));
        assertThat(load("parcels", write("odd.csv", "id,colour\n1,red\n")).messages())
                .isEqualTo("weft: the table parcels has no column named colour\n");
    }

    @Test
    void jsonIsParsedAndTextIsNeverCutShort() throws IOException {
        sql.execute("CREATE TABLE coded (code char(2), facts json)");

        load("coded", write("fits.csv", "code,facts\nab,[7]\n")).orThrow();
        assertThat(load("coded", write("long.csv", "code,facts\nabc,\n")).messages())
                .contains("line 2, column 1 (code): 'abc' is not a valid char(2)");

        assertThat(sql.rows("SELECT code, json_extract_scalar(facts, '$[0]') FROM coded"))
                .containsExactly(List.of("ab", "7"));
    }

    /** Such files are what {@code bgzip} and {@code cat} make. */
    @Test
    void aGzipFileOfSeveralPartsIsLoadedWholeOrNotAtAll() throws IOException {
        byte[] first = gzip("n\n1\n");
        byte[] both = Bytes.concat(first, gzip("2\n"));
        Path file = Files.write(dir.resolve("parts.csv.gz"), both);
        assertThat(load("parts", file).orThrow().out()).startsWith("Loaded 2 rows");

        both[first.length] ^= 1;
        assertThat(load("parts", Files.write(file, both)).messages()).startsWith("weft: " + file + ": ");
        assertThat(sql.longValue("SELECT count(*) FROM parts")).isEqualTo(2);
    }

    @Test
    void theSchemaMayBeNamedInAnyCase() throws IOException {
        sql.execute("CREATE TABLE cased (n bigint)");
        Path file = write("cased.csv", "n\n1\n");

        assertThat(LocalCluster.shared()
                        .weft("load", "--schema=Loading", "cased", file.toString())
                        .orThrow()
                        .out())
                .startsWith("Loaded 1 rows into cased");
    }

    @Test
    void loadsParquetFromAnotherWriter() {
        load("arrow", PYARROW_SAMPLE).orThrow();
        load("arrow", PYARROW_SAMPLE).orThrow();
        assertThat(sql.longValue("SELECT count(*) FROM arrow")).isEqualTo(6);
        assertThat(LocalCluster.shared()
                        .weft("sql", "--format=csv", "-e", "SELECT DISTINCT * FROM loading.arrow ORDER BY id")
                        .out())
                .isEqualTo("""
                        id,small,name,price,day,moment,instant,vector,terms,place
                        1,255,é,1.50,2026-03-01,2026-03-01 10:00:00.123456,2026-03-01 10:00:00.123456 UTC,"[0.5,null]",{a=1.0},"{x=1, y=north}"
                        2,0,"",-2.25,1960-01-01,,,[],{},"{x=NULL, y=NULL}"
                        3,,,,,,,,,
                        """);
    }

    @Test
    void refusesADamagedParquetFile() throws IOException {
        Path cut = Files.write(dir.resolve("cut.parquet"), Arrays.copyOf(Files.readAllBytes(PYARROW_SAMPLE), 500));
        assertThat(load("cut", cut).messages()).startsWith("weft: " + cut).hasLineCount(1);
    }

    @Test
    void foldersNameColumns() throws IOException {
        for (String origin : List.of("O%2FRD", "__HIVE_DEFAULT_PARTITION__")) {
            Path folder = Files.createDirectories(dir.resolve("hive/Origin=" + origin + "/year=2026"));
            Files.copy(PYARROW_SAMPLE, folder.resolve("part.parquet"));
        }
        write("hive/_SUCCESS", "not data");
        load("hive", dir.resolve("hive")).orThrow();
        load("hive", dir.resolve("hive/Origin=O%2FRD/year=2026/part.parquet")).orThrow();
        assertThat(sql.rows("SELECT origin, year, count(*) FROM hive GROUP BY 1, 2 ORDER BY 1"))
                .containsExactly(List.of("O/RD", 2026L, 6L), Arrays.asList(null, 2026L, 3L));

        Files.createDirectory(dir.resolve("hive/_delta_log"));
        assertThat(load("hive", dir.resolve("hive")).messages()).contains("may hold deleted or uncommitted rows");
    }

    @Test
    void namesArePrintedWithTheQuotesThatTheyNeed() throws IOException {
        assertThat(load("quoted", write("quoted.csv", "Species,Cost Total $\nGull,300\n"))
                        .orThrow()
                        .out())
                .contains("Columns: species varchar, \"cost total $\" bigint");
    }

    @Test
    void theFirstLineIsTheHeaderAndIsShownUnlessTheUserConfirmsIt() throws IOException {
        Path words = write("words.csv", "Ann,red\nBob,blue\n");
        assertThat(load("words", words).orThrow().out())
                .contains("Loaded 1 rows", "with the names Ann, red.", "--columns");
        assertThat(load("named", words, Path.of("--columns=name,colour"))
                        .orThrow()
                        .out())
                .contains("Loaded 2 rows")
                .doesNotContain("header");
        assertThat(load("sure", write("sure.csv", "name,age,,\nBob,3,,\n"), Path.of("--header"))
                        .orThrow()
                        .out())
                .endsWith("Columns: name varchar, age bigint\n");
        List<String> headless = List.of(
                "1,2\n3,4\n",
                "Ann,unknown\nBob,3\n",
                "Ann,31\nBob,40\n",
                "Ann,,red\nBob,3,blue\n",
                "x,2026-01-01\ny,2026-01-02\n");
        for (int file = 0; file < headless.size(); file++) {
            assertThat(load("headless" + file, write("headless.csv", headless.get(file)))
                            .orThrow()
                            .out())
                    .as(headless.get(file))
                    .contains("The first line was taken for the header");
        }
    }

    @Test
    void numbersThatMayMeanSomethingElseAreKeptAsTextOrRefused() throws IOException {
        Path stock = write("stock.csv", "pieces;price;dial\n1.250;3,50;+47\n980;12,00;+1\n;;\nNA;;\n");
        assertThat(load("stock", stock).orThrow().out())
                .contains("pieces varchar, price varchar, dial varchar")
                .contains("'1.250' (" + stock + ", line 2)", "--decimal-mark comma.", "--codes-as-numbers")
                .contains("1 rows of bare delimiters");

        sql.execute("CREATE TABLE counted (pieces double, price varchar, dial varchar)");
        assertThat(load("counted", stock).messages()).contains("line 2, column pieces: '1.250'", "--decimal-mark");
        Path comma = Path.of("--decimal-mark=comma");
        assertThat(load("priced", stock, comma).messages()).contains("line 5, column pieces: 'NA'", "--null NA");
        load("priced", stock, comma, Path.of("--null=NA")).orThrow();
        assertThat(sql.rows("TABLE priced ORDER BY dial LIMIT 2"))
                .containsExactly(List.of(980L, 12.0, "+1"), List.of(1250L, 3.5, "+47"));
    }

    @Test
    void jsonKeysBecomeColumns() throws IOException {
        Path lines = write("a.txt", """
                {"Id": 9007199254740993, "zip": "0123", "v": [0.5, 1]}

                {"id": 2, "zip": "456", "day": "2026/03/01", "more": {"k": 0.12345678901234567890}}
                """);
        assertThat(load("keys", lines).orThrow().out())
                .contains("id bigint, zip varchar, v array(real), day date, more varchar");
        load("keys", write("b.json", "[\n  {\n    \"id\": 3\n  },\n  {\"id\": null}\n]"))
                .orThrow();
        assertThat(sql.rows("SELECT id, zip, more FROM keys ORDER BY id"))
                .containsExactly(
                        List.of(2L, "456", "{\"k\": 0.12345678901234567890}"), Arrays.asList(3L, null, null),
                        Arrays.asList(9007199254740993L, "0123", null), Arrays.asList(null, null, null));
        assertThat(load("keys", write("c.jsonl", "{\"id\": 4}\n{\"colour\": 1}"))
                        .messages())
                .contains("c.jsonl, line 2: the table has no column named colour");
    }

    @Test
    void findsTheEncodingDelimiterAndOrderOfDates() throws IOException {
        String text = "name;day\r\nJosé, Jr;03/04/2026\r\nZoë;13/04/2026\r\n";
        load("found", Files.writeString(dir.resolve("wide.csv"), "\uFEFF" + text, UTF_16LE))
                .orThrow();
        Path latin = Files.writeString(dir.resolve("latin.csv"), text, ISO_8859_1);
        assertThat(load("found", latin).messages()).contains("line 2", "--encoding");
        assertThat(load("found", latin, Path.of("--encoding=latin1")).messages())
                .contains("line 2", "--date-order");
        load("found", latin, Path.of("--encoding=latin1"), Path.of("--date-order=dmy"))
                .orThrow();
        assertThat(sql.rows("SELECT name, CAST(day AS varchar), count(*) FROM found GROUP BY 1, 2 ORDER BY 1"))
                .containsExactly(List.of("José, Jr", "2026-04-03", 2L), List.of("Zoë", "2026-04-13", 2L));

        assertThat(load("wrong", Files.writeString(dir.resolve("bare.csv"), "a\n1\n", UTF_16LE))
                        .messages())
                .contains("--encoding");
        assertThat(sql.column("SHOW TABLES")).doesNotContain("wrong");
    }

    @Test
    void setsAsideAsManyBadRowsAsAllowed() throws IOException {
        sql.execute("CREATE TABLE lenient (id bigint, v array(real))");
        Path file = write("some.csv", "id,v\n1,[1]\n2,\"[2, x]\"\n3\n\"4\"4,\n5,\n");
        Path bad = dir.resolve("bad.jsonl");
        Path where = Path.of("--bad-rows-file=" + bad);
        assertThat(load("lenient", file, where, Path.of("--max-bad-rows=2")).messages())
                .contains("more than 2 rows are bad");
        assertThat(bad).doesNotExist();
        assertThat(load("lenient", file, where, Path.of("--max-bad-rows=3"))
                        .orThrow()
                        .out())
                .contains("Set aside 3 bad rows");
        assertThat(sql.column("SELECT id FROM lenient")).containsExactlyInAnyOrder(1L, 5L);
        assertThat(Files.readAllLines(bad)).hasSize(3).element(1).asString().contains("\"line\":4", "\"record\":\"3\"");
    }

    @Test
    void theFileOfBadRowsKeepsItsLinkAndItsPermissions() throws IOException {
        sql.execute("CREATE TABLE discreet (id bigint)");
        Path bad = Files.createFile(
                dir.resolve("private.jsonl"),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Path link = Files.createSymbolicLink(dir.resolve("latest.jsonl"), bad);
        load(
                        "discreet",
                        write("one.csv", "id\n1\nx\n"),
                        Path.of("--bad-rows-file=" + link),
                        Path.of("--max-bad-rows=1"))
                .orThrow();
        assertThat(link).isSymbolicLink();
        assertThat(Files.readAllLines(bad)).hasSize(1);
        assertThat(Files.getPosixFilePermissions(bad)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void parquetIsNotBentToFitATable() {
        String columns = "id bigint, small integer, name varchar, price %s, day date, moment timestamp(6),"
                + " instant timestamp(6) with time zone, vector array(real), terms map(varchar, double), place %s";
        sql.execute("CREATE TABLE whole (" + columns.formatted("bigint", "row(x bigint, y varchar)") + ")");
        assertThat(load("whole", PYARROW_SAMPLE).messages()).contains("price holds a value that is not a valid bigint");
        sql.execute("CREATE TABLE renamed (" + columns.formatted("double", "row(y bigint, x varchar)") + ")");
        assertThat(load("renamed", PYARROW_SAMPLE).messages()).contains("the column place is row(");
    }

    @Test
    void eachFieldOfAParquetRowIsGuardedByItself() {
        Path file = dir.resolve("row.parquet");
        LocalCluster.shared()
                .weft(
                        "unload",
                        "--query=SELECT ARRAY[CAST(ROW(1.5, 3) AS row(amount double, price integer))] v",
                        file.toString())
                .orThrow();
        sql.execute("CREATE TABLE rounding (v array(row(amount integer, price double)))");
        assertThat(load("rounding", file).messages()).contains("v holds a value that is not a valid array(row(");
        sql.execute("CREATE TABLE keeping (v array(row(amount real, price double)))");
        load("keeping", file).orThrow();
        assertThat(sql.rows("SELECT v[1].amount, v[1].price FROM keeping")).containsExactly(List.of(1.5f, 3.0));
    }

    @Test
    void parquetLosesNoSpacesToAShortColumn() {
        Path file = dir.resolve("spaced.parquet");
        LocalCluster.shared()
                .weft("unload", "--query=SELECT ARRAY[U&'\\00e6\\00f8  '] t", file.toString())
                .orThrow();
        sql.execute("CREATE TABLE clipping (t array(varchar(3)))");
        assertThat(load("clipping", file).messages()).contains("t holds a value that is not a valid array(varchar(3))");
        sql.execute("CREATE TABLE roomy (t array(varchar(4)))");
        load("roomy", file).orThrow();
        assertThat(sql.column("SELECT t[1] FROM roomy")).containsExactly("æø  ");
    }

    @Test
    void aValueInAMapIsKeptOrRefusedAsAColumnsIs() throws IOException {
        sql.execute("CREATE TABLE mapped (counts map(varchar, integer), notes map(varchar, varchar))");
        assertThat(load("mapped", write("half.jsonl", "{\"counts\": {\"k\": 1.5}}"))
                        .messages())
                .contains("is not a valid map(varchar, integer)");
        load("mapped", write("long.jsonl", "{\"notes\": {\"k\": 12345678901234567890.10}}"))
                .orThrow();
        assertThat(sql.column("SELECT notes['k'] FROM mapped")).containsExactly("12345678901234567890.10");
    }

    @ParameterizedTest
    @EnumSource
    void refusesParquetWithADamagedValue(DamagedParquet damage) throws IOException {
        assertThat(load("damaged", Files.write(dir.resolve("damaged.parquet"), damage.bytes()))
                        .messages())
                .contains(damage.complaint());
    }

    @Test
    void aFolderGivesItsValueOnlyToRowsThatLackTheColumn() throws IOException {
        sql.execute("CREATE TABLE regions (id integer, v varchar)");
        load("regions", write("csv/v=eu/a.csv", "id,v\n1,\n2,us\n")).orThrow();
        assertThat(sql.column("SELECT v FROM regions ORDER BY id")).containsExactly(null, "us");

        write("json/v=eu/a.jsonl", "{\"id\": 1, \"v\": \"own\"}\n{\"id\": 2, \"v\": null}\n");
        write("json/v=us/a.jsonl", "{\"id\": 3}\n");
        load("new_regions", dir.resolve("json")).orThrow();
        assertThat(sql.column("SELECT v FROM new_regions ORDER BY id")).containsExactly("own", null, "us");
    }

    @Test
    void aFoldersValueIsCheckedAsAFieldIs() throws IOException {
        sql.execute("CREATE TABLE days (v integer, day date, at timestamp(3))");
        assertThat(load("days", write("day=26-03-01/a.csv", "v\n1\n")).messages())
                .contains("the folder that names its day: '26-03-01' is not a valid date");
        Path zoned = Files.write(write("at=2026-03-01 10%3A00%3A00%2B02%3A00/a.parquet", ""), DamagedParquet.sound());
        assertThat(load("days", zoned).messages()).contains("is not a valid timestamp(3)");
        assertThat(load("days", write("day=%FF/a.csv", "v\n1\n")).messages()).contains("are not UTF-8");
        assertThat(sql.rows("TABLE days")).isEmpty();
    }

    @Test
    void everyLineThatIsSetAsideCounts() throws IOException {
        Path bad = write("bad.jsonl", "from an earlier load");
        Path where = Path.of("--bad-rows-file=" + bad);
        Path runsOn = write("runs-on.csv", "id,name\n1,\"Smith, Jo\n2,plain\n3,\"Jones, Al\"\n4,plain\n");
        assertThat(load("names", runsOn, where, Path.of("--max-bad-rows=100")).messages())
                .contains("line 2: a quote seems to be left open");

        Path closed = write("closed.csv", "id,name\n1,\"Smith, Jo\n2,plain\n3,tall 6\",extra\n4,plain\n");
        assertThat(load("names", closed, where, Path.of("--max-bad-rows=2")).messages())
                .contains("more than 2 rows are bad, counting each line");
        assertThat(load("names", closed, where, Path.of("--max-bad-rows=3"))
                        .orThrow()
                        .out())
                .contains("Set aside 1 bad rows (3 lines)");
        assertThat(sql.column("SELECT id FROM names")).containsExactly(4L);
        assertThat(dir.resolve("bad.jsonl.1")).hasContent("from an earlier load");
    }

    @Test
    void aNameThatIsNoTextLosesNoFile() {
        inShell("mkdir d; printf 'id\\n1\\n' > d/a.csv; printf 'id\\n2\\n' > d/$'M\\xfc.csv'; \"$@\" loading.latin d")
                .orThrow();
        assertThat(sql.column("TABLE latin")).containsExactlyInAnyOrder(1L, 2L);
        assertThat(inShell("mkdir -p e/$'city=Z\\xfc'; cp d/a.csv e/city*; \"$@\" loading.latin_city e")
                        .messages())
                .contains("could not be read as text; rename it");
    }

    @Test
    void aLocaleThatIsNotInstalledManglesNoName() {
        inShell("mkdir -p d/city=Oslo d/$'city=Z\\xc3\\xbc'; for c in d/*; do printf 'id\\n1\\n' > $c/a.csv; done;"
                        + " env LC_ALL= LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8 \"$@\" loading.cities d")
                .orThrow();
        assertThat(sql.column("SELECT city FROM cities")).containsExactlyInAnyOrder("Oslo", "Zü");
    }

    @Test
    void pipesWithNamesAreLoaded() {
        inShell("\"$@\" loading.piped <(echo n; seq 300000) <(echo n; seq 5)").orThrow();
        assertThat(sql.longValue("SELECT count(*) FROM piped")).isEqualTo(300_005);
    }

    @Test
    void aFolderGivesNoFileTwiceAndNoBadRows() throws IOException {
        Path link = Files.createSymbolicLink(dir.resolve("latest.csv"), write("monday.csv", "n\n1\n"));
        assertThat(load("once", dir).messages()).contains("are one file");
        Files.delete(link);
        write("once.bad-rows.jsonl", "{\"line\": 2}");
        assertThat(load("once", dir).messages()).contains("the rows that a load has set aside");
    }

    @Test
    void filesOfCsvMayHaveTheirColumnsInAnyOrderAndOfAnyName() throws IOException {
        write("orders/k=1/a.csv", "PAR1,id\n5,1\n");
        write("orders/k=2/b.csv", "id,PAR1\n2,6.5\n");
        load("orders", dir.resolve("orders")).orThrow();
        assertThat(sql.rows("TABLE orders ORDER BY id")).containsExactly(List.of(5.0, 1L, 1L), List.of(6.5, 2L, 2L));
        write("orders/k=2/b.csv", "id,PAR1\n2,x\n");
        assertThat(load("orders", dir.resolve("orders")).messages()).contains("b.csv, line 2, column 2 (par1): 'x'");
    }

    @Test
    void aTornFirstLineAndAMissingValueAreSetAside() throws IOException {
        sql.execute("CREATE TABLE torn (id bigint NOT NULL, note varchar)");
        write("torn/a.jsonl", "te\": \"cut\"}\n{\"id\": 1}\n");
        write("torn/b", "{\"id\": 3, \"note\": \"cut\n{\"id\": 2}\n{\"note\": \"x\"}\n");
        Path bad = dir.resolve("bad.jsonl");
        load("torn", dir.resolve("torn"), Path.of("--bad-rows-file=" + bad), Path.of("--max-bad-rows=3"))
                .orThrow();
        assertThat(sql.column("SELECT id FROM torn")).containsExactlyInAnyOrder(1L, 2L);
        assertThat(Files.readAllLines(bad)).hasSize(3).last().asString().contains("line 3, key id", "NOT NULL");
    }

    @Test
    void aDoubtAboutAColumnFailsALoadThatSetsRowsAside() throws IOException {
        sql.execute("CREATE TABLE amounts (id integer, v double)");
        Path file = write("amounts.csv", "id;v\n1;1.250\n2;980\n");
        assertThat(load(
                                "amounts",
                                file,
                                write("more.csv", "id;v\n3;3,50\n"),
                                Path.of("--bad-rows-file=" + dir.resolve("bad")),
                                Path.of("--max-bad-rows=1"))
                        .messages())
                .contains("line 2, column v: '1.250' may have a point");
    }

    @Test
    void aFolderKeepsItsCodesButMayPadAMonth() throws IOException {
        sql.execute("CREATE TABLE zips (v integer, n bigint)");
        assertThat(load("zips", write("n=01234/a.csv", "v\n1\n")).messages()).contains("'01234' may be a code");
        Path parquet = Files.write(dir.resolve("n=01234/a.parquet"), DamagedParquet.sound());
        assertThat(load("zips", parquet).messages()).contains("'01234' may be a code");
        assertThat(load("zips", write("n=+47/a.csv", "v\n1\n")).messages()).contains("n=+47 may be a code");
        load("zips", parquet, Path.of("--codes-as-numbers")).orThrow();
        load("zips", write("n=03/a.csv", "v\n1\n")).orThrow();
        assertThat(sql.column("SELECT n FROM zips")).containsExactlyInAnyOrder(1234L, 3L);
    }

    @Test
    void aWholeNumberInParquetIsKeptOrRefusedWhateverItsType() {
        Path file = dir.resolve("ids.parquet");
        LocalCluster.shared()
                .weft(
                        "unload",
                        "--query=SELECT ARRAY[DOUBLE '20000001'] a, CAST(9007199254740993 AS decimal(38, 10)) b, REAL '1073741824' c",
                        file.toString())
                .orThrow();
        sql.execute("CREATE TABLE narrowed (a array(real), b bigint, c real)");
        assertThat(load("narrowed", file).messages()).contains("'20000001' may be a code");
        sql.execute("CREATE TABLE floated (a array(double), b double, c real)");
        assertThat(load("floated", file).messages()).contains("'9007199254740993.0000000000' may be a code");
        sql.execute("CREATE TABLE widened (a array(double), b bigint, c decimal(18, 0))");
        load("widened", file).orThrow();
        assertThat(sql.longValue("SELECT CAST(c AS bigint) FROM widened")).isEqualTo(1_073_741_824);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            forced   @ id,day~"1","2026-03-01"                 @ [bigint, date]
            spaces   @ name,seen~bob,"2026-03-01 10:00:00"     @ [varchar, timestamp(6)]
            spaced   @ id,"seen at"~1,"2026-03-01 10:00:00"    @ [bigint, timestamp(6)]
            habitual @ "order id","größe"~"1","2.5"            @ [bigint, double]
            yearly   @ "day",2025~"2026-03-01",1               @ [date, bigint]
            lone     @ "order id"~"1"~"2"                      @ [bigint]
            numbered @ "#","2025"~"1","2026-03-01"             @ [bigint, date]
            indexed  @ ,"day"~1,"2026-03-01"                   @ [bigint, date]
            """)
    void otherProgramsQuotesMakeNoText(String table, String lines, String types) throws IOException {
        load("quotes_" + table, write("quoted.csv", lines.replace('~', '\n'))).orThrow();
        assertThat(types("quotes_" + table)).hasToString(types);
    }

    @Test
    void otherProgramsQuotesMakeNoTextOfASingleColumn() throws IOException {
        load("quotes_alone", write("quoted.csv", "n\n\"1\"\n\"2\"\n")).orThrow();
        assertThat(types("quotes_alone")).containsExactly("bigint");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            swapped @ sender,payee~ann,bob~Payee,sender~cy,di         @ in another order
            indexed @ ,sender,payee~0,ann,bob~,payee,sender~0,cy,di   @ in another order
            marked  @ "sender","payee"~ann,bob~^"payee","sender"~cy,di @ in another order
            unnamed @ ,sender,payee~0,ann,bob~,sender,payee~0,cy,di   @ the header is repeated
            quoted  @ "sender","payee"~ann,bob~^"sender","payee"~cy,di @ the header is repeated
            """)
    void theHeaderOfASecondFileIsNoRow(String table, String lines, String problem) throws IOException {
        Path file = write("joined.csv", lines.replace('~', '\n').replace('^', '\uFEFF'));
        assertThat(load("joined_" + table, file).messages()).contains("line 3", problem, "one by one");
        assertThat(sql.column("SHOW TABLES")).doesNotContain("joined_" + table);
    }

    @Test
    void aHeaderInAnotherOrderIsNotSetAsideSinceTheRowsBelowItHaveThatOrder() throws IOException {
        sql.execute("CREATE TABLE sizes (width bigint, height bigint)");
        Path file = write("joined.csv", "width,height\n1,2\nheight,width\n4,3\n");
        assertThat(load("sizes", file, Path.of("--max-bad-rows=5"), Path.of("--bad-rows-file=" + dir.resolve("bad")))
                        .messages())
                .contains("line 3", "in another order");
        assertThat(sql.longValue("SELECT count(*) FROM sizes")).isZero();
    }

    @Test
    void rowsThatOnlyResembleAHeaderAreLoaded() throws IOException {
        load("ranks", write("ranks.csv", "0,1,2\n2,0,1\n"), Path.of("--header")).orThrow();
        assertThat(sql.rows("TABLE ranks")).containsExactly(List.of(2L, 0L, 1L));

        load("pairs", write("pairs.csv", "word,next\nnext,next\nword,\n")).orThrow();
        load("pairs", write("more.csv", "next,word\n"), Path.of("--columns=word,next"))
                .orThrow();
        assertThat(sql.longValue("SELECT count(*) FROM pairs")).isEqualTo(3);
    }

    @Test
    void aRowThatEqualsTheOnlyNameIsPointedOut() throws IOException {
        assertThat(load("joined_cities", write("joined.csv", "city\nOslo\nCity\nRome\n"))
                        .orThrow()
                        .out())
                .contains("line 3", "equals the header");
    }

    @Test
    void joinedFilesOfParquetAreRefused() throws IOException {
        Path rows = dir.resolve("rows.parquet");
        Path none = dir.resolve("none.parquet");
        LocalCluster.shared()
                .weft("unload", "--query=SELECT 'PAR1PAR1' mark", rows.toString())
                .orThrow();
        LocalCluster.shared()
                .weft("unload", "--query=SELECT 'a' mark LIMIT 0", none.toString())
                .orThrow();
        load("unjoined", rows, none).orThrow();

        for (Path second : List.of(rows, none)) {
            Path joined = Files.write(
                    dir.resolve("joined.parquet"), Bytes.concat(Files.readAllBytes(rows), Files.readAllBytes(second)));
            assertThat(load("unjoined", joined).messages()).contains("joined.parquet", "one by one");
        }
        assertThat(sql.column("TABLE unjoined")).containsExactly("PAR1PAR1");
    }

    @Test
    void aColumnThatStaysTextIsToldWhatItsNumbersLack() throws IOException {
        assertThat(load("dressed", write("dressed.csv", "a,b,c\n1,1,kg\n2,2,1\n\u22123,(3),2\n"))
                        .orThrow()
                        .out())
                .contains("sign and digits in ASCII", "put a minus before it", "if it is a unit, leave its line out");
    }

    @Test
    void aNightShiftIsNoTimeWithAZone() throws IOException {
        Path file = write("shifts.csv", "id,shift\n1,2026-03-14 22:00-06:00\n");
        assertThat(load("shifts", file).orThrow().out())
                .contains("shift varchar", "'2026-03-14 22:00-06:00'", "may be a span of hours");
        sql.execute("CREATE TABLE instants (id bigint, shift timestamp with time zone)");
        assertThat(load("instants", file).messages()).contains("line 2", "may be a span of hours");
    }

    @Test
    void base64IsNotTakenForHexadecimal() throws IOException {
        sql.execute("CREATE TABLE blobs (id bigint, b varbinary, more array(varbinary))");
        Path either = write("either.csv", "id,b\n1,AAAA\n");
        Path nested = write("either.jsonl", "{\"id\": 2, \"more\": [\"AAEC\"]}\n");
        assertThat(load("blobs", either).messages()).contains("line 2", "'AAAA'", "--binary hex or base64");
        assertThat(load("blobs", nested).messages()).contains("'AAEC'", "--binary hex or base64");
        assertThat(load("blobs", write("plainly.csv", "id,b\n1,aGk=\n")).messages())
                .contains("--binary base64");

        load("blobs", either, Path.of("--binary=base64")).orThrow();
        load("blobs", nested, Path.of("--binary=base64")).orThrow();
        load("blobs", write("hex.csv", "id,b\n3,AAAA\n4,0A\n")).orThrow();
        assertThat(sql.column("SELECT to_hex(coalesce(b, more[1])) FROM blobs ORDER BY id"))
                .containsExactly("000000", "000102", "AAAA", "0A");
    }

    @Test
    void aPointThatMayGroupThousandsIsNeverReadInSilence() throws IOException {
        assertThat(load("pointed", write("commas.csv", "id,v\n1,1.250\n"))
                        .orThrow()
                        .out())
                .contains("v double", "'1.250'", "line 2) was read as a fraction", "--decimal-mark comma");
        assertThat(load("pointed", write("tabs.tsv", "id\tv\n2\t1.250\n")).messages())
                .contains("'1.250' may have a point between its thousands");
        assertThat(load("pointed", write("sure.csv", "id,v\n3,1.250\n4,0.5\n"))
                        .orThrow()
                        .out())
                .doesNotContain("fraction");
    }

    @Test
    void aClosingTotalIsLoadedOnlyIfItIsData() throws IOException {
        Path sheet = write("sheet.csv", "firm,n\nShell,1\nEni,2\nTotal,3\n,\n");
        assertThat(load("firms", sheet, write("next.csv", "firm,n\nBP,4\n")).messages())
                .contains("sheet.csv, line 4", "'Total'", "--keep-total");
        load("firms", sheet, Path.of("--keep-total")).orThrow();

        Path unloaded = dir.resolve("firms.csv");
        LocalCluster.shared()
                .weft("unload", "--query=SELECT * FROM loading.firms WHERE n > 0 ORDER BY n", unloaded.toString())
                .orThrow();
        load("firms", unloaded).orThrow();
        assertThat(sql.longValue("SELECT sum(n) FROM firms")).isEqualTo(12);
    }

    @Test
    void anUnloadedTotalIsDataUnderAHeaderThatCannotBeSigned() throws IOException {
        Path unloaded = dir.resolve("shares.csv");
        String report = "SELECT * FROM (VALUES ('North', 40), ('Total', 40)) t(region, \"% of sales\") ORDER BY 1";
        LocalCluster.shared()
                .weft("unload", "--query=" + report, unloaded.toString())
                .orThrow();
        load("shares", unloaded).orThrow();
        assertThat(sql.column("SELECT region FROM shares")).containsExactlyInAnyOrder("North", "Total");

        for (String sheet : List.of(
                "region,\"net, %\"\nNorth,40\nTotal,40\n",
                "\"region\",\"net, %\"\n\"North\",40\n\"Total\",40\n", "region,net\n\"North\",40\n\"Total\",40\n")) {
            assertThat(load("other_shares", write("sheet.csv", sheet)).messages())
                    .contains("--keep-total");
        }
    }

    @Test
    void otherProgramsEscapesMakeNoText() throws IOException {
        Path file = write("escaped.jsonl", """
                {"a": 1, "b": "2026-03-01", "c": 47}
                {"a": "\\\\N", "b": "\\u003cNA\\u003e", "c": "\\u002B47", "d": "\\n2026-03-01"}
                """);
        load("escapes", file, Path.of("--null=\\N"), Path.of("--null=<NA>")).orThrow();
        assertThat(types("escapes")).containsExactly("bigint", "date", "varchar", "date");
    }

    @Test
    void foldersThatShowADecimalPointKeepItBesideFilesWithCommas() throws IOException {
        write("rates/rate=0.5/a.csv", "id;v\n1;1,5\n");
        write("rates/rate=1.125/a.csv", "id;v\n2;1.250\n");
        load("folder_rates", dir.resolve("rates"), Path.of("--decimal-mark=comma"))
                .orThrow();
        assertThat(sql.rows("SELECT v, rate FROM folder_rates ORDER BY id"))
                .containsExactly(List.of(1.5, 0.5), List.of(1250.0, 1.125));
    }

    @Test
    void zstdMayBeginWithAFrameToSkip() throws IOException {
        // An empty frame to skip, and then one block that holds two lines as they are.
        byte[] file = HexFormat.of().parseHex("502a4d1800000000" + "28b52ffd2004" + "210000" + "6e0a370a");
        load("framed", Files.write(dir.resolve("framed.csv.zst"), file)).orThrow();
        assertThat(sql.column("SELECT n FROM framed")).containsExactly(7L);
    }

    @Test
    void sqlCannotNameAFile() {
        assertThatThrownBy(() ->
                        sql.run("SELECT * FROM TABLE(read_text_upload('/etc/passwd', '{}', DESCRIPTOR(a varchar)))"))
                .hasMessageContaining("no such upload");
    }

    /** Runs a script in the test's folder. Its arguments are a load that lacks its table and files. */
    private Command inShell(String script) {
        return Command.run(
                "bash",
                "-c",
                "cd \"$0\"; " + script,
                dir.toString(),
                Distribution.launcher().toString(),
                "load",
                "--server=" + LocalCluster.shared().server(0));
    }

    private Path manyRows(String lastRecord) throws IOException {
        Path file = dir.resolve("many.csv");
        try (Writer out = Files.newBufferedWriter(file)) {
            out.write("id,amount,note,day,vector\n");
            for (long id = 1; id <= MANY; id++) {
                out.write(id + ",1,\"a \"\"note\"\",\nof two lines\",2026-03-01,\"[0.25, " + id % 7 + "]\"\n");
            }
            out.write(lastRecord);
        }
        return file;
    }

    private static byte[] gzip(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }

    private Path write(String name, String text) throws IOException {
        Files.createDirectories(dir.resolve(name).getParent());
        return Files.writeString(dir.resolve(name), text);
    }

    private static Command load(String table, Path... files) {
        return LocalCluster.shared()
                .weft(
                        "load",
                        Stream.concat(
                                        Stream.of("loading." + table),
                                        Stream.of(files).map(Path::toString))
                                .toArray(String[]::new));
    }

    private static List<Object> types(String table) {
        return sql.rows("DESCRIBE " + table).stream().map(row -> row.get(1)).toList();
    }
}

package dev.weft.sql.io.load;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.TimestampWithTimeZoneType.TIMESTAMP_TZ_MICROS;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.fuzz.Fuzzer;
import dev.weft.sql.io.load.parquet.ForeignParquet;
import dev.weft.sql.io.load.text.Conventions;
import dev.weft.sql.io.load.text.CsvCutter;
import dev.weft.sql.io.load.text.CsvDialect;
import dev.weft.sql.io.load.text.CsvRecords;
import dev.weft.sql.io.load.text.CsvRows;
import dev.weft.sql.io.load.text.CsvSurvey;
import dev.weft.sql.io.load.text.DateOrder;
import dev.weft.sql.io.load.text.DecimalMark;
import dev.weft.sql.io.load.text.JsonRows;
import dev.weft.sql.io.load.text.RecordCutter;
import dev.weft.sql.io.load.text.TextException;
import dev.weft.sql.io.load.text.TextReader;
import io.trino.parquet.reader.ParquetReader;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.Type;
import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** These bytes come straight from a client. */
final class UploadsFuzzTest {
    private static final CsvDialect DIALECT = new CsvDialect(',');
    private static final Conventions CONVENTIONS =
            new Conventions(DateOrder.DMY, DecimalMark.POINT, List.of("NA"), false);
    private static final List<Type> TYPES = List.of(
            BIGINT,
            VARCHAR,
            DecimalType.createDecimalType(20, 2),
            TIMESTAMP_TZ_MICROS,
            new ArrayType(new ArrayType(REAL)),
            BOOLEAN,
            new ArrayType(VARCHAR));

    @Test
    void csv() throws Exception {
        Fuzzer.ofText(
                        "csv",
                        "id,name,price,at,rows,ok,terms\n1,\"a \"\"b\"\"\nc\",1.5e3,2026-01-01T10:00:00Z,\"[[0.5, null], []]\",true,\"[\"\"x\\n\"\"]\"\r\n\n2,é,NA,2026-01-01 10:00:00.5 Europe/Paris,,f,{a}",
                        "\uFEFFid,name\n-12,plain\n,\"\"\n")
                .refusingWith(List.of(TextException.class))
                .allocatingAtMost(64 << 20)
                .run(input -> {
                    var cutter = new CsvCutter(
                            "f.csv", new ByteArrayInputStream(input), DIALECT, input.length % 2 == 0 ? 128 : 1 << 15);
                    cutter.showTo(new CsvSurvey(cutter.header(), DIALECT)::add);
                    List<Type> types = IntStream.range(0, cutter.header().size())
                            .mapToObj(column -> TYPES.get(column % TYPES.size()))
                            .toList();
                    for (var cut = cutter.next(); cut.isPresent(); cut = cutter.next()) {
                        reader(cut.get(), cutter).guessTypes();
                        reader(cut.get(), cutter).spellings(types);
                        TextReader reader = reader(cut.get(), cutter);
                        while (reader.nextPage(types) != null) {
                            // All that is checked is that the reading ends.
                        }
                    }
                });
    }

    @Test
    void json() throws Exception {
        Fuzzer.ofText(
                        "json",
                        "{\"id\": 1, \"at\": \"1 Mar 2026 1:05 PM\", \"rows\": [[0.5, null]], \"o\": {\"k\": \"é\"}}\r\n\n{\"id\": NaN}")
                .refusingWith(List.of(TextException.class))
                .allocatingAtMost(64 << 20)
                .run(input -> {
                    var keys = new JsonRows("f", 1, input, List.of(), Set.of());
                    List<String> names = List.copyOf(
                            new TextReader(keys, CONVENTIONS, true).guessTypes().keySet());
                    List<Type> types = IntStream.range(0, names.size())
                            .mapToObj(column -> TYPES.get(column % TYPES.size()))
                            .toList();
                    var reader = new TextReader(new JsonRows("f", 1, input, names, Set.of("at")), CONVENTIONS, true);
                    while (reader.nextBadRow(types).isPresent()) {
                        // The test is only that it ends.
                    }
                    new TextReader(new JsonRows("f", 1, input, List.of(), Set.of()), CONVENTIONS, false).guessTypes();
                });
    }

    /** {@code ReadParquet} blames the file for any exception. */
    @Test
    void parquet(@TempDir Path directory) throws Exception {
        List<byte[]> seeds = new ArrayList<>();
        seeds.add(Files.readAllBytes(Path.of("../acceptance/src/test/resources/pyarrow-sample.parquet")));
        try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = duck.createStatement()) {
            for (String columns : List.of(
                    "i, i % 3 = 0 b",
                    "'v' || i s, 'v' || i % 2 d",
                    "[i::float, NULL] l",
                    "i / 7 x, i::decimal(30, 2) m",
                    "{'a': [['x' || i]]} r")) {
                for (String options : List.of(
                        "V1, COMPRESSION uncompressed", "V2, COMPRESSION uncompressed", "V2, COMPRESSION zstd")) {
                    Path file = directory.resolve(seeds.size() + ".parquet");
                    statement.execute("COPY (SELECT %s FROM range(40) t(i)) TO '%s' (PARQUET_VERSION %s)"
                            .formatted(columns, file, options));
                    seeds.add(Files.readAllBytes(file));
                }
            }
        }
        Fuzzer.of("parquet", seeds)
                .refusingWith(List.of(Exception.class))
                .allocatingAtMost(128 << 20)
                .run(input -> {
                    ForeignParquet.Bytes file = (at, into) -> into.put(input, Math.toIntExact(at), into.remaining());
                    for (var group : ForeignParquet.with("f", input.length, file, ForeignParquet::rowGroups)) {
                        try (ParquetReader reader = ForeignParquet.withGroup(
                                        "f", input.length, file, group, ForeignParquet::inspect)
                                .open()
                                .call()) {
                            for (SourcePage page = reader.nextPage(); page != null; page = reader.nextPage()) {
                                page.getPage();
                            }
                        }
                    }
                });
    }

    private static TextReader reader(RecordCutter.Cut cut, CsvCutter cutter) {
        return new TextReader(
                new CsvRows(
                        new CsvRecords(
                                "f.csv", cut.firstLine(), cut.bytes().clone(), cut.bytes().length, true, DIALECT),
                        cutter.header()),
                CONVENTIONS,
                false);
    }
}

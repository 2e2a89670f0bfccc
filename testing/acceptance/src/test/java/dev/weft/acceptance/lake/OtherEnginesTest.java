package dev.weft.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Weft and Iceberg's own library, which Spark and Flink write with, agree on what each other's files hold. */
@ExtendWith(SharedLake.Provider.class)
final class OtherEnginesTest {
    private final SharedLake lake;

    OtherEnginesTest(SharedLake lake) {
        this.lake = lake;
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", "orc"})
    void theFieldsOfARowThatIsNullAreNull(String format) throws IOException {
        lake.engine().tell("sample nested_%s %1$s nested".formatted(format));
        String table = "served.main.nested_" + format;

        assertThat(lake.ids(table + " WHERE place.lat IS NULL")).containsExactly(1);
        assertThat(lake.ids(table + " WHERE place.lat IS DISTINCT FROM 47.5")).containsExactly(1);
        lake.on(table, "DELETE FROM # WHERE place.lat IS NULL");
        assertThat(lake.ids(table)).containsExactly(2);
    }

    @ParameterizedTest
    @CsvSource({"cased, w", "cased_fields, pair.w"})
    void aColumnThatOnceDifferedOnlyInCaseDoesNotShowTheOthersValues(String sample, String column) throws IOException {
        lake.engine().tell("sample %s parquet %1$s".formatted(sample));

        assertThatThrownBy(() -> lake.sql().run("SELECT %s FROM served.main.%s".formatted(column, sample)))
                .hasMessageContaining("differ only in case");
    }

    @ParameterizedTest
    @CsvSource({"orc, cased, w", "avro, cased, w", "orc, cased_fields, pair.w", "avro, cased_fields, pair.w"})
    void norDoesItInTheOtherFormats(String format, String sample, String column) throws IOException {
        lake.engine().tell("sample %s_%s %2$s %1$s".formatted(sample, format));

        assertThat(lake.sql()
                        .rows("SELECT %s, %s FROM served.main.%s_%s"
                                .formatted(column.replace('w', 'v'), column, sample, format)))
                .containsExactly(List.of(5, 700));
        assertThat(lake.sql().rows("TABLE served.main.%s_%s".formatted(sample, format)))
                .asString()
                .contains("5", "700");
    }

    @Test
    void theirEarlyTimesInOrcAreReadRightly() throws IOException {
        List<String> times = List.of(
                "1500-01-01 00:00:00.000000",
                "1960-01-01 00:00:00.000700",
                "1960-01-01 00:00:00.001700",
                "1969-12-31 23:59:59.000700",
                "1970-01-01 00:00:00.000700");
        lake.engine()
                .tell("sample their_times orc times "
                        + times.stream().map(time -> time.replace(' ', 'T')).collect(Collectors.joining(" ")));

        assertThat(lake.sql().column("SELECT CAST(t AS varchar) FROM served.main.their_times ORDER BY t"))
                .isEqualTo(times);
    }

    @Test
    void oursAreReadRightlyOrRefused() throws IOException {
        String table = "served.main.our_times";
        lake.on(
                table,
                "CREATE TABLE # WITH (format = 'ORC') AS SELECT DATE '1500-01-01' d, TIMESTAMP '1400-01-01 00:00:00.001700' t");

        assertThat(lake.engine().tell("print our_times d t"))
                .containsExactly("[1500-01-01, 1400-01-01T00:00:00.001700]");
        assertThatThrownBy(() -> lake.on(table, "INSERT INTO # (t) VALUES TIMESTAMP '1960-01-01 00:00:00.000700'"))
                .hasMessageContaining("ORC cannot hold");
    }

    @Test
    void bothReadTheDefaultsOfDecimals() throws IOException {
        String table = "served.main.defaulted";
        lake.on(
                table,
                "CREATE TABLE # WITH (format_version = 3) AS SELECT 1 id",
                "ALTER TABLE # ADD COLUMN price decimal(5, 2) DEFAULT 1.5",
                "ALTER TABLE # ADD COLUMN rate decimal(9, 8) DEFAULT 0",
                "INSERT INTO # (id) VALUES 2");

        assertThat(lake.ids(table + " WHERE price = 1.5 AND rate = 0")).containsExactly(1, 2);
        assertThat(lake.engine().tell("print defaulted price rate")).containsExactly("[1.50, 0E-8]", "[1.50, 0E-8]");
    }

    @Test
    void bothReadAColumnOfAvroThatIsNamedAsIcebergsOwn() throws IOException {
        lake.on("served.main.numbered", "CREATE TABLE # WITH (format = 'AVRO') AS SELECT 7 _row_id");

        assertThat(lake.engine().tell("print numbered _row_id")).containsExactly("[7]");
        assertThat(lake.sql().column("SELECT _row_id FROM served.main.numbered"))
                .containsExactly(7);

        lake.on("served.main.numbered", "UPDATE # SET _row_id = 8", "ALTER TABLE # SET PROPERTIES format_version = 3");
        for (String needsLineage : List.of("UPDATE # SET _row_id = 9", "SELECT \"$row_id\" FROM #")) {
            assertThatThrownBy(() -> lake.on("served.main.numbered", needsLineage))
                    .hasMessageContaining("rename that column");
        }
        assertThat(lake.sql().column("SELECT _row_id FROM served.main.numbered"))
                .containsExactly(8);
    }
}

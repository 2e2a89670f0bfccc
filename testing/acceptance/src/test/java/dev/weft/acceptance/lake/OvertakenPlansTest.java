package dev.weft.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** An Iceberg table is altered after a write to it was analysed, and before that write begins. */
@ExtendWith(SharedLake.Provider.class)
final class OvertakenPlansTest {
    /** @param expected the columns b and c afterwards */
    record Race(String table, String write, String changes, String expected) {}

    private final SharedLake lake;

    OvertakenPlansTest(SharedLake lake) {
        this.lake = lake;
    }

    static Stream<Race> races() {
        return Stream.of("served.main.planned_", "iceberg.main.planned_")
                .flatMap(prefix -> Stream.of(
                        new Race(
                                prefix + "optimize",
                                "ALTER TABLE # EXECUTE optimize",
                                "ALTER TABLE # SET PROPERTIES partitioning = ARRAY['b']",
                                "[[21, 31], [22, 32]]"),
                        new Race(
                                prefix + "update",
                                "UPDATE # SET c = c + 2",
                                "ALTER TABLE # DROP COLUMN b; ALTER TABLE # ADD COLUMN b integer",
                                "[[null, 33], [null, 34]]"),
                        new Race(
                                prefix + "insert",
                                "INSERT INTO # VALUES (1, 23, 33)",
                                "CREATE OR REPLACE TABLE # AS SELECT a, c, b FROM #",
                                "[[21, 31], [22, 32], [23, 33]]")));
    }

    @ParameterizedTest
    @MethodSource("races")
    void eachValueStaysInItsColumn(Race race) {
        lake.on(
                race.table(),
                "CREATE TABLE # WITH (partitioning = ARRAY['a']) AS SELECT 1 a, 21 b, 31 c",
                "INSERT INTO # VALUES (1, 22, 32)");
        // The first look is the analysis, and the second asks whether the table may be changed.
        AtomicInteger looks = overtakeAt(2, race.table(), race.changes());
        lake.on(race.table(), race.write());

        assertThat(looks).hasValue(2);
        assertThat(lake.sql().rows("SELECT b, c FROM %s ORDER BY c".formatted(race.table())))
                .hasToString(race.expected());
    }

    @Test
    void anOvertakenDeletionOfAPartitionIsNotLeftInDoubt() {
        List<String> changes = List.of(
                "ALTER TABLE # ALTER COLUMN a SET DATA TYPE bigint",
                "CREATE OR REPLACE TABLE # AS SELECT 'x' a, 5 b",
                "CREATE OR REPLACE TABLE # AS SELECT 5 b");
        for (String change : changes) {
            String table = "served.main.planned_deletion" + changes.indexOf(change);
            lake.on(table, "CREATE TABLE # WITH (partitioning = ARRAY['a']) AS SELECT 1 a, 5 b");
            AtomicInteger looks = overtakeAt(2, table, change);
            Throwable failure = catchThrowable(() -> lake.on(table, "DELETE FROM # WHERE a = 1"));

            assertThat(looks).hasValue(2);
            if (failure != null) {
                assertThat(failure).hasMessageContaining("Nothing was changed");
            }
            assertThat(lake.sql().column("SELECT b FROM " + table)).hasSize(failure == null ? 0 : 1);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
            spec     @ DELETE FROM # WHERE a = 1      @ ALTER TABLE # SET PROPERTIES partitioning = ARRAY['b']; INSERT INTO # VALUES (2, 8) @ [5, 6, 7, 8]
            deletion @ DELETE FROM # WHERE b = 5      @ ALTER TABLE # EXECUTE rollback_to_snapshot(FIRST)                                   @ [5, 6]
            update   @ UPDATE # SET b = 0 WHERE b = 5 @ ALTER TABLE # EXECUTE rollback_to_snapshot(FIRST)                                   @ [5, 6]
            """)
    void aWriteThatMeetsTheSameColumnsButOtherFilesSaysThatItChangedNothing(
            String name, String write, String changes, String left) {
        String table = "served.main.planned_files_" + name;
        lake.on(
                table,
                "CREATE TABLE # WITH (partitioning = ARRAY['a']) AS SELECT * FROM (VALUES (1, 5), (1, 6)) t(a, b)",
                "INSERT INTO # VALUES (2, 7)");
        overtakeAt(
                2,
                table,
                changes.replace("FIRST", lake.snapshots(table).getFirst().toString()));

        assertThatThrownBy(() -> lake.on(table, write)).hasMessageContaining("Nothing was changed");
        assertThat(lake.sql().column("SELECT b FROM %s ORDER BY b".formatted(table)))
                .hasToString(left);
    }

    private AtomicInteger overtakeAt(int look, String table, String changes) {
        var looks = new AtomicInteger();
        FaultyRelay.Rule overtake = (request, server) -> {
            if (request.line().matches("GET .*(/tables/|prefix=iceberg%2F)planned_.*")
                    && looks.incrementAndGet() == look) {
                lake.heal();
                lake.on(table, changes.split("; ", -1));
            }
            return server.call();
        };
        lake.service().follow(overtake);
        lake.store().follow(overtake);
        return looks;
    }

    @Test
    void anUpdateThatANewFormatOvertakesSaysThatItChangedNothing() {
        var race = new Race(
                "served.main.planned_format",
                "UPDATE # SET c = 0",
                "ALTER TABLE # SET PROPERTIES format_version = 3",
                "");

        assertThatThrownBy(() -> eachValueStaysInItsColumn(race)).hasMessageContaining("Nothing was changed");
    }
}

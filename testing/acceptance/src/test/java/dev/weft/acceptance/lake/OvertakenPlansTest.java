package dev.weft.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.knownbugs.KnownBug;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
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
        var looks = new AtomicInteger();
        // The first look is the analysis, and the second asks whether the table may be changed.
        FaultyRelay.Rule overtake = (request, server) -> {
            if (request.line().matches("GET .*(/tables/|prefix=iceberg%2F)planned_.*")
                    && looks.incrementAndGet() == 2) {
                lake.heal();
                lake.on(race.table(), race.changes().split("; ", -1));
            }
            return server.call();
        };
        lake.service().follow(overtake);
        lake.store().follow(overtake);
        lake.on(race.table(), race.write());

        assertThat(looks).hasValue(2);
        assertThat(lake.sql().rows("SELECT b, c FROM %s ORDER BY c".formatted(race.table())))
                .hasToString(race.expected());
    }

    @Test
    @KnownBug(value = "some-overtaken-iceberg-writes-are-left-in-doubt", failsWith = "may or may not")
    void anUpdateThatANewFormatOvertakesSaysThatItChangedNothing() {
        var race = new Race(
                "served.main.planned_format",
                "UPDATE # SET c = 0",
                "ALTER TABLE # SET PROPERTIES format_version = 3",
                "");

        assertThatThrownBy(() -> eachValueStaysInItsColumn(race)).hasMessageContaining("Nothing was changed");
    }
}

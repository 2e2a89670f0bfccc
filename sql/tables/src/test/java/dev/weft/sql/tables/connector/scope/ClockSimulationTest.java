package dev.weft.sql.tables.connector.scope;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trino.spi.TrinoException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A table's past while the catalog's time is wrong at the start, and jumps. */
final class ClockSimulationTest {
    private static final Duration MINUTE = Duration.ofMinutes(1);
    private static final List<Integer> ERROR_SECONDS = List.of(0, 0, 0, 1, -1, 5, -5, 90, -90, 200_000, -200_000);

    private final ClockedTable table;

    ClockSimulationTest(@TempDir Path directory) {
        table = new ClockedTable(directory);
    }

    @AfterEach
    void stop() {
        table.close();
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false"})
    void aDateFromThePastIsDoubtedThoughItsTableHasNoLaterOne(boolean wasRead, boolean leaderChanges) {
        long first = table.write();
        Instant early = table.shownTime();
        table.pass(Duration.ofMinutes(50));
        Instant moment = table.shownTime().minus(MINUTE);
        if (wasRead) {
            assertThat(table.versionAt(moment)).isEqualTo(first);
        }
        if (leaderChanges) {
            table.changeLeader();
        }
        table.setClockOffBy(Duration.ofMinutes(-10));
        long second = table.write();
        table.setClockOffBy(Duration.ZERO);
        table.pass(MINUTE);

        assertThatThrownBy(() -> table.versionAt(moment)).hasMessageContaining("the clock was set back");
        assertThat(table.versionAt(early)).isEqualTo(first);
        assertThat(table.versionAt(table.shownTime())).isEqualTo(second);
    }

    @Test
    void newCommitsAreReadOnceAFastClockIsPutRight() {
        table.setClockOffBy(Duration.ofHours(5));
        writeAndReadBack();
        table.setClockOffBy(Duration.ZERO);
        IntStream.range(0, 50).forEach(_ -> writeAndReadBack());
    }

    private void writeAndReadBack() {
        long version = table.write();
        table.pass(MINUTE);
        assertThat(table.versionAt(table.shownTime().minusSeconds(1))).isEqualTo(version);
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("simulation.schedules", 20));
    }

    /** In every fourth schedule the clock stays right, and then every read must be answered, with the version of its moment. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aPastMomentNeverGetsASecondAnswer(int seed) {
        record Seen(Instant moment, long version) {}
        var random = new SplittableRandom(seed);
        boolean staysRight = seed % 4 == 0;
        Runnable jump = () -> table.setClockOffBy(
                Duration.ofSeconds(staysRight ? 0 : ERROR_SECONDS.get(random.nextInt(ERROR_SECONDS.size()))));
        List<Seen> past = new ArrayList<>();
        Map<Instant, Long> answers = new HashMap<>();
        jump.run();
        long current = table.write();
        for (int step = 0; step < 200; step++) {
            past.add(new Seen(table.shownTime(), current));
            table.pass(Duration.ofMillis(random.nextInt(1, 5000)));
            switch (random.nextInt(16)) {
                case 0 -> jump.run();
                case 1 -> table.changeLeader();
                case 2, 3 -> current = table.write();
                default -> {
                    Seen seen = past.get(random.nextInt(past.size()));
                    try {
                        long version = table.versionAt(seen.moment);
                        if (seen.moment.isBefore(table.shownTime())) {
                            answers.putIfAbsent(seen.moment, staysRight ? seen.version : version);
                        }
                        assertThat(version)
                                .as("the version at %s", seen.moment)
                                .isEqualTo(answers.getOrDefault(seen.moment, version));
                    } catch (TrinoException e) {
                        assertThat(staysRight).as(e.getMessage()).isFalse();
                        assertThat(e).hasMessageFindingMatch("the clock was set back|no version of that time");
                    }
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"-200000", "-5", "5", "200000"})
    void aDroppedTableStaysForJustItsRetention(int seconds) {
        table.setClockOffBy(Duration.ofSeconds(seconds));
        table.write();
        table.drop();
        table.setClockOffBy(Duration.ofSeconds(-seconds));
        table.pass(ClockedTable.RETENTION.minus(MINUTE));
        assertThat(table.undrop()).isTrue();

        table.drop();
        table.setClockOffBy(Duration.ZERO);
        table.pass(ClockedTable.RETENTION.plusHours(2));
        assertThat(table.undrop()).isFalse();
    }
}

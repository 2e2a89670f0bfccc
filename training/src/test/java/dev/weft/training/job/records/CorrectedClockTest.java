package dev.weft.training.job.records;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.testkit.MemoryCatalog;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CorrectedClockTest {
    private final Catalog catalog = new MemoryCatalog();

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a clock that was years ahead,   0 22 * * *, 2099-01-01T22:00:00Z, 2027-01-09T22:00:04Z, 2027-01-09T22:00:00Z",
        "one that was a day ahead,       0 22 * * *, 2027-01-11T22:00:00Z, 2027-01-09T22:00:04Z, 2027-01-09T22:00:00Z",
        "no time has come yet,           0 22 * * *, 2099-01-01T22:00:00Z, 2027-01-09T21:59:59Z, 2099-01-01T22:00:00Z",
        "the time has just had its run,  0 22 * * *, 2027-01-10T22:00:00Z, 2027-01-09T22:00:04Z, 2027-01-10T22:00:00Z",
        "a step of an hour repeats none, * * * * *,  2027-01-09T23:01:00Z, 2027-01-09T22:00:04Z, 2027-01-09T23:01:00Z"
    })
    void aScheduleGoesBackOnlyToATimeThatHasComeAfterALargeStep(
            String story, String cron, Instant due, Instant now, Instant dueAfterwards) {
        var order = new TrainRequest(new TrainRequest.Iterations(1), 0, 0, false, "ann", "query", Instant.EPOCH);
        var schedule = new TrainingSchedule(
                "late", new CronTimetable(cron, "UTC"), order, due, Optional.empty(), Optional.empty());
        catalog.update(snapshot -> Transaction.on(snapshot)
                .put(TrainingSchedule.key("late"), schedule)
                .build());

        schedule.broughtBack(catalog.snapshot(), now).ifPresent(catalog::commit);

        assertThat(TrainingSchedule.all(catalog.snapshot()))
                .as(story)
                .map(TrainingSchedule::due)
                .containsExactly(dueAfterwards);
    }
}

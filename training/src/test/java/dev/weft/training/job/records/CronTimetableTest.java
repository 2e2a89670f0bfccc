package dev.weft.training.job.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class CronTimetableTest {
    private static final CronTimetable SMALL_HOURS = new CronTimetable("30 2 * * *", "Europe/Berlin");

    @Test
    void anHourThatComesTwiceFiresOnce() {
        Instant first = SMALL_HOURS.after(Instant.parse("2027-10-30T12:00:00Z"));
        assertThat(first).isEqualTo("2027-10-31T00:30:00Z");
        assertThat(SMALL_HOURS.after(first.plusMillis(300))).isEqualTo("2027-11-01T01:30:00Z");
    }

    @Test
    void anHourThatNeverComesDoesNotFire() {
        assertThat(SMALL_HOURS.after(Instant.parse("2027-03-27T12:00:00Z"))).isEqualTo("2027-03-29T00:30:00Z");
    }

    @Test
    void aLateStartEndsOnTime() {
        Instant due = Instant.parse("2027-01-01T01:30:00Z");
        var trainRequest =
                new TrainRequest(new TrainRequest.For(Duration.ofHours(8)), 0, 0, false, "ann", "query", Instant.EPOCH);
        var schedule = new TrainingSchedule("late", SMALL_HOURS, trainRequest, due, Optional.empty());
        assertThat(schedule.orderAt(due.plus(Duration.ofHours(3))).map(TrainRequest::extent))
                .contains(new TrainRequest.For(Duration.ofHours(5)));
        assertThat(schedule.orderAt(due.plus(Duration.ofHours(8)))).isEmpty();
    }
}

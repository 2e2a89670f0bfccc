package dev.weft.training.job.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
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
    void anHourThatComesTwiceFiresOnceAlsoAfterALateStart() {
        assertThat(SMALL_HOURS.after(Instant.parse("2027-10-31T00:30:05Z"))).isEqualTo("2027-11-01T01:30:00Z");
        assertThat(SMALL_HOURS.after(Instant.parse("2027-10-31T01:10:00Z"))).isEqualTo("2027-11-01T01:30:00Z");
    }

    @Test
    void eachOfTwoTimesInAnHourThatComesTwiceFiresOnce() {
        var twice = new CronTimetable("15,30 2 * * *", "Europe/Berlin");
        assertThat(Stream.iterate(Instant.parse("2027-10-30T12:00:00Z"), twice::after)
                        .skip(1)
                        .limit(3)
                        .map(Instant::toString))
                .containsExactly("2027-10-31T00:15:00Z", "2027-10-31T00:30:00Z", "2027-11-01T01:15:00Z");
    }

    @Test
    void aTimeThatNeverComesFiresWhenTheClocksJumpOverIt() {
        Instant jump = SMALL_HOURS.after(Instant.parse("2027-03-27T12:00:00Z"));
        assertThat(jump).isEqualTo("2027-03-28T01:00:00Z");
        assertThat(SMALL_HOURS.after(jump)).isEqualTo("2027-03-29T00:30:00Z");
    }

    @Test
    void aNightlyTimeFiresOnceOnEveryDayOfTheYearInEveryKindOfZone() {
        for (String name : List.of("Europe/Berlin", "America/Santiago", "Australia/Lord_Howe", "Antarctica/Troll")) {
            ZoneId zone = ZoneId.of(name);
            for (String cron :
                    List.of("0 0 * * *", "45 1 * * *", "15 2 * * *", "30 2 * * *", "0 3 * * *", "30 23 * * *")) {
                Instant time =
                        LocalDate.of(2027, 1, 1).atStartOfDay(zone).toInstant().minusSeconds(10);
                for (int day = 1; day <= 365; day++) {
                    time = new CronTimetable(cron, name).after(time.plusSeconds(5));
                    assertThat(time.atZone(zone).getDayOfYear())
                            .as("'%s' in %s", cron, name)
                            .isEqualTo(day);
                }
            }
        }
    }

    @Test
    void aDayAndAWeekdayMeanEitherAlsoWithASecond() {
        for (String second : List.of("", "0 ")) {
            assertThat(firstTimes(second + "0 22 8 * 6", 3))
                    .containsExactly("2027-01-08T22:00:00Z", "2027-01-09T22:00:00Z", "2027-01-16T22:00:00Z");
            assertThat(firstTimes(second + "0 22 30 2 MON", 1)).containsExactly("2027-02-01T22:00:00Z");
        }
    }

    @Test
    void aRangeMayWrapAround() {
        Map.of(
                        "0 22 1 NOV-FEB *", "0 22 1 1,2,11,12 *",
                        "0 22 1 nov-feb/2 *", "0 22 1 1,11 *",
                        "0 22 * * SUN-THU", "0 22 * * 0,1,2,3,4",
                        "0 22 * * FRI-SUN", "0 22 * * 0,5,6",
                        "0 22 * * WED,SAT-MON", "0 22 * * 0,1,3,6",
                        "0 22 * * 0-7", "0 22 * * *",
                        "0 22 30-2 * *", "0 22 1,2,30,31 * *",
                        "58-1 22-2/2 * * *", "0,1,58,59 0,2,22 * * *")
                .forEach((range, list) -> {
                    assertThat(firstTimes("0 " + range, 20)).as(range).isEqualTo(firstTimes(list, 20));
                    assertThat(firstTimes(range, 20)).as(range).isEqualTo(firstTimes(list, 20));
                });
    }

    @Test
    void theFormsThatOnlySixFieldsHadKeepTheirMeaning() {
        assertThat(firstTimes("5 0 22 L * ?", 1)).containsExactly("2027-01-31T22:00:05Z");
        assertThat(firstTimes("5 0 22 L-3 * *", 1)).containsExactly("2027-01-28T22:00:05Z");
        assertThat(firstTimes("5 0 22 ? * MON#3", 1)).containsExactly("2027-01-18T22:00:05Z");
    }

    @Test
    void severalSchedulesInOneKeepTheirMeaning() {
        for (String cron : List.of("0 22 8 * * || 0 6 * * 6", "0 22 8 * *||0 6 * * 6", "0 22|6 8|* * *|6")) {
            assertThat(firstTimes(cron, 3))
                    .as(cron)
                    .containsExactly("2027-01-08T22:00:00Z", "2027-01-09T06:00:00Z", "2027-01-16T06:00:00Z");
        }
    }

    @Test
    void aRangeOutsideItsFieldIsRefused() {
        for (String cron :
                List.of("0 22-24 * * *", "0 22 0-5 * *", "0 22 * * 1-8", "0 1-5/0 * * *", "0 22 * MON-FRI *")) {
            assertThatThrownBy(() -> firstTimes(cron, 1)).as(cron).hasMessageContaining("is not a schedule");
        }
    }

    private static List<String> firstTimes(String cron, int count) {
        return Stream.iterate(Instant.parse("2027-01-06T00:00:00Z"), new CronTimetable(cron, "UTC")::after)
                .skip(1)
                .limit(count)
                .map(Instant::toString)
                .toList();
    }

    @Test
    void aLateStartEndsOnTime() {
        Instant due = Instant.parse("2027-01-01T01:30:00Z");
        var trainRequest =
                new TrainRequest(new TrainRequest.For(Duration.ofHours(8)), 0, 0, false, "ann", "query", Instant.EPOCH);
        var schedule = new TrainingSchedule("late", SMALL_HOURS, trainRequest, due, Optional.empty(), Optional.empty());
        assertThat(schedule.orderAt(due.plus(Duration.ofHours(3))).map(TrainRequest::extent))
                .contains(new TrainRequest.For(Duration.ofHours(5)));
        assertThat(schedule.orderAt(due.plus(Duration.ofHours(8)))).isEmpty();
    }
}

package dev.weft.training.job.records;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import dev.weft.training.model.ModelException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.Comparator;

/**
 * When something recurs.
 *
 * @param cron the five fields of Unix, or six with the seconds first
 */
public record CronTimetable(String cron, String timeZone) {
    private static final CronParser PARSER =
            new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.SPRING53));

    /**
     * The first time that is later than a moment. A local time that comes twice, because the clocks go back, counts the
     * first time. One that never comes counts at the moment when the clocks jump over it.
     */
    public Instant after(Instant moment) {
        try {
            ZoneRules rules = ZoneId.of(timeZone).getRules();
            LocalDateTime next = after(latestLocalTimeBy(moment, rules));
            ZoneOffsetTransition change = rules.getTransition(next);
            return change != null && change.isGap() ? change.getInstant() : next.toInstant(rules.getOffset(next));
        } catch (DateTimeException _) {
            throw ModelException.invalid("'%s' is not a time zone, such as 'UTC' or 'Europe/Berlin'", timeZone);
        } catch (IllegalArgumentException _) {
            throw ModelException.invalid(
                    "'%s' is not a schedule: give the minute, hour, day, month and weekday, as in '0 22 * * *'", cron);
        }
    }

    /** The latest time that the clocks have shown by a moment. Just after they have gone back, that is not the present one. */
    private static LocalDateTime latestLocalTimeBy(Instant moment, ZoneRules rules) {
        LocalDateTime local = LocalDateTime.ofInstant(moment.truncatedTo(ChronoUnit.SECONDS), rules.getOffset(moment));
        ZoneOffsetTransition change = rules.getTransition(local);
        return change == null || moment.isBefore(change.getInstant())
                ? local
                : change.getDateTimeBefore().minusSeconds(1);
    }

    /** The library is asked in UTC, whose clocks never change. */
    private LocalDateTime after(LocalDateTime time) {
        return CronFields.alternatives(cron).stream()
                .map(alternative -> ExecutionTime.forCron(PARSER.parse(alternative)))
                .flatMap(times -> times.nextExecution(time.atZone(ZoneOffset.UTC)).stream())
                .min(Comparator.naturalOrder())
                .orElseThrow(() -> ModelException.invalid("The schedule '%s' never comes", cron))
                .toLocalDateTime();
    }
}

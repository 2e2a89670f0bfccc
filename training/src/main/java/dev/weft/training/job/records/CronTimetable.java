package dev.weft.training.job.records;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import dev.weft.training.model.ModelException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;

/**
 * When something recurs.
 *
 * @param cron the five fields of Unix, or six with the seconds first
 */
public record CronTimetable(String cron, String timeZone) {
    private static final CronParser MINUTES =
            new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.UNIX));
    private static final CronParser SECONDS =
            new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.SPRING53));

    /** The first time that is later than a moment. */
    public Instant after(Instant moment) {
        try {
            CronParser parser = cron.strip().split("\\s+").length == 6 ? SECONDS : MINUTES;
            return ExecutionTime.forCron(parser.parse(cron))
                    .nextExecution(moment.truncatedTo(ChronoUnit.SECONDS).atZone(ZoneId.of(timeZone)))
                    .orElseThrow(() -> ModelException.invalid("The schedule '%s' never comes", cron))
                    .toInstant();
        } catch (DateTimeException _) {
            throw ModelException.invalid("'%s' is not a time zone, such as 'UTC' or 'Europe/Berlin'", timeZone);
        } catch (IllegalArgumentException _) {
            throw ModelException.invalid(
                    "'%s' is not a schedule: give the minute, hour, day, month and weekday, as in '0 22 * * *'", cron);
        }
    }
}

package dev.weft.sql.models.syntax;

import dev.weft.sql.spi.syntax.Excerpt;
import dev.weft.training.job.records.CronTimetable;
import dev.weft.training.job.records.TrainRequest.Extent;
import dev.weft.training.version.VersionSelector;
import java.util.Map;
import java.util.Optional;

/** A statement about models. Names are in lower case, and options are as {@code OptionValues} takes them. */
public sealed interface ModelStatement {
    record CreateModel(
            String model,
            IfExists ifExists,
            Map<String, Object> options,
            Optional<Excerpt> transform,
            Excerpt query,
            Optional<Excerpt> program)
            implements ModelStatement {}

    /** @param options those that differ from the original's */
    record CloneModel(
            String model, IfExists ifExists, Map<String, Object> options, String original, VersionSelector version)
            implements ModelStatement {}

    /** The forms of {@code ALTER MODEL} that act on its versions. */
    sealed interface AlterVersions extends ModelStatement {
        String model();
    }

    record SetTag(String model, String tag, VersionSelector version) implements AlterVersions {}

    record DropTag(String model, String tag, boolean ifExists) implements AlterVersions {}

    record Publish(String model, VersionSelector version) implements AlterVersions {}

    record RestoreVersion(String model, VersionSelector version) implements AlterVersions {}

    record AlterModel(String model, Map<String, Object> options) implements ModelStatement {}

    /** What the statement leaves out stays as it is. */
    record RefitModel(String model, Map<String, Object> options, Optional<Excerpt> transform, Optional<Excerpt> query)
            implements ModelStatement {}

    record PromoteModel(String model, String candidate, VersionSelector version) implements ModelStatement {}

    record DropModel(String model, boolean ifExists) implements ModelStatement {}

    /** @param search the values to try of each option, which are none if the statement leaves that to Weft */
    record Train(String model, Extent extent, Optional<Map<String, Object>> search, Map<String, Object> options)
            implements ModelStatement {}

    record Explain(Train train, boolean analyze, boolean logical, boolean json) implements ModelStatement {}

    record StopTraining(String model) implements ModelStatement {}

    record SetSchedule(CronTimetable timetable, Train train) implements ModelStatement {}

    record Comment(String model, Optional<String> text) implements ModelStatement {}

    record DropSchedule(String model) implements ModelStatement {}

    record ShowSchedules() implements ModelStatement {}

    record ShowModels() implements ModelStatement {}

    /** @param version empty for the definition by which the model trains next */
    record ShowCreateModel(String model, Optional<VersionSelector> version) implements ModelStatement {}

    enum IfExists {
        FAIL,
        REPLACE,
        KEEP
    }
}

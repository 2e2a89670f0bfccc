package dev.weft.sql.model.syntax;

import dev.weft.sql.syntax.Excerpt;
import dev.weft.trainer.job.ledger.Order.Extent;
import dev.weft.trainer.job.ledger.Timetable;
import java.util.Map;
import java.util.Optional;

/** A statement about models. Names are in lower case, and options are as {@code OptionValues} takes them. */
public sealed interface Statement {
    record CreateModel(
            String model, IfExists ifExists, Map<String, Object> options, Excerpt query, Optional<Excerpt> program)
            implements Statement {}

    record AlterModel(String model, Map<String, Object> options) implements Statement {}

    record DropModel(String model, boolean ifExists) implements Statement {}

    record Train(String model, Extent extent, Map<String, Object> options) implements Statement {}

    record Explain(Train train, boolean analyze, boolean logical, boolean json) implements Statement {}

    record StopTraining(String model) implements Statement {}

    record SetSchedule(Timetable timetable, Train train) implements Statement {}

    record DropSchedule(String model) implements Statement {}

    record ShowSchedules() implements Statement {}

    record ShowModels() implements Statement {}

    record ShowCreateModel(String model) implements Statement {}

    enum IfExists {
        FAIL,
        REPLACE,
        KEEP
    }
}

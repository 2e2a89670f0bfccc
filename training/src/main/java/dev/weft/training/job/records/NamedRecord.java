package dev.weft.training.job.records;

import dev.weft.training.model.Model;
import dev.weft.training.model.ModelComment;
import java.util.List;
import java.util.stream.Stream;

/** The kinds of record that belong to a model by its name. They outlast its replacement, and go when it is dropped. */
public enum NamedRecord {
    COMMENT,
    SCHEDULE;

    public static List<String> keysOf(Model model) {
        return Stream.of(values()).map(kind -> kind.key(model.name())).toList();
    }

    public String key(String model) {
        return switch (this) {
            case COMMENT -> ModelComment.key(model);
            case SCHEDULE -> TrainingSchedule.key(model);
        };
    }

    /** Whether it comes back with a model that is restored alone. */
    public boolean isRestored() {
        return switch (this) {
            case COMMENT -> true;
            case SCHEDULE -> false;
        };
    }
}

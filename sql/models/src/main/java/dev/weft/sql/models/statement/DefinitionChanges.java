package dev.weft.sql.models.statement;

import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Tells how a refit, a promotion or a restore changes what a model predicts, what it reads, and how its nights are judged. */
final class DefinitionChanges {
    private static final List<String> OPTIONS =
            List.of("label", "id", "quantile", "class_weights", "sample_weight", "holdout");

    private DefinitionChanges() {}

    /** For two definitions whose rows nobody has compared. */
    static List<String> between(Model old, Encoding ofOld, Model next, Encoding ofNext) {
        List<String> changes = new ArrayList<>(ofOptions(old.definition(), next.definition()));
        droppedFeatures(ofOld, ofNext).forEach(column -> changes.add(column + ": dropped"));
        droppedFeatures(ofNext, ofOld).forEach(column -> changes.add(column + ": added"));
        if (!old.meaning().equals(next.meaning())) {
            changes.add("The query or its TRANSFORM is another, so the label and the columns may mean something else");
        }
        return changes;
    }

    static List<String> ofOptions(ModelDefinition old, ModelDefinition next) {
        Map<String, Object> were = old.options().values();
        Map<String, Object> are = next.options().values();
        return OPTIONS.stream()
                .filter(option -> !Objects.equals(were.get(option), are.get(option)))
                .map(option -> "Option %s was %s, and is now %s"
                        .formatted(option, were.getOrDefault(option, "not set"), are.getOrDefault(option, "not set")))
                .toList();
    }

    static List<String> droppedFeatures(Encoding old, Encoding next) {
        return old.features().stream()
                .map(Feature::column)
                .filter(column ->
                        next.features().stream().map(Feature::column).noneMatch(ColumnSpelling.matching(column)))
                .toList();
    }
}

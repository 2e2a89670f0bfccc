package dev.weft.sql.models.statement;

import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.training.job.records.TrainingSchedule;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.Models;
import dev.weft.training.version.Tags;
import dev.weft.training.version.Versions;
import io.trino.spi.connector.ColumnMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/**
 * What {@code CREATE OR REPLACE MODEL} does to the model that has the name. Its versions go, and its grants and its schedule
 * pass to the new model.
 */
record Replacement(Snapshot snapshot, Model replaced) {
    static final List<ColumnMetadata> NOTE = List.of(new ColumnMetadata("replaced", VARCHAR));

    static Optional<Replacement> of(String name, Snapshot snapshot) {
        return Models.find(snapshot, name).map(model -> new Replacement(snapshot, model));
    }

    /**
     * Refuses if a version that someone has tagged would go. It also refuses to hand grants or a schedule on to another
     * user's model, where they would use that user's rights.
     */
    void check(String maker) {
        List<String> tags = Tags.of(snapshot, replaced).versions().entrySet().stream()
                .filter(tag -> !tag.getKey().equals(Tags.PUBLISHED))
                .map(tag -> "%s (version %d)".formatted(tag.getKey(), tag.getValue()))
                .toList();
        if (!tags.isEmpty()) {
            throw ModelException.invalid(
                    "Replacing model '%1$s' would lose its tagged versions: %2$s; CLONE those that you need, and then ALTER MODEL %1$s DROP TAG each",
                    replaced.name(), String.join(", ", tags));
        }
        if (!handedOn().isEmpty() && !rights().isOwnedBy(maker)) {
            throw ModelException.invalid(
                    "Model '%1$s' is another user's, so replacing it would lose %2$s; have its owner replace it, or DROP MODEL %1$s first",
                    replaced.name(), String.join(" and ", handedOn()));
        }
    }

    /** Tells what was dropped and what was kept, unless the model had nothing but its definition. */
    Optional<String> note() {
        List<String> sentences = new ArrayList<>();
        int versions = Versions.all(snapshot, replaced).size();
        if (versions > 0) {
            sentences.add("Dropped %d %s of the old model%s"
                    .formatted(
                            versions,
                            versions == 1 ? "version" : "versions",
                            Tags.of(snapshot, replaced)
                                    .published()
                                    .map(", and the tag published of version %d"::formatted)
                                    .orElse("")));
        }
        if (!handedOn().isEmpty()) {
            sentences.add("Kept " + String.join(" and ", handedOn()));
        }
        return sentences.isEmpty() ? Optional.empty() : Optional.of(String.join(". ", sentences));
    }

    private List<String> handedOn() {
        List<String> things = new ArrayList<>();
        if (!rights().grants().isEmpty()) {
            things.add("the grants to "
                    + String.join(", ", new TreeSet<>(rights().grants().keySet())));
        }
        if (TrainingSchedule.exists(snapshot, replaced)) {
            things.add("the schedule");
        }
        return things;
    }

    private Rights rights() {
        return Rights.of(snapshot, Models.key(replaced.name()));
    }
}

package dev.weft.training.model;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.training.model.ModelException.Reason;
import java.util.Optional;

/**
 * Which model a request is about. A user's rights are judged on one snapshot and the change is made on a later one, where
 * the same name may stand for someone else's model.
 *
 * @param id empty for whichever model has the name
 */
public record ModelRef(String name, Optional<String> id) {
    public static ModelRef to(Model model) {
        return new ModelRef(model.name(), Optional.of(model.id()));
    }

    public static ModelRef toAnyNamed(String name) {
        return new ModelRef(name, Optional.empty());
    }

    public Optional<Model> find(Snapshot snapshot) {
        return Models.find(snapshot, name)
                .filter(model -> id.map(model.id()::equals).orElse(true));
    }

    public Model get(Snapshot snapshot) {
        if (id.isEmpty()) {
            return Models.get(snapshot, name);
        }
        return find(snapshot)
                .orElseThrow(() -> new ModelException(
                        Reason.NOT_FOUND,
                        "Model '%s' was dropped or replaced meanwhile; nothing was changed".formatted(name)));
    }
}

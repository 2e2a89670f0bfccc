package dev.weft.training.model;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileRef;
import dev.weft.training.model.ModelException.Reason;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Where models are in the catalog. Like the names of schemas, their names ignore case. */
public final class Models {
    public static final String PREFIX = "model/";

    private Models() {}

    public static String key(String name) {
        return PREFIX + name.toLowerCase(Locale.ROOT);
    }

    public static Optional<Model> find(Snapshot snapshot, String name) {
        return snapshot.get(key(name), Model.class);
    }

    public static Model get(Snapshot snapshot, String name) {
        return find(snapshot, name)
                .orElseThrow(() -> new ModelException(Reason.NOT_FOUND, "Model '%s' does not exist".formatted(name)));
    }

    /** All models, in the order of their names. */
    public static List<Model> all(Snapshot snapshot) {
        return snapshot.scan(PREFIX, Model.class);
    }

    public static Transaction.Builder put(Transaction.Builder transaction, Model model) {
        return transaction.put(
                key(model.name()), model, FileRef.names(List.of(model.inputs().encoding())));
    }
}

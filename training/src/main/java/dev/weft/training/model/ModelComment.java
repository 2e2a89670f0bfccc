package dev.weft.training.model;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import java.util.Optional;

/** What a model's owner says about it. It belongs to the name, so it stays when the definition is changed or replaced. */
public record ModelComment(String text) {
    public static String key(Model model) {
        return key(model.name());
    }

    public static String key(String model) {
        return "comment/" + Models.key(model);
    }

    public static Optional<String> of(Snapshot snapshot, Model model) {
        return snapshot.get(key(model), ModelComment.class).map(ModelComment::text);
    }

    public static Transaction.Builder set(Snapshot snapshot, Model model, Optional<String> text) {
        Transaction.Builder change = Transaction.on(snapshot).requireUnchanged(Models.key(model.name()));
        return text.isPresent() ? change.put(key(model), new ModelComment(text.get())) : change.delete(key(model));
    }
}

package dev.weft.training.model;

import dev.weft.cluster.catalog.Transaction;

/** The step of the migration after which a stored standard network trains as a new one does, and an 8-bit model as it did. Its versions keep the text that made them. */
public final class NetworkMigration {
    private NetworkMigration() {}

    public static void renewNext(Transaction.Builder change) {
        Models.all(change.snapshot()).stream()
                .filter(model -> !model.definition().equals(renewed(model)))
                .findFirst()
                .ifPresent(model -> Models.put(change, model.withDefinition(renewed(model))));
    }

    private static ModelDefinition renewed(Model model) {
        return model.definition().renewed().keepingItsGrid();
    }
}

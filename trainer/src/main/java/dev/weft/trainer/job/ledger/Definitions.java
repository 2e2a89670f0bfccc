package dev.weft.trainer.job.ledger;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.trainer.model.Model;
import dev.weft.trainer.model.Models;
import dev.weft.trainer.version.Versions;

/** How models are created, altered and dropped. None of it may happen to a model that is being trained. */
public final class Definitions {
    private Definitions() {}

    /** Replaces any model of the same name, and drops its versions. */
    public static Transaction.Builder create(Snapshot snapshot, Model model) {
        Transaction.Builder transaction = Models.find(snapshot, model.name())
                .map(replaced -> drop(snapshot, replaced))
                .orElseGet(() -> Transaction.on(snapshot).requireAbsent(Models.key(model.name())));
        return Models.put(transaction, model);
    }

    public static Transaction.Builder alter(Snapshot snapshot, Model altered) {
        Transaction.Builder transaction = Jobs.requireIdle(Transaction.on(snapshot), altered);
        Versions.trim(transaction, altered);
        return Models.put(transaction, altered);
    }

    public static Transaction.Builder drop(Snapshot snapshot, Model model) {
        Transaction.Builder transaction = Jobs.requireIdle(Transaction.on(snapshot), model);
        Versions.deleteAll(transaction, model);
        return transaction.delete(Models.key(model.name()));
    }
}

package dev.weft.training.job.records;

import static com.google.common.base.Preconditions.checkState;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.Models;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;

/** How models are created, altered and dropped. None of it may happen to a model that is being trained. */
public final class ModelChanges {
    private ModelChanges() {}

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

    /**
     * Gives a model a version 0 that no job made. It rewrites the model's record, so that a job which has been drafted
     * to start from nothing conflicts with it.
     *
     * @param seen the model as it was when the version's files were written
     */
    public static Transaction.Builder startFrom(Snapshot snapshot, Model seen, TrainingRecipe recipe, Version version) {
        checkState(version.minCopies() >= Jobs.MACHINES_PER_BLOCK_MIN, "a file of the version has only one copy");
        if (!Models.get(snapshot, seen.name()).equals(seen)) {
            throw new ModelException(
                    ModelException.Reason.BUSY, "Model '%s' was changed meanwhile; try again".formatted(seen.name()));
        }
        requireUntrained(snapshot, seen);
        Transaction.Builder transaction =
                Jobs.requireIdle(Transaction.on(snapshot), seen).requireUnchangedUnder(Member.PREFIX);
        Versions.append(transaction, recipe, version);
        return Models.put(transaction, recipe.model());
    }

    public static void requireUntrained(Snapshot snapshot, Model model) {
        if (Versions.latest(snapshot, model).isPresent()) {
            throw ModelException.invalid(
                    "Model '%s' already has a version; CREATE OR REPLACE it to start afresh", model.name());
        }
    }

    public static Transaction.Builder drop(Snapshot snapshot, Model model) {
        Transaction.Builder transaction = Jobs.requireIdle(Transaction.on(snapshot), model);
        Versions.deleteAll(transaction, model);
        TrainingSchedule.drop(transaction, model);
        return transaction.delete(Models.key(model.name()));
    }
}

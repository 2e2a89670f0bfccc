package dev.weft.training.job.records;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Member;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.Models;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionEdit;
import dev.weft.training.version.Versions;
import java.util.List;
import java.util.function.UnaryOperator;

/** How models are created, altered and dropped. None of it may happen to a model that is being trained. */
public final class ModelChanges {
    private ModelChanges() {}

    /** Creates a model. It replaces any model of the same name, drops that model's versions, and keeps its schedule. */
    public static Transaction.Builder create(Snapshot snapshot, Model model) {
        Transaction.Builder transaction = Models.find(snapshot, model.name())
                .map(replaced ->
                        withoutVersions(snapshot, replaced).requireUnchanged(TrainingSchedule.key(replaced.name())))
                .orElseGet(() -> Transaction.on(snapshot).requireAbsent(Models.key(model.name())));
        return Models.put(transaction, model);
    }

    public static Transaction.Builder alter(Snapshot snapshot, Model altered) {
        Transaction.Builder transaction = Jobs.requireIdle(Transaction.on(snapshot), altered);
        return Models.put(new VersionEdit(transaction, altered).apply(), altered);
    }

    /**
     * Gives a model a version 0 that no job made. It rewrites the model's record, so that a job which has been drafted
     * to start from nothing conflicts with it.
     *
     * @param seen the model as it was when the version's files were written
     */
    public static Transaction.Builder startFrom(Snapshot snapshot, Model seen, TrainingRecipe recipe, Version version) {
        requireAsSeen(snapshot, seen);
        requireUntrained(snapshot, seen);
        Transaction.Builder transaction =
                Jobs.requireIdle(Transaction.on(snapshot), seen).requireUnchangedUnder(Member.PREFIX);
        new VersionEdit(transaction, recipe.model())
                .append(recipe, version.endingJob())
                .offerFirst(version)
                .apply();
        return Models.put(transaction, recipe.model());
    }

    /**
     * Commits and publishes a version that has the content and the definition of an older one. Like {@link #startFrom}, it rewrites the model's
     * record, so that a job which has been drafted to start from the version before conflicts with it. The caller must have
     * heard from a majority of this snapshot's members since the version's manifest was synced.
     *
     * @param parent the version that was the latest when this one was made
     */
    public static Transaction.Builder restore(
            Snapshot snapshot, Model model, TrainingRecipe ofTheContent, long parent, Version version) {
        Transaction.Builder transaction =
                Jobs.requireIdle(Transaction.on(snapshot), model).requireUnchangedUnder(Member.PREFIX);
        long latest = Versions.latestNumber(snapshot, model);
        if (latest != parent) {
            throw new ModelException(
                    ModelException.Reason.BUSY,
                    "Model '%s' got another version meanwhile; nothing was restored".formatted(model.name()));
        }
        Model next = model.goingOnFrom(ofTheContent.model());
        new VersionEdit(transaction, next)
                .append(ofTheContent.following(latest), version)
                .publish(version.number())
                .apply();
        return Models.put(transaction, next);
    }

    /**
     * Gives a model another definition, and a next version that suits it. A promoted version is published. Any other is offered in
     * place of the one that it was made from, if that is published. The caller must have heard from a majority of this
     * snapshot's members since the version's files were synced.
     *
     * @param recipe defines the new version, and follows the one that was the latest when it was made
     */
    public static Transaction.Builder redefine(
            Snapshot snapshot, Model seen, Model next, TrainingRecipe recipe, Version version) {
        requireAsSeen(snapshot, seen);
        Transaction.Builder transaction =
                Jobs.requireIdle(Transaction.on(snapshot), seen).requireUnchangedUnder(Member.PREFIX);
        if (Versions.latestNumber(snapshot, seen) != recipe.after()) {
            throw new ModelException(
                    ModelException.Reason.BUSY,
                    "Model '%s' got another version meanwhile; nothing was changed".formatted(seen.name()));
        }
        return Models.put(redefinition(transaction, next, recipe, version).apply(), next);
    }

    /** What {@link #redefine} does to the versions and tags. */
    public static VersionEdit redefinition(
            Transaction.Builder transaction, Model next, TrainingRecipe recipe, Version version) {
        var edit = new VersionEdit(transaction, next).append(recipe, version);
        if (version.origin().orElseThrow().kind() == Version.Origin.Kind.PROMOTED) {
            edit.publish(version.number());
        } else if (edit.isPublished(recipe.after())) {
            edit.offer(version.number());
        }
        return edit;
    }

    /** Gives another definition to a model that has no version. */
    public static Transaction.Builder redefineUntrained(Snapshot snapshot, Model seen, Model next) {
        requireAsSeen(snapshot, seen);
        requireUntrained(snapshot, seen);
        return alter(snapshot, next);
    }

    public static void requireAsSeen(Snapshot snapshot, Model seen) {
        if (!Models.get(snapshot, seen.name()).equals(seen)) {
            throw new ModelException(
                    ModelException.Reason.BUSY, "Model '%s' was changed meanwhile; try again".formatted(seen.name()));
        }
    }

    /**
     * Creates a model whose latest version has the files of another model's.
     *
     * @param before earlier versions of the same course, in order, which early stopping may still need
     */
    public static Transaction.Builder createClone(
            Snapshot snapshot, Model clone, TrainingRecipe ofTheContent, List<Version> before, Version version) {
        var edit = new VersionEdit(create(snapshot, clone).requireUnchangedUnder(Member.PREFIX), clone);
        before.forEach(earlier -> edit.append(ofTheContent.following(earlier.number() - 1), earlier));
        edit.append(ofTheContent.following(version.number() - 1), version);
        return edit.offerFirst(version).apply();
    }

    /** Changes a model's tags, which is allowed while it trains. */
    public static Transaction retag(Snapshot snapshot, Model model, UnaryOperator<VersionEdit> change) {
        VersionEdit edit = change.apply(
                new VersionEdit(Transaction.on(snapshot).requireUnchanged(Models.key(model.name())), model));
        // A job may be computing a lost version again from one that only a tag has kept. Its next commit lets that go.
        return (Jobs.activeOn(snapshot, model).isPresent() ? edit.applyKeepingAll() : edit.apply()).build();
    }

    public static void requireUntrained(Snapshot snapshot, Model model) {
        if (Versions.latest(snapshot, model).isPresent()) {
            throw ModelException.invalid(
                    "Model '%s' already has a version; CREATE OR REPLACE it to start afresh", model.name());
        }
    }

    private static Transaction.Builder withoutVersions(Snapshot snapshot, Model model) {
        Transaction.Builder transaction = Jobs.requireIdle(Transaction.on(snapshot), model);
        Versions.deleteAll(transaction, model);
        return transaction;
    }

    public static Transaction.Builder drop(Snapshot snapshot, Model model) {
        Transaction.Builder transaction = withoutVersions(snapshot, model);
        NamedRecord.keysOf(model).forEach(transaction::delete);
        return transaction.requireUnchanged(Models.key(model.name())).delete(Models.key(model.name()));
    }
}

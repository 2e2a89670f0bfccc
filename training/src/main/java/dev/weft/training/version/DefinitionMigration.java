package dev.weft.training.version;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.language.ProgramException;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.Models;
import java.util.stream.LongStream;

/**
 * The step of the migration that makes each recipe the definition of its versions. In formats 1 and 2 all versions are scored by the
 * model's own record, which alone keeps the encoding alive.
 */
public final class DefinitionMigration {
    private DefinitionMigration() {}

    public static void defineNext(Transaction.Builder change) {
        for (Model model : Models.all(change.snapshot())) {
            for (Entry entry : change.snapshot().scan(Versions.recipePrefix(model))) {
                TrainingRecipe stored = entry.as(TrainingRecipe.class);
                if (!entry.roots().containsAll(stored.files())) {
                    Model then = stored.model();
                    ModelDefinition definition = predictAlike(then, model) ? then.definition() : model.definition();
                    TrainingRecipe recipe = stored.withModel(
                            new Model(then.name(), then.id(), then.createdAt(), definition, model.inputs()));
                    change.put(entry.key(), recipe, recipe.files());
                    return;
                }
            }
        }
    }

    /** Of the options that could be altered, only the rate can reach a prediction, and only in a program of the model's own. */
    private static boolean predictAlike(Model then, Model now) {
        if (now.options().network().isPresent()
                || then.options().learningRate() == now.options().learningRate()) {
            return true;
        }
        try {
            return LongStream.rangeClosed(0, now.program().steadyFrom())
                    .allMatch(version -> then.program()
                            .scoring(version, 2)
                            .equals(now.program().scoring(version, 2)));
        } catch (ModelException | ProgramException | ClusterException _) {
            return false;
        }
    }
}

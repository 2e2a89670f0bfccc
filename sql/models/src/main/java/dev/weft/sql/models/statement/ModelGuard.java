package dev.weft.sql.models.statement;

import static dev.weft.sql.tables.access.Permissions.require;

import dev.weft.sql.models.syntax.ModelStatement;
import dev.weft.sql.spi.statement.Command.Context;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Privilege;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.ModelRef;
import dev.weft.training.model.Models;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.security.AccessDeniedException;
import java.util.function.Predicate;

/** Decides who may run each statement about a model, and how much of its failure they may read. */
record ModelGuard(Access access) {
    /** The model on which {@link #check} judged the statement, and so the only one that it may change. */
    static ModelRef checked(String model, Context context) {
        return ModelRef.to(Models.get(context.scope().snapshot(), model));
    }

    boolean seesInputsOf(String model, StatementScope scope) {
        return !access.enforced() || access.permissions(scope).seesInputsOf(Models.get(scope.snapshot(), model));
    }

    boolean seesTablesOf(Model model, StatementScope scope) {
        return !access.enforced() || access.permissions(scope).seesTablesOf(model);
    }

    void check(ModelStatement statement, StatementScope scope) {
        if (!access.enforced()) {
            return;
        }
        Permissions permissions = access.permissions(scope);
        switch (statement) {
            case ModelStatement.CreateModel create -> checkCreator(permissions, create.model(), create.ifExists());
            case ModelStatement.CloneModel clone -> {
                checkCreator(permissions, clone.model(), clone.ifExists());
                checkCopier(permissions, clone.original(), "clone");
            }
            case ModelStatement.PromoteModel promote -> {
                check(permissions, promote.model(), "alter", permissions::manages);
                checkCopier(permissions, promote.candidate(), "promote");
            }
            case ModelStatement.RefitModel refit -> check(permissions, refit.model(), "alter", permissions::manages);
            case ModelStatement.AlterVersions alter -> check(permissions, alter.model(), "alter", permissions::manages);
            case ModelStatement.AlterModel alter -> check(permissions, alter.model(), "alter", permissions::manages);
            case ModelStatement.DropModel drop -> check(permissions, drop.model(), "drop", permissions::manages);
            // A search changes the model's options.
            case ModelStatement.Train train
            when train.search().isPresent() -> check(permissions, train.model(), "alter", permissions::manages);
            case ModelStatement.Train train -> checkTrainer(permissions, train.model());
            case ModelStatement.StopTraining stop -> checkTrainer(permissions, stop.model());
            case ModelStatement.Explain explain
            when explain.logical() -> checkReader(permissions, explain.train().model());
            case ModelStatement.Explain explain ->
                checkTrainer(permissions, explain.train().model());
            case ModelStatement.ShowCreateModel show -> checkReader(permissions, show.model());
            case ModelStatement.SetSchedule set ->
                check(permissions, set.train().model(), "schedule", permissions::manages);
            case ModelStatement.DropSchedule drop -> check(permissions, drop.model(), "schedule", permissions::manages);
            case ModelStatement.Comment comment -> check(permissions, comment.model(), "alter", permissions::manages);
            case ModelStatement.ShowSchedules _ -> {}
            case ModelStatement.ShowModels _ -> {}
        }
    }

    /**
     * Hides a failure's message from a user who may not see the source. A job reads with its model's owner's rights,
     * and its errors can quote the rows and the query.
     */
    RuntimeException censor(RuntimeException failure, ModelStatement statement, StatementScope scope) {
        String trained = switch (statement) {
            case ModelStatement.Train train -> train.model();
            case ModelStatement.StopTraining stop -> stop.model();
            case ModelStatement.Explain explain -> explain.train().model();
            default -> null;
        };
        if (trained == null || !access.enforced() || failure instanceof ModelException) {
            return failure;
        }
        Permissions permissions = access.permissions(scope);
        if (Models.find(permissions.snapshot(), trained)
                .map(permissions::seesSourceOf)
                .orElse(true)) {
            return failure;
        }
        boolean denied = failure instanceof TrinoException coded
                && coded.getErrorCode().equals(StandardErrorCode.PERMISSION_DENIED.toErrorCode());
        return denied
                ? new AccessDeniedException("The owner of model %s may not read its source".formatted(trained))
                : new TrinoException(
                        StandardErrorCode.GENERIC_USER_ERROR,
                        "Training model '%s' failed; only those who may read its source are told why"
                                .formatted(trained));
    }

    private static void checkCreator(Permissions permissions, String model, ModelStatement.IfExists ifExists) {
        require(permissions.may(Privilege.CREATE, new Securable.Catalog()), "create models");
        if (ifExists == ModelStatement.IfExists.REPLACE) {
            check(permissions, model, "replace", permissions::manages);
        }
    }

    /** A copy would show its owner the original's weights, encoding and definition, so they must be allowed to read all three. */
    private static void checkCopier(Permissions permissions, String original, String verb) {
        check(
                permissions,
                original,
                verb,
                object -> permissions.may(Privilege.SELECT, object)
                        && permissions.seesSourceOf(Models.get(permissions.snapshot(), original)));
    }

    private static void checkTrainer(Permissions permissions, String model) {
        check(permissions, model, "train", object -> permissions.may(Privilege.TRAIN, object));
    }

    private static void checkReader(Permissions permissions, String model) {
        check(
                permissions,
                model,
                "see the definition of",
                object -> permissions.manages(object)
                        || permissions.seesSourceOf(Models.get(permissions.snapshot(), model)));
    }

    /** Checks a right to a model. If there is no such model it passes, and the statement itself says what to do. */
    private static void check(Permissions permissions, String model, String verb, Predicate<Securable> allowed) {
        Securable object = new Securable.Model(model);
        require(!object.existsIn(permissions.snapshot()) || allowed.test(object), verb + " " + object);
    }
}

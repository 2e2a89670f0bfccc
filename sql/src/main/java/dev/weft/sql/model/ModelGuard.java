package dev.weft.sql.model;

import static dev.weft.sql.access.Viewer.require;

import dev.weft.sql.access.Access;
import dev.weft.sql.access.Viewer;
import dev.weft.sql.access.ledger.Privilege;
import dev.weft.sql.access.syntax.Securable;
import dev.weft.sql.extension.statement.Command.Context;
import dev.weft.sql.extension.statement.StatementScope;
import dev.weft.sql.model.syntax.Statement;
import dev.weft.trainer.model.ModelException;
import dev.weft.trainer.model.ModelRef;
import dev.weft.trainer.model.Models;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.security.AccessDeniedException;
import java.util.function.Predicate;

/** Who may run each statement about a model, and how much of its failure they may read. */
record ModelGuard(Access access) {
    /** The model on which {@link #check} judged the statement, and so the only one that it may change. */
    static ModelRef checked(String model, Context context) {
        return ModelRef.to(Models.get(context.scope().snapshot(), model));
    }

    void check(Statement statement, StatementScope scope) {
        if (!access.enforced()) {
            return;
        }
        Viewer viewer = access.viewer(scope);
        switch (statement) {
            case Statement.CreateModel create -> {
                require(viewer.may(Privilege.CREATE, new Securable.Catalog()), "create models");
                if (create.ifExists() == Statement.IfExists.REPLACE) {
                    check(viewer, create.model(), "replace", viewer::manages);
                }
            }
            case Statement.AlterModel alter -> check(viewer, alter.model(), "alter", viewer::manages);
            case Statement.DropModel drop -> check(viewer, drop.model(), "drop", viewer::manages);
            case Statement.Train train -> checkTrainer(viewer, train.model());
            case Statement.StopTraining stop -> checkTrainer(viewer, stop.model());
            case Statement.Explain explain
            when explain.logical() -> checkReader(viewer, explain.train().model());
            case Statement.Explain explain ->
                checkTrainer(viewer, explain.train().model());
            case Statement.ShowCreateModel show -> checkReader(viewer, show.model());
            case Statement.SetSchedule set -> check(viewer, set.train().model(), "schedule", viewer::manages);
            case Statement.DropSchedule drop -> check(viewer, drop.model(), "schedule", viewer::manages);
            case Statement.ShowSchedules _ -> {}
            case Statement.ShowModels _ -> {}
        }
    }

    /** A job reads with its model's owner's rights, and its errors can quote the rows and the query. */
    RuntimeException censor(RuntimeException failure, Statement statement, StatementScope scope) {
        String trained = switch (statement) {
            case Statement.Train train -> train.model();
            case Statement.StopTraining stop -> stop.model();
            case Statement.Explain explain -> explain.train().model();
            default -> null;
        };
        if (trained == null || !access.enforced() || failure instanceof ModelException) {
            return failure;
        }
        Viewer viewer = access.viewer(scope);
        if (Models.find(viewer.snapshot(), trained).map(viewer::seesSourceOf).orElse(true)) {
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

    private static void checkTrainer(Viewer viewer, String model) {
        check(viewer, model, "train", object -> viewer.may(Privilege.TRAIN, object));
    }

    private static void checkReader(Viewer viewer, String model) {
        check(
                viewer,
                model,
                "see the definition of",
                object -> viewer.manages(object) || viewer.seesSourceOf(Models.get(viewer.snapshot(), model)));
    }

    /** The statement itself says what to do if there is no such model. */
    private static void check(Viewer viewer, String model, String verb, Predicate<Securable> allowed) {
        Securable object = new Securable.Model(model);
        require(!object.existsIn(viewer.snapshot()) || allowed.test(object), verb + " " + object);
    }
}

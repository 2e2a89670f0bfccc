package dev.weft.sql.models.statement;

import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;
import static io.trino.spi.type.VarcharType.VARCHAR;

import com.google.common.collect.Maps;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.language.Program;
import dev.weft.language.ProgramException;
import dev.weft.language.Step;
import dev.weft.sql.models.syntax.ModelPrinter;
import dev.weft.sql.models.syntax.ModelStatement;
import dev.weft.sql.models.syntax.ModelStatement.IfExists;
import dev.weft.sql.models.tables.InputColumnRow;
import dev.weft.sql.models.tables.ModelRow;
import dev.weft.sql.models.tables.ModelTables;
import dev.weft.sql.spi.statement.Command.Context;
import dev.weft.sql.spi.syntax.Excerpt;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.syntax.Securable;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.store.Lease;
import dev.weft.store.LostFileException;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.fit.NumericLabels;
import dev.weft.training.input.Feeds;
import dev.weft.training.input.holdout.PredictionCheck;
import dev.weft.training.job.layout.ClusterPlanner;
import dev.weft.training.job.publish.VersionCommands;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.ModelChanges;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelComment;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.ModelOptions;
import dev.weft.training.model.ModelRef;
import dev.weft.training.model.Models;
import dev.weft.training.model.Provenance;
import dev.weft.training.reshaping.KeptLabel;
import dev.weft.training.reshaping.Redefinition;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.VersionSelector;
import dev.weft.training.version.Versions;
import io.trino.spi.Location;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/** Runs {@code CREATE MODEL}, {@code ALTER MODEL}, {@code DROP MODEL} and the {@code SHOW} statements. */
final class DefiningStatements {
    static final List<ColumnMetadata> TEXT = List.of(new ColumnMetadata("create model", VARCHAR));

    /** These leave a loss room within a float to fall by far, and to rise somewhat. */
    private static final double FIRST_LOSS_MIN = 1e-30;

    private static final double FIRST_LOSS_MAX = 1e36;

    private final Catalog catalog;
    private final Store store;
    private final VersionCommands versions;
    private final ClusterNode cluster;
    private final ClusterPlanner planner;
    private final Sources sources;
    private final PredictionCheck predictions;
    private final Access access;
    private final PlanningLimits limits;

    DefiningStatements(
            ClusterNode cluster,
            Store store,
            Sources sources,
            PredictionCheck predictions,
            ClusterPlanner planner,
            Access access,
            PlanningLimits limits) {
        this.cluster = cluster;
        this.planner = planner;
        this.limits = limits;
        this.access = access;
        this.catalog = cluster.catalog();
        this.versions = new VersionCommands(cluster, store);
        this.store = store;
        this.sources = sources;
        this.predictions = predictions;
    }

    List<List<Object>> create(ModelStatement.CreateModel create, Context context) {
        SourceQuery source = new SourceQuery(
                create.query().text(),
                context.catalog(),
                context.schema(),
                ownerOf(create.model(), context),
                context.session().getTimeZoneKey().getId(),
                context.session().getLocale().toLanguageTag());
        ModelDefinition definition = ModelDefinition.of(
                        create.options(), source, create.program().map(Excerpt::text))
                .transforming(create.transform().map(Excerpt::text));
        // Fitting reads the whole source, so first refuse what would be refused afterwards.
        Snapshot before = context.scope().snapshot();
        if (!isWanted(create.model(), create.ifExists(), context, before)) {
            return List.of();
        }
        FrozenQuery frozen = sources.freeze(definition, before, Optional.of(create.query()));
        Feeds.Fitted fitted = sources.feeds()
                .fit(
                        frozen,
                        definition.markedSource(),
                        definition.options().encoding(),
                        definition.options().holdout());
        Encoding found =
                create.options().containsKey("task") ? fitted.encoding() : NumericLabels.checked(fitted.encoding());
        Encoding encoding = found.holdingOut(definition.options().holdout().map(split -> split.firstOf(found)));
        requireHeldOutLossToFit(encoding, definition);
        try (OpenLease open = store.openLease("CREATE MODEL " + create.model())) {
            Model.Inputs inputs =
                    Model.Inputs.write(encoding, fitted.scanCoreSeconds(), definition.options(), store, open.lease());
            ModelDefinition sized =
                    create.options().containsKey("hidden") ? definition : definition.withLayersFor(encoding.rows());
            Model written = new Model(
                    create.model(),
                    UUID.randomUUID().toString(),
                    Instant.now(),
                    withAffordableChecks(
                            sized.fittedTo(encoding).drawingFrom(encoding, create.options()), create, encoding),
                    definition.markedSource().isPresent() ? inputs.beside(fitted.leftOut()) : inputs);
            Model model = limits.plan(context.session().getUser(), () -> {
                check(written, create.program());
                written.requireChancesToFit(store);
                return create.options().containsKey("precision") ? written : written.withDefaultPrecision();
            });
            Snapshot decidedAt = catalog.update(snapshot -> isWanted(
                            create.model(), create.ifExists(), context, snapshot)
                    ? open.lease()
                            .guardAndEnd(owned(
                                    Provenance.add(ModelChanges.create(snapshot, model), model, frozen.readings()),
                                    model,
                                    before))
                            .requireAbsent(Tables.schemaKey(model.name()))
                            .build()
                    : Transaction.on(snapshot).build());
            recordNewOwner(model, create.ifExists(), context, decidedAt);
            return Stream.concat(
                            InputColumnRow.rows(encoding).stream(),
                            noteOfReplacing(create.model(), create.ifExists(), decidedAt)
                                    .map(InputColumnRow::replaced)
                                    .stream())
                    .toList();
        }
    }

    /** The held-out loss is in the label's own units, and is kept as a float. Beyond that range every check would give 0 or infinity. */
    private static void requireHeldOutLossToFit(Encoding encoding, ModelDefinition definition) {
        if (definition.options().validation().isPresent()
                && encoding.target().orElse(null) instanceof PredictionTarget.Quantity label
                && label.scaling().isPresent()) {
            double deviation = label.scaling().get().scale();
            double firstLoss = definition.options().quantile() > 0 ? deviation : deviation * deviation;
            if (firstLoss < FIRST_LOSS_MIN || firstLoss > FIRST_LOSS_MAX) {
                throw ModelException.invalid(
                        "Label '%s' varies too %s for a held-out loss; multiply it in the query so that it varies by about 1",
                        label.column(), deviation < 1 ? "little" : "much");
            }
        }
    }

    /** Sets {@code validate_every}, unless the user has, so that scoring the held-out rows costs little beside training. */
    private static ModelDefinition withAffordableChecks(
            ModelDefinition definition, ModelStatement.CreateModel create, Encoding encoding) {
        return definition
                .options()
                .validation()
                .filter(_ -> !create.options().containsKey("validate_every"))
                .map(checks -> checks.affordableInterval(definition.options().batchSize(), encoding.trainingRows()))
                .map(interval -> definition.altered(Map.of("validate_every", interval)))
                .orElse(definition);
    }

    List<List<Object>> clone(ModelStatement.CloneModel clone, Context context) {
        Snapshot before = context.scope().snapshot();
        if (!isWanted(clone.model(), clone.ifExists(), context, before)) {
            return List.of();
        }
        if (clone.model().equals(clone.original())) {
            throw ModelException.invalid(
                    "A model cannot be replaced by its own clone; RESTORE VERSION goes back to an older version");
        }
        Model original = Models.get(before, clone.original());
        Model base = clone.version().equals(VersionSelector.LATEST)
                ? original
                : original.goingOnFrom(definedFor(before, original, clone.version()));
        ModelDefinition definition =
                base.definition().ownedBy(ownerOf(clone.model(), context)).altered(clone.options());
        Model model = new Model(clone.model(), UUID.randomUUID().toString(), Instant.now(), definition, base.inputs());
        limits.plan(context.session().getUser(), () -> check(model, Optional.empty()));
        model.requireChancesToFit(store);

        Snapshot decidedAt = versions.clone(
                original,
                clone.version(),
                model,
                snapshot -> access.provenanceFor(definition.source().user(), snapshot, original),
                change -> isWanted(clone.model(), clone.ifExists(), context, change.snapshot())
                        ? owned(change, model, before).requireAbsent(Tables.schemaKey(model.name()))
                        : Transaction.on(change.snapshot()));
        recordNewOwner(model, clone.ifExists(), context, decidedAt);
        return noteOfReplacing(clone.model(), clone.ifExists(), decidedAt).stream()
                .map(List::<Object>of)
                .toList();
    }

    List<List<Object>> alterVersions(ModelStatement.AlterVersions alter, Context context) {
        ModelRef model = ModelGuard.checked(alter.model(), context);
        switch (alter) {
            case ModelStatement.SetTag set -> versions.tag(model, set.tag(), set.version());
            case ModelStatement.DropTag drop -> versions.untag(model, drop.tag(), drop.ifExists());
            case ModelStatement.Publish publish -> versions.publish(model, publish.version());
            case ModelStatement.RestoreVersion restore -> {
                return List.of(restore(model, restore, context.scope().snapshot()));
            }
        }
        return List.of();
    }

    /** Gives a row of {@link ChangingStatements#RESULT}. */
    private List<Object> restore(ModelRef wanted, ModelStatement.RestoreVersion restore, Snapshot seen) {
        Model current = wanted.get(seen);
        List<String> changes = new ArrayList<>();
        long version = versions.restore(wanted, restore.version(), (recipe, lease) -> {
            TrainingRecipe suited = suitedToClients(recipe, current, lease);
            Model then = suited.model();
            if (!then.inputs().encoding().equals(current.inputs().encoding())) {
                Encoding own = then.encoding(store);
                changes.addAll(DefinitionChanges.between(
                        current, readableEncodingOf(current).orElse(own), then, own));
            }
            return suited;
        });
        return List.of(current.name(), version, true, changes);
    }

    /** The recipe of a version to restore, which keeps the places of all classes. */
    private TrainingRecipe suitedToClients(TrainingRecipe recipe, Model current, Lease lease) {
        Model.Inputs inputs = recipe.model().inputs();
        if (!inputs.encoding().equals(current.inputs().encoding())) {
            Encoding own = recipe.model().encoding(store);
            Encoding latest = readableEncodingOf(current).orElse(own);
            Encoding suited = KeptLabel.keepingPlacesOf(latest, own);
            if (!suited.equals(own)) {
                inputs = inputs.encodedIn(
                        suited.equals(latest)
                                ? current.inputs().encoding()
                                : Model.Inputs.write(suited, 0, recipe.model().options(), store, lease)
                                        .encoding());
            }
        }
        return recipe.withModel(recipe.model().withInputs(inputs));
    }

    /** A restore is also the way out from a latest version whose files are lost. */
    private Optional<Encoding> readableEncodingOf(Model model) {
        try {
            return Optional.of(model.encoding(store));
        } catch (LostFileException _) {
            return Optional.empty();
        }
    }

    private static String ownerOf(String model, Context context) {
        return Rights.nextOwner(
                context.scope().snapshot(), Models.key(model), context.session().getUser());
    }

    private static Transaction.Builder owned(Transaction.Builder change, Model model, Snapshot seen) {
        Rights.claimAfresh(
                change, Models.key(model.name()), model.definition().source().user(), seen);
        return change;
    }

    private void recordNewOwner(Model model, IfExists ifExists, Context context, Snapshot before) {
        if (ifExists == IfExists.REPLACE) {
            access.recordReplacement(
                    context.session(),
                    new Securable.Model(model.name()),
                    before,
                    model.definition().source().user());
        }
    }

    private static Optional<String> noteOfReplacing(String name, IfExists ifExists, Snapshot before) {
        return Replacement.of(name, before)
                .filter(_ -> ifExists == IfExists.REPLACE)
                .flatMap(Replacement::note);
    }

    private static boolean isWanted(String name, IfExists ifExists, Context context, Snapshot snapshot) {
        if (Tables.BUILT_IN_SCHEMAS.contains(name) || Tables.schemaExists(snapshot, name)) {
            throw new ModelException(
                    ModelException.Reason.ALREADY_EXISTS,
                    "A model is a schema of its own, and schema '%s' already exists".formatted(name));
        }
        Optional<Model> existing = Models.find(snapshot, name);
        if (existing.isPresent() && ifExists == IfExists.FAIL) {
            throw new ModelException(ModelException.Reason.ALREADY_EXISTS, "Model '%s' already exists".formatted(name));
        }
        if (existing.isPresent() && ifExists == IfExists.REPLACE) {
            Jobs.requireIdle(Transaction.on(snapshot), existing.get());
            new Replacement(snapshot, existing.get()).check(ownerOf(name, context));
        }
        return existing.isEmpty() || ifExists == IfExists.REPLACE;
    }

    static Model check(Model model, Optional<Excerpt> written) {
        bind(model, written);
        checkValidation(model);
        ModelTables.checkNames(model);
        return model;
    }

    /**
     * Checks the model's program. A mistake is reported at its place in the whole statement, rather than in the
     * program.
     */
    private static void bind(Model model, Optional<Excerpt> written) {
        try {
            model.requireRoomForProgram();
        } catch (ProgramException e) {
            Optional<Location> location = written.map(program -> program.locate(e.line(), e.column()));
            throw new TrinoException(GENERIC_USER_ERROR, location, e.problem(), e);
        }
    }

    private static void checkValidation(Model model) {
        if (model.options().validation().isEmpty()) {
            return;
        }
        Program program = model.program();
        boolean predictsLabel = program.scoring(0, 1)
                .filter(step -> widthOf(step) == model.inputs().labelWidth())
                .isPresent();
        if (!predictsLabel || program.step(program.steadyFrom()).result().isEmpty()) {
            throw ModelException.invalid("Option 'holdout' needs a label, a LOSS, and a PREDICT of the label's shape");
        }
    }

    private static int widthOf(Step scoring) {
        return scoring.operators().get(scoring.result().orElseThrow()).shape().cols();
    }

    List<List<Object>> alter(ModelStatement.AlterModel alter, Context context) {
        ModelRef checked = ModelGuard.checked(alter.model(), context);
        Model seen = checked.get(context.scope().snapshot());
        Model wanted = limits.plan(context.session().getUser(), () -> altered(seen, alter.options()));
        wanted.requireChancesToFit(store);
        if (!hiddenOf(wanted).equals(hiddenOf(seen))
                && Versions.latest(context.scope().snapshot(), seen).isPresent()) {
            planner.checkTrainable(wanted, 0);
            try (var change = new Redefinition(cluster, store, predictions, seen)) {
                change.widen(wanted);
            }
            return List.of();
        }
        catalog.update(snapshot -> {
            Model model = checked.get(snapshot);
            Model altered = altered(model, alter.options());
            if (!hiddenOf(altered).equals(hiddenOf(model))
                    && Versions.latest(snapshot, model).isPresent()) {
                throw new ModelException(
                        ModelException.Reason.BUSY,
                        "Model '%s' was changed just now; try again".formatted(model.name()));
            }
            return ModelChanges.alter(snapshot, altered).build();
        });
        return List.of();
    }

    private static Model altered(Model model, Map<String, Object> changes) {
        ModelDefinition definition =
                model.definition().altered(Maps.filterKeys(changes, name -> !name.equals("hidden")));
        Model reshaped = model.withDefinition(definition.reshaped(Maps.filterKeys(changes, "hidden"::equals)));
        Model altered = hiddenOf(reshaped).equals(hiddenOf(model)) ? model.withDefinition(definition) : reshaped;
        bind(altered, Optional.empty());
        return altered.withPrecisionForItsWidth();
    }

    private static Optional<List<Integer>> hiddenOf(Model model) {
        return model.options().network().map(ModelOptions.Network::hidden);
    }

    List<List<Object>> drop(ModelStatement.DropModel drop, Context context) {
        if (drop.ifExists()
                && Models.find(context.scope().snapshot(), drop.model()).isEmpty()) {
            return List.of();
        }
        ModelRef model = ModelGuard.checked(drop.model(), context);
        catalog.update(snapshot -> {
            if (drop.ifExists() && model.find(snapshot).isEmpty()) {
                return Transaction.on(snapshot).build();
            }
            return Rights.end(ModelChanges.drop(snapshot, model.get(snapshot)), Models.key(model.name()))
                    .build();
        });
        return List.of();
    }

    List<List<Object>> showCreate(ModelStatement.ShowCreateModel show, Context context) {
        Snapshot snapshot = context.scope().snapshot();
        Model current = Models.get(snapshot, show.model());
        Model model = show.version()
                .map(version -> definedFor(snapshot, current, version))
                .orElse(current);
        return List.of(List.of(ModelPrinter.createModel(model.name(), model.definition())));
    }

    private static Model definedFor(Snapshot snapshot, Model model, VersionSelector version) {
        return Versions.definedFor(snapshot, model, Versions.get(snapshot, model, version));
    }

    List<List<Object>> comment(ModelStatement.Comment comment, Context context) {
        ModelRef model = ModelGuard.checked(comment.model(), context);
        catalog.update(snapshot ->
                ModelComment.set(snapshot, model.get(snapshot), comment.text()).build());
        return List.of();
    }

    List<List<Object>> showModels(Context context) {
        return ModelRow.rows(access.permissions(context.scope()), ModelRow.SUMMARY);
    }
}

package dev.weft.sql.models.statement;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.sql.models.syntax.ModelStatement;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.spi.syntax.Excerpt;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.catalog.CatalogQuota;
import dev.weft.store.Store;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingOptions;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.FittedTypes;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.InputOptions;
import dev.weft.training.input.Feeds;
import dev.weft.training.input.holdout.PredictionCheck;
import dev.weft.training.job.layout.ClusterPlanner;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.ModelChanges;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.Models;
import dev.weft.training.model.Provenance;
import dev.weft.training.reshaping.KeptLabel;
import dev.weft.training.reshaping.Redefinition;
import dev.weft.training.reshaping.Refit;
import dev.weft.training.scoring.Validator;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.Reading;
import dev.weft.training.source.SourceQuery;
import dev.weft.training.source.StatementDrawings;
import dev.weft.training.source.TypeChange;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionSelector;
import dev.weft.training.version.Versions;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.VarcharType;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Runs {@code ALTER MODEL ... REFIT} and {@code ALTER MODEL ... PROMOTE}. */
record ChangingStatements(
        ClusterNode cluster,
        Store store,
        Sources sources,
        Validator validator,
        PredictionCheck predictions,
        ClusterPlanner planner,
        PlanningLimits limits,
        Access access) {
    static final List<ColumnMetadata> RESULT = List.of(
            new ColumnMetadata("model", VarcharType.VARCHAR),
            new ColumnMetadata("version", BigintType.BIGINT),
            new ColumnMetadata("published", BooleanType.BOOLEAN),
            new ColumnMetadata("changes", new ArrayType(VarcharType.VARCHAR)));

    /** Rows that are alike in the columns that decide all fall on one side. Many such would hold out values, and not rows. */
    private static final double DISTINCT_SHARE_MIN = 0.95;

    List<List<Object>> refit(ModelStatement.RefitModel refit, Command.Context context) {
        Model seen = Models.get(context.scope().snapshot(), refit.model());
        SourceQuery was = seen.definition().source();
        // The columns that stay must mean what they did, so the query keeps the model's time zone and language.
        SourceQuery query = refit.query()
                .map(written -> new SourceQuery(
                        written.text(),
                        context.catalog(),
                        context.schema(),
                        was.user(),
                        was.timeZone(),
                        was.language()))
                .orElse(was);
        Optional<String> transform = refit.transform()
                .map(Excerpt::text)
                .or(seen.definition()::transform)
                .filter(list -> !list.strip().equals("*"));
        try (var change = new Redefinition(cluster, store, predictions, seen);
                var drawn = new StatementDrawings(0)) {
            Map<String, Object> options = new HashMap<>(refit.options());
            UnaryOperator<Model> redefined =
                    model -> model.withDefinition(model.definition().refitted(query, transform, options));
            FrozenQuery frozen = sources.freeze(redefined.apply(seen).definition(), change.snapshot(), refit.query());
            keysAmong(sources.columnNames(frozen), seen.options().inputs()).forEach(options::putIfAbsent);

            Encoding old = seen.encoding(store);
            EncodingOptions encodingOptions = redefined.apply(seen).options().encoding();
            boolean trained = Versions.latest(change.snapshot(), seen).isPresent();
            List<String> ofUpgrade = new ArrayList<>();
            List<String> retyped = trained
                    ? alteredByTypes(change.snapshot(), seen, frozen.running(query), ofUpgrade::add)
                    : List.of();
            Optional<SourceQuery> marked = redefined.apply(seen).definition().markedSource();
            Feeds.Fitted fitted = fit(
                    frozen,
                    marked,
                    encodingOptions,
                    old,
                    trained ? Holdout.of(old) : seen.options().holdout(),
                    drawn);
            ModelDefinition definition = redefined.apply(seen).definition();
            QueryComparison.Outcome ofQuery = trained
                    ? compared(change.snapshot(), seen, old, definition, frozen)
                    : QueryComparison.Outcome.ALIKE;
            List<String> altered = Stream.concat(retyped.stream(), ofQuery.otherwise().stream())
                    .toList();
            Optional<Set<String>> rederived = new Derivations(sources.engine().queries(), frozen)
                    .changedBetween(seen.definition(), definition, altered);
            Set<String> doubtful = new TreeSet<>(ColumnSpelling.ORDER);
            doubtful.addAll(ofQuery.doubtful());
            doubtful.addAll(rederived.isEmpty() ? old.columns() : List.of());
            var merged = new Refit(
                    old,
                    fitted.encoding(),
                    encodingOptions.maskRate(),
                    rederived.orElse(Set.of()),
                    doubtful,
                    seen.options().network().isPresent());
            List<String> changes = new ArrayList<>(inWords(merged.changes()));
            changes.addAll(unlisted(old, merged, ofQuery));
            changes.addAll(DefinitionChanges.ofOptions(seen.definition(), definition));
            changes.addAll(ofUpgrade);
            Encoding encoding = trained
                    ? keepingSides(old, merged.encoding(), rederived.orElse(Set.of()), doubtful, frozen, changes::add)
                    : fitted.encoding()
                            .holdingOut(seen.options().holdout().map(split -> split.firstOf(fitted.encoding())));
            options.putAll(encoding.optionsForColumns());
            UnaryOperator<Model> calibrated = model -> {
                Model changed = redefined.apply(model);
                return changed.withDefinition(
                        trained
                                ? changed.definition().calibratedForNewRarity(old, encoding)
                                : changed.definition().startingAfresh(encoding));
            };
            Model written = calibrated.apply(seen);
            Model next = written.fittedAs(
                    encoding,
                    Model.Inputs.write(encoding, fitted.scanCoreSeconds(), written.options(), store, change.lease()));
            limits.plan(context.session().getUser(), () -> DefiningStatements.check(next, Optional.empty()));
            next.requireChancesToFit(store);
            UnaryOperator<Transaction.Builder> rider = fedBy(seen, frozen.readings());
            if (!trained) {
                cluster.catalog()
                        .update(snapshot -> rider.apply(change.lease()
                                        .guardAndEnd(ModelChanges.redefineUntrained(snapshot, seen, next)))
                                .build());
                return List.of(Arrays.asList(seen.name(), null, false, told(changes, seen, context)));
            }

            planner.checkTrainable(next, 0);
            FrozenQuery source = sources.feeds().lasting(frozen, query, change.lease());
            var recipe = new TrainingRecipe(0, next, source);
            noteNeeded(change.snapshot(), seen, recipe, changes);
            Set<String> inDoubt = new TreeSet<>(ColumnSpelling.ORDER);
            inDoubt.addAll(doubtful);
            rederived.ifPresent(inDoubt::addAll);
            boolean meansTheSame = inDoubt.isEmpty()
                    && DefinitionChanges.droppedFeatures(old, encoding).isEmpty();
            Model.Inputs inputs = next.inputs()
                    .refittedFrom(seen.inputs())
                    .meaningAs(Optional.of(seen).filter(_ -> meansTheSame));
            return result(
                    seen,
                    change.refit(
                            merged,
                            model -> calibrated.apply(model).fittedAs(encoding, inputs),
                            source,
                            new PredictionCheck.Drawn(
                                    marked.map(frozen::running).orElse(frozen), drawn),
                            validator,
                            readsSameLabelsOtherwise(old, encoding, inDoubt),
                            rider),
                    told(changes, seen, context));
        }
    }

    private QueryComparison.Outcome compared(
            Snapshot snapshot, Model model, Encoding old, ModelDefinition next, FrozenQuery frozen) {
        FrozenQuery trainedOn = Versions.recipeOf(
                        snapshot, model, Versions.latest(snapshot, model).orElseThrow())
                .source();
        return new QueryComparison(sources.engine().queries(), snapshot, Instant.ofEpochMilli(frozen.timeMillis()))
                .between(model.definition(), next, trainedOn, old.columns());
    }

    /** Names the columns whose weights stay, or which have none, although the query gives them other values, or may. */
    private static List<String> unlisted(Encoding old, Refit merged, QueryComparison.Outcome outcome) {
        Map<String, String> notes = new TreeMap<>(ColumnSpelling.ORDER);
        outcome.otherwise().forEach(column -> notes.put(column, "is derived in another way"));
        outcome.doubtful().forEach(column -> notes.put(column, "may be derived in another way, or from elsewhere"));
        return old.columns().stream()
                .filter(column -> notes.containsKey(column) && !merged.changes().containsKey(column))
                .map(column -> column + ": " + notes.get(column))
                .toList();
    }

    /** Whether rows that were drawn for the old encoding would mislead the next one, although their labels still hold. */
    private static boolean readsSameLabelsOtherwise(Encoding old, Encoding next, Set<String> rederived) {
        return old.target().filter(label -> !rederived.contains(label.column())).isPresent()
                && (!rederived.isEmpty() || !old.sampleWeight().equals(next.sampleWeight()));
    }

    /** The columns that new types in the query, or an upgrade, give other values. No type may do so to an id. */
    private List<String> alteredByTypes(Snapshot snapshot, Model model, FrozenQuery query, Consumer<String> notes) {
        TrainingRecipe last = Versions.recipeOf(
                snapshot, model, Versions.latest(snapshot, model).orElseThrow());
        Optional<TypeChange> change = sources.feeds().typeChangeSince(last, query);
        if (change.equals(Optional.of(TypeChange.OF_ROWS))) {
            notes.accept("holdout: may be split anew by the upgrade, so its loss may look too good");
        } else if (change.filter(TypeChange::movesRows).isPresent()
                && model.options().encoding().id().isPresent()) {
            throw ModelException.invalid("%s", change.get().refusal(true));
        }
        return change.map(TypeChange::altered).orElse(List.of());
    }

    /** Goes on splitting the rows by the columns that have done so, and in the types that those had, if it can. */
    private Encoding keepingSides(
            Encoding old,
            Encoding next,
            Set<String> rederived,
            Set<String> doubtful,
            FrozenQuery source,
            Consumer<String> notes) {
        if (old.holdout().isEmpty()) {
            return next;
        }
        Holdout split = Holdout.of(old).orElseThrow();
        List<String> deciding = split.columns().isEmpty() ? old.columns() : split.columns();
        Optional<String> id = next.id().map(Encoding.Id::column);
        Map<String, String> oldTypes = FittedTypes.of(old);
        boolean alike = FittedTypes.of(next).entrySet().stream()
                        .filter(now -> deciding.contains(now.getKey()))
                        .allMatch(now -> FittedTypes.readsAs(
                                now.getValue(), oldTypes.getOrDefault(now.getKey(), now.getValue())))
                && deciding.stream().noneMatch(rederived::contains);
        boolean stays = next.columns().containsAll(deciding)
                && (id.isPresent()
                        || (alike
                                && (old.columns().equals(next.columns())
                                        || sources.distinctShare(source, deciding) >= DISTINCT_SHARE_MIN)));
        if (id.map(rederived::contains).orElse(!stays)) {
            notes.accept("holdout: split anew %s, so it has rows that were trained on, and its loss may look too good"
                    .formatted(id.isPresent() ? "by other ids" : "for want of an id"));
            return next.holdingOut(Optional.of(split.firstOf(next)));
        }
        if (Holdout.decidingColumns(old).stream().anyMatch(doubtful::contains)) {
            notes.accept("holdout: may be split anew, since it is not known whether %s derived as before"
                    .formatted(id.isPresent() ? "the ids are" : "all columns are"));
        }
        return next.holdingOut(Optional.of(split.hashing(stays ? deciding : List.of())));
    }

    /** The options that name features, without the columns that the query no longer has. */
    private static Map<String, Object> keysAmong(Set<String> columns, InputOptions options) {
        Map<String, Object> keys = new HashMap<>();
        Map.of("embed", options.embed(), "text", options.text(), "series", options.series())
                .forEach((option, named) -> {
                    if (!columns.containsAll(named)) {
                        keys.put(
                                option, named.stream().filter(columns::contains).toList());
                    }
                });
        if (!options.crosses().stream().allMatch(columns::containsAll)) {
            keys.put(
                    "crosses",
                    options.crosses().stream().filter(columns::containsAll).toList());
        }
        return keys;
    }

    /** A category stays one even if it has by now so many values that a new model would embed it. That takes a second scan. */
    private Feeds.Fitted fit(
            FrozenQuery source,
            Optional<SourceQuery> marked,
            EncodingOptions options,
            Encoding old,
            Optional<Holdout> holdout,
            StatementDrawings drawn) {
        Feeds.Fitted fitted = sources.feeds().fit(source, marked, options, holdout, drawn);
        List<String> embedded = fitted.encoding().embedded().stream()
                .map(Feature::column)
                .filter(column -> options.inputs().embed().stream().anyMatch(ColumnSpelling.matching(column))
                        || old.features().stream()
                                .noneMatch(feature -> feature instanceof Feature.Category
                                        && ColumnSpelling.matching(column).test(feature.column())))
                .toList();
        return embedded.size() == fitted.encoding().embedded().size()
                ? fitted
                : sources.feeds()
                        .fit(source, marked, options.embeddingOnly(embedded, fitted.encoding()), holdout, drawn);
    }

    List<List<Object>> promote(ModelStatement.PromoteModel promote, Command.Context context) {
        Model seen = Models.get(context.scope().snapshot(), promote.model());
        if (promote.model().equals(promote.candidate())) {
            throw ModelException.invalid(
                    "A model cannot be promoted to itself; RESTORE VERSION goes back to an older version");
        }
        try (var change = new Redefinition(cluster, store, predictions, seen)) {
            Snapshot snapshot = change.snapshot();
            Model candidate = Models.get(context.scope().snapshot(), promote.candidate());
            ModelChanges.requireAsSeen(snapshot, candidate);
            boolean latest = promote.version().equals(VersionSelector.LATEST);
            if (latest) {
                Jobs.requireIdle(Transaction.on(snapshot), candidate);
            }
            Version version = Versions.toUse(
                    snapshot, candidate, promote.version(), "FOR VERSION AS OF 'published'", "FOR VERSION AS OF %d");
            TrainingRecipe recipe = Versions.recipeOf(snapshot, candidate, version);
            Model goingOn = latest ? candidate : candidate.goingOnFrom(recipe.model());

            Encoding own = recipe.model().encoding(store);
            Encoding old = Versions.latest(snapshot, seen).isPresent() ? seen.encoding(store) : own;
            Encoding aligned = KeptLabel.alignedWith(old, own);
            Model defined = aligned.target().equals(own.target())
                    ? recipe.model()
                    : recipe.model()
                            .withInputs(Model.Inputs.write(
                                    aligned,
                                    recipe.model().inputs().scanCoreSeconds(),
                                    recipe.model().options(),
                                    store,
                                    change.lease()));
            List<String> changes = new ArrayList<>(inWords(KeptLabel.changes(old.target(), aligned.target())));
            changes.addAll(DefinitionChanges.between(seen, old, defined, aligned));
            noteNeeded(snapshot, seen, recipe, changes);
            var rider = fedBy(
                    seen,
                    access.provenanceFor(seen.definition().source().user(), snapshot, candidate)
                            .readings());

            return result(
                    seen, change.promote(goingOn, version, defined.inputs(), rider), told(changes, seen, context));
        }
    }

    /** What has changed tells what the inputs were, as whether they had a category that the sender has guessed. */
    private List<String> told(List<String> changes, Model before, Command.Context context) {
        return access.permissions(context.scope()).seesInputsOf(before)
                ? changes
                : List.of("Only those who may see the model's inputs are told what changed");
    }

    private void noteNeeded(Snapshot snapshot, Model model, TrainingRecipe next, List<String> changes) {
        Set<String> needed = sources.newlyNeeded(snapshot, model, next);
        if (!needed.isEmpty()) {
            changes.add("An input to score now also needs: " + String.join(", ", needed));
        }
    }

    /** Records, for the rules of access, that a model now also knows of other tables. */
    private static UnaryOperator<Transaction.Builder> fedBy(Model model, Collection<Reading> readings) {
        return change -> CatalogQuota.checked(Provenance.add(change, model, readings));
    }

    private static List<String> inWords(Map<String, String> changes) {
        return changes.entrySet().stream()
                .map(change -> change.getKey() + ": " + change.getValue())
                .toList();
    }

    private static List<List<Object>> result(Model model, Redefinition.Outcome outcome, List<String> changes) {
        List<String> all = new ArrayList<>(changes);
        if (!outcome.published()) {
            all.add("Not published, since it may not predict as the published version does; train it, or PUBLISH it");
        }
        return List.of(List.of(model.name(), outcome.version(), outcome.published(), all));
    }
}

package dev.weft.sql.models.scoring;

import static io.trino.spi.function.table.ReturnTypeSpecification.GenericTable.GENERIC_TABLE;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.models.input.ModelArgument;
import dev.weft.sql.models.input.UserErrors;
import dev.weft.sql.spi.function.Arguments;
import dev.weft.sql.spi.function.Processors;
import dev.weft.sql.spi.function.RepeatableHandle;
import dev.weft.sql.spi.function.SettingsCheckingHandle;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.query.ClientSetting;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.tables.access.TableGuard;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.Scorers.Subject;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.VersionSelector;
import dev.weft.training.version.Versions;
import io.trino.spi.Page;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ArgumentSpecification;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.TableArgument;
import io.trino.spi.function.table.TableArgumentSpecification;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A table function of {@code (model, input, version, tag)}. The version is fixed here, from the statement's one snapshot. */
abstract class ScoringFunction<H extends ScoringFunction.ScoringHandle> extends TableFunction<H> {
    static final String INPUT = "INPUT";
    private static final String VERSION = "VERSION";
    private static final String TAG = "TAG";

    /** Which part of the work a handle stands for, in a function that sums its input up: see {@link TwoStepHandle}. */
    public enum Step {
        WHOLE,
        PARTIAL,
        FINAL
    }

    interface ScoringHandle extends SettingsCheckingHandle, RepeatableHandle {
        /** The model and its version, as JSON. */
        String subject();

        ScoringInput input();

        @Override
        default Optional<String> ownExpressions() {
            return Json.read(subject(), Subject.class).model().definition().transform();
        }

        @Override
        default void checkSettings(Supplier<List<Set<ClientSetting>>> dependencies) {
            input().authors().check(dependencies);
        }
    }

    final Scorers scorers;
    final EngineServices engine;

    ScoringFunction(
            String name,
            TableArgumentSpecification.Builder input,
            String description,
            Class<H> handleType,
            Scorers scorers,
            EngineServices engine) {
        super(
                name,
                handleType,
                withVersion(ModelArgument.SPECIFICATION, input.name(INPUT).build()),
                GENERIC_TABLE,
                description);
        this.scorers = scorers;
        this.engine = engine;
    }

    /** @param input finds the model's columns of the given names in the function's input */
    abstract TableFunctionAnalysis analyze(Subject subject, Function<List<String>, ScoringInput> input);

    /** The analysis of a call that returns the given columns, and reads only those of its input that the handle needs. */
    final TableFunctionAnalysis analysis(Descriptor result, H handle) {
        return TableFunctionAnalysis.builder()
                .returnedType(result)
                .requiredColumns(INPUT, handle.input().read().positions())
                .handle(handle)
                .build();
    }

    /** The input of a function that needs only the features. */
    final ScoringInput unlabelled(Subject subject, Function<List<String>, ScoringInput> inputs) {
        Encoding encoding = scorers.of(subject).encoding();
        ScoringInput input =
                inputs.apply(encoding.features().stream().map(Feature::column).toList());
        FeatureEncoder.check(encoding, input.derived().columns());
        return input;
    }

    /** The input of a function that compares predictions with labels: the features, the label, and perhaps the rows' weight. */
    final ScoringInput labelled(Subject subject, Function<List<String>, ScoringInput> inputs) {
        Scorer scorer = scorers.of(subject);
        PredictionTarget target = scorer.target()
                .orElseThrow(() -> ModelException.invalid(
                        "Model '%s' cannot be evaluated: it needs a label, and a PREDICT of the label's shape",
                        subject.model().name()));
        List<String> names = new ArrayList<>(
                scorer.encoding().features().stream().map(Feature::column).toList());
        names.add(target.column());
        scorer.encoding().sampleWeight().ifPresent(names::add);
        ScoringInput input = inputs.apply(names);
        FeatureEncoder.check(scorer.encoding(), input.derived().columns());
        LabelEncoder.check(target, input.derived().columns());
        return input;
    }

    /** The table of the model that the user must be allowed to read. */
    String use() {
        return TableGuard.SCORES;
    }

    abstract PageProcessor processor(Subject subject, H handle);

    /**
     * Computes the model's columns from a page of input. The last of two steps gets the results of the first instead,
     * which need no such work.
     */
    final UnaryOperator<Page> derivation(Subject subject, ScoringInput input, Step step) {
        return step == Step.FINAL ? UnaryOperator.identity() : input.derivation(subject.model(), engine.expressions());
    }

    @Override
    protected final TableFunctionProcessorProvider processors(H handle) {
        Subject subject = Json.read(handle.subject(), Subject.class);
        return Processors.streaming(() -> processor(subject, handle));
    }

    @Override
    public final TableFunctionAnalysis analyze(
            ConnectorSession session,
            ConnectorTransactionHandle transaction,
            Map<String, Argument> arguments,
            ConnectorAccessControl accessControl) {
        return UserErrors.reported(() -> {
            Subject subject = subjectOf(transaction, arguments, accessControl, use());
            TableArgument argument = (TableArgument) arguments.get(INPUT);
            Supplier<TrainingRecipe> recipe = () ->
                    Versions.recipeOf(StatementScope.of(transaction).snapshot(), subject.model(), subject.version());
            return analyze(
                    subject,
                    names -> ScoringInput.of(
                            argument, subject.model(), scorers.of(subject).encoding(), names, recipe, engine, session));
        });
    }

    /** A function's own arguments, followed by those that choose a version. */
    static List<ArgumentSpecification> withVersion(ArgumentSpecification... own) {
        return Stream.concat(
                        Stream.of(own),
                        Stream.of(Arguments.optional(VERSION, BIGINT, null), Arguments.optional(TAG, VARCHAR, null)))
                .toList();
    }

    /** @param use the table of the model that the user must be allowed to read */
    static Subject subjectOf(
            ConnectorTransactionHandle transaction,
            Map<String, Argument> arguments,
            ConnectorAccessControl accessControl,
            String use) {
        Snapshot snapshot = StatementScope.of(transaction).snapshot();
        Model model = ModelArgument.resolve(arguments, snapshot, accessControl, use);
        var version =
                VersionSelector.of(Arguments.value(arguments, VERSION, Long.class), Arguments.text(arguments, TAG));
        return Subject.of(
                snapshot, model, Versions.toUse(snapshot, model, version, "tag => 'published'", "version => %d"));
    }
}

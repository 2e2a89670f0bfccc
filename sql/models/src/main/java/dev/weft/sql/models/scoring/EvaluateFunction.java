package dev.weft.sql.models.scoring;

import static io.trino.spi.type.VarbinaryType.VARBINARY;

import dev.weft.cluster.base.Json;
import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.spi.function.TwoStepHandle;
import dev.weft.sql.spi.statement.ResultRows;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.Scorers.Subject;
import dev.weft.training.scoring.metrics.Metrics;
import io.trino.spi.Page;
import io.trino.spi.function.table.TableArgument;
import io.trino.spi.function.table.TableArgumentSpecification;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** {@code evaluate(model, input, version)}: one row of metrics, or one for each partition of the input. */
public final class EvaluateFunction extends ScoringFunction<EvaluateFunction.Handle> {
    public enum Step {
        WHOLE,
        PARTIAL,
        FINAL
    }

    public record Handle(String subject, InputColumns input, Type labelType, Step step)
            implements ScoringHandle, TwoStepHandle {
        @Override
        public Handle partialStep() {
            return new Handle(subject, input, labelType, Step.PARTIAL);
        }

        @Override
        public Handle finalStep() {
            return new Handle(subject, input, labelType, Step.FINAL);
        }
    }

    EvaluateFunction(Scorers scorers, Function<String, Type> types) {
        super(
                "evaluate",
                TableArgumentSpecification.builder().keepWhenEmpty(),
                "Measures how well one version of a model predicts labelled rows",
                Handle.class,
                scorers,
                types);
    }

    @Override
    TableFunctionAnalysis analyze(Subject subject, TableArgument argument) {
        Scorer scorer = scorers.of(subject);
        PredictionTarget target = scorer.target()
                .orElseThrow(() -> ModelException.invalid(
                        "Model '%s' cannot be evaluated: it needs a label, and a PREDICT of the label's shape",
                        subject.model().name()));
        List<String> names = new ArrayList<>(
                scorer.encoding().features().stream().map(Feature::column).toList());
        names.add(target.column());
        InputColumns input = InputColumns.select(argument, names);
        FeatureEncoder.check(scorer.encoding(), input.columns());
        LabelEncoder.check(target, input.columns());
        Type labelType = types.apply(target.type());
        return TableFunctionAnalysis.builder()
                .returnedType(new MetricsRow(subject, target, labelType).descriptor())
                .requiredColumns(INPUT, input.positions())
                .handle(new Handle(Json.write(subject), input, labelType, Step.WHOLE))
                .build();
    }

    @Override
    PageProcessor processor(Subject subject, Handle handle) {
        return new Processor(subject, handle);
    }

    private final class Processor extends PageProcessor {
        private final Subject subject;
        private final Handle handle;
        private Metrics metrics;

        Processor(Subject subject, Handle handle) {
            super(scorers, subject);
            this.subject = subject;
            this.handle = handle;
        }

        @Override
        Optional<Page> add(Page page) {
            if (handle.step() == Step.FINAL) {
                for (int row = 0; row < page.getPositionCount(); row++) {
                    metrics()
                            .add(Json.read(
                                    VARBINARY.getSlice(page.getBlock(0), row).getBytes(), Metrics.class));
                }
            } else {
                score(page);
            }
            return Optional.empty();
        }

        private void score(Page page) {
            Scorer scorer = scorer();
            var rows = handle.input().rows(page);
            var labels = new LabelEncoder(target(), handle.input().columns());
            var features = new FeatureEncoder(scorer.encoding(), handle.input().columns());
            scorer.score(features, rows, (row, prediction) -> metrics().add(labels.actual(rows, row), prediction));
        }

        @Override
        Optional<Page> finish() {
            return Optional.of(
                    handle.step() == Step.PARTIAL
                            ? ResultRows.toPage(List.of(VARBINARY), List.of(List.of(Json.toBytes(metrics()))))
                            : new MetricsRow(subject, target(), handle.labelType()).page(metrics()));
        }

        private Metrics metrics() {
            if (metrics == null) {
                metrics = Metrics.empty(target());
            }
            return metrics;
        }

        private PredictionTarget target() {
            return scorer().target().orElseThrow();
        }
    }
}

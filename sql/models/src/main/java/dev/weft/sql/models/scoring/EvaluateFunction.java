package dev.weft.sql.models.scoring;

import dev.weft.cluster.base.Json;
import dev.weft.language.Step;
import dev.weft.sql.spi.function.TwoStepHandle;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.SampleWeights;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.Scorers.Subject;
import dev.weft.training.scoring.metrics.Metrics;
import io.trino.spi.Page;
import io.trino.spi.function.table.TableArgumentSpecification;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** {@code evaluate(model, input, version)}: one row of metrics, or one for each partition of the input. */
public final class EvaluateFunction extends ScoringFunction<EvaluateFunction.Handle> {

    public record Handle(String subject, ScoringInput input, Type labelType, Step step)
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

    EvaluateFunction(Scorers scorers, EngineServices engine) {
        super(
                "evaluate",
                TableArgumentSpecification.builder().keepWhenEmpty(),
                "Measures how well one version of a model predicts labelled rows",
                Handle.class,
                scorers,
                engine);
    }

    @Override
    TableFunctionAnalysis analyze(Subject subject, Function<List<String>, ScoringInput> inputs) {
        ScoringInput input = labelled(subject, inputs);
        PredictionTarget target = scorers.of(subject).target().orElseThrow();
        Type labelType = engine.type(target.type());
        return TableFunctionAnalysis.builder()
                .returnedType(new MetricsRow(subject, target, labelType).descriptor())
                .requiredColumns(INPUT, input.read().positions())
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
            super(scorers, subject, derivation(subject, handle.input(), handle.step()));
            this.subject = subject;
            this.handle = handle;
        }

        @Override
        Optional<Page> add(Page page) {
            if (handle.step() == Step.FINAL) {
                partialResults(page).forEach(bytes -> metrics().add(Json.read(bytes, Metrics.class)));
            } else {
                score(page);
            }
            return Optional.empty();
        }

        private void score(Page page) {
            Scorer scorer = scorer();
            var rows = handle.input().derived().rows(page);
            var labels = new LabelEncoder(target(), handle.input().derived().columns());
            var features = new FeatureEncoder(
                    scorer.encoding(), handle.input().derived().columns());
            var weights = new SampleWeights(
                    scorer.encoding(), handle.input().derived().columns());
            scorer.score(
                    features,
                    rows,
                    (row, prediction) -> metrics().add(labels.actual(rows, row), prediction, weights.of(rows, row)));
        }

        @Override
        Optional<Page> finish() {
            return Optional.of(
                    handle.step() == Step.PARTIAL
                            ? partialResult(Json.toBytes(metrics()))
                            : new MetricsRow(subject, target(), handle.labelType()).page(metrics()));
        }

        private Metrics metrics() {
            if (metrics == null) {
                metrics = Metrics.empty(target(), subject.model().options().quantile());
            }
            return metrics;
        }

        private PredictionTarget target() {
            return scorer().target().orElseThrow();
        }
    }
}

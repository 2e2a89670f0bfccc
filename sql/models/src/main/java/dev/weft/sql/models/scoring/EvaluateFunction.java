package dev.weft.sql.models.scoring;

import dev.weft.cluster.base.Json;
import dev.weft.language.Step;
import dev.weft.sql.spi.function.RowWiseHandle;
import dev.weft.sql.spi.function.TwoStepHandle;
import dev.weft.training.encoding.EncodingMemory;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowCounter;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.encoding.SampleWeights;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.Scorers.Subject;
import dev.weft.training.scoring.metrics.ClassifierMetrics;
import dev.weft.training.scoring.metrics.Metrics;
import io.trino.spi.Page;
import io.trino.spi.function.table.TableArgumentSpecification;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * {@code evaluate(model, input, version)}: one row of metrics, or one for each partition of the input. {@code thresholds} gathers
 * the same totals, and gives a row for each threshold.
 */
public final class EvaluateFunction extends ScoringFunction<EvaluateFunction.Handle> {

    public record Handle(
            String subject, ScoringInput input, Type labelType, boolean byThreshold, long workForARow, Step step)
            implements ScoringHandle, RowWiseHandle, TwoStepHandle {
        @Override
        public Handle partialStep() {
            return new Handle(subject, input, labelType, byThreshold, workForARow, Step.PARTIAL);
        }

        @Override
        public Handle finalStep() {
            return new Handle(subject, input, labelType, byThreshold, 0, Step.FINAL);
        }
    }

    /** What the first of two steps hands to the second. */
    record Partial(Metrics metrics, RowCounts counts) {}

    private final boolean byThreshold;

    EvaluateFunction(Scorers scorers, EngineServices engine, boolean byThreshold) {
        super(
                byThreshold ? "thresholds" : "evaluate",
                TableArgumentSpecification.builder().keepWhenEmpty(),
                byThreshold
                        ? "Measures a classifier on labelled rows at each threshold of probability"
                        : "Measures how well one version of a model predicts labelled rows",
                Handle.class,
                scorers,
                engine);
        this.byThreshold = byThreshold;
    }

    @Override
    TableFunctionAnalysis analyze(Subject subject, Function<List<String>, ScoringInput> inputs) {
        ScoringInput input = labelled(subject, inputs);
        PredictionTarget target = scorers.of(subject).target().orElseThrow();
        if (byThreshold && !(target instanceof PredictionTarget.Classes)) {
            throw ModelException.invalid(
                    "Model '%s' is a regression, and only a classifier has thresholds",
                    subject.model().name());
        }
        Type labelType = engine.type(target.type());
        return analysis(
                byThreshold ? ThresholdRows.DESCRIPTOR : new MetricsRow(subject, target, labelType).descriptor(),
                new Handle(
                        Json.write(subject),
                        input,
                        labelType,
                        byThreshold,
                        scorers.of(subject).workForARow(),
                        Step.WHOLE));
    }

    @Override
    PageProcessor processor(Subject subject, Handle handle) {
        return new Processor(subject, handle);
    }

    private final class Processor extends PageProcessor {
        private final Subject subject;
        private final Handle handle;
        private final List<SourceColumn> columns;
        private Metrics metrics;
        private RowCounter counter;
        private RowCounts counts = RowCounts.NONE;

        Processor(Subject subject, Handle handle) {
            super(scorers, subject, derivation(subject, handle.input(), handle.step()));
            this.subject = subject;
            this.handle = handle;
            columns = handle.input().derived().columns();
        }

        @Override
        Optional<Page> add(Page page) {
            if (handle.step() == Step.FINAL) {
                partialResults(page)
                        .map(bytes -> Json.read(bytes, Partial.class))
                        .forEach(part -> {
                            metrics().add(part.metrics());
                            counts = counts.plus(part.counts());
                        });
            } else {
                score(page);
            }
            return Optional.empty();
        }

        private void score(Page page) {
            Scorer scorer = scorer();
            var rows = handle.input().derived().rows(page);
            var labels = new LabelEncoder(target(), columns);
            var features = scorer.encoderOf(columns);
            var weights = new SampleWeights(scorer.encoding(), columns);
            scorer.score(
                    features,
                    rows,
                    (row, prediction) -> metrics().add(labels.actual(rows, row), prediction, weights.of(rows, row)));
            if (counter == null) {
                counter = new RowCounter(scorer.encoding(), columns, /* readsVectors= */ true);
            }
            try (var _ = EncodingMemory.reserve(EncodingMemory.ofLongest(rows.columns(), rows.size()))) {
                counter.add(rows);
            }
            counts = counts.plus(new RowCounts(0, 0, 0, scorer.rowsOfUnknownKeys(features, rows)));
        }

        @Override
        Optional<Page> finish() {
            if (handle.byThreshold()
                    && handle.step() != Step.PARTIAL
                    && metrics() instanceof ClassifierMetrics classifier) {
                return Optional.of(ThresholdRows.page(subject.version().number(), classifier.thresholds()));
            }
            RowCounts all = counter == null ? counts : counts.plus(counter.counts());
            return Optional.of(
                    handle.step() == Step.PARTIAL
                            ? partialResult(Json.toBytes(new Partial(metrics(), all)))
                            : new MetricsRow(subject, target(), handle.labelType()).page(metrics(), all));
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

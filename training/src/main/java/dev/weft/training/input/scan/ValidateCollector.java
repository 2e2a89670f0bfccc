package dev.weft.training.input.scan;

import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.SampleWeights;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.metrics.Metrics;
import java.util.List;
import java.util.concurrent.Executors;

/** Scores the held-out rows where they are read, and reports their {@link Metrics}. */
final class ValidateCollector implements HeldOutUse {
    private final Scorers scorers;
    private final Scorer scorer;
    private final Metrics total;

    ValidateCollector(SourceScan.Validate validate, Scorers scorers) {
        this.scorers = scorers;
        scorer = scorers.of(validate.subject());
        total = Metrics.empty(
                scorer.target().orElseThrow(),
                validate.subject().model().options().quantile());
    }

    @Override
    public Lane openHeldOut(List<SourceColumn> columns) {

        var features = new FeatureEncoder(scorer.encoding(), columns);
        var labels = new LabelEncoder(scorer.target().orElseThrow(), columns);
        var weights = new SampleWeights(scorer.encoding(), columns);
        return (rows, held, _) -> {
            scorers.onOwnThread(Executors.callable(() -> scorer.score(
                    features,
                    rows,
                    held,
                    (index, prediction) ->
                            add(labels.actual(rows, held[index]), prediction, weights.of(rows, held[index])))));
        };
    }

    private synchronized void add(double label, double[] prediction, double weight) {
        total.add(
                label, prediction, weight * Metrics.classWeight(scorer.target().orElseThrow(), label));
    }

    @Override
    public synchronized byte[] report() {
        return Json.toBytes(total);
    }
}

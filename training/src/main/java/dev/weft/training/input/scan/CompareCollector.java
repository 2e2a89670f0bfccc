package dev.weft.training.input.scan;

import dev.weft.cluster.base.Json;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SampleWeights;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.scoring.LossGap;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.metrics.Metrics;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;

/** Scores the held-out rows with two versions of one encoding, and reports their {@link LossGap}. */
final class CompareCollector implements HeldOutUse {
    private final SourceScan.Compare task;
    private final Scorers scorers;
    private final LossGap total = LossGap.empty();

    CompareCollector(SourceScan.Compare task, Scorers scorers) {
        this.task = task;
        this.scorers = scorers;
    }

    @Override
    public Lane openHeldOut(List<SourceColumn> columns) {
        Encoding encoding = scorers.of(task.subject()).encoding();
        PredictionTarget target = encoding.target().orElseThrow();

        var labels = new LabelEncoder(target, columns);
        var weights = new SampleWeights(encoding, columns);
        return (rows, held, _) -> {
            double[] actual = Arrays.stream(held)
                    .mapToDouble(row -> labels.actual(rows, row))
                    .toArray();
            double[] own = losses(task.subject(), columns, rows, held, actual);
            double[] ofRival = losses(task.rival(), columns, rows, held, actual);
            for (int at = 0; at < held.length; at++) {
                add(own[at] - ofRival[at], weights.of(rows, held[at]) * Metrics.classWeight(target, actual[at]));
            }
        };
    }

    private double[] losses(
            Scorers.Subject subject, List<SourceColumn> columns, RowPage rows, int[] held, double[] actual) {
        Scorer scorer = scorers.of(subject);
        double quantile = subject.model().options().quantile();
        double[] losses = new double[held.length];
        scorers.onOwnThread(Executors.callable(() -> scorer.score(
                scorer.encoderOf(columns),
                rows,
                held,
                (at, prediction) ->
                        losses[at] = Metrics.lossOf(scorer.target().orElseThrow(), quantile, actual[at], prediction))));
        return losses;
    }

    private synchronized void add(double gap, double weight) {
        total.add(gap, weight);
    }

    @Override
    public synchronized byte[] report() {
        return Json.toBytes(total);
    }
}

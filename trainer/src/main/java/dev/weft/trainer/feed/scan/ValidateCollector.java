package dev.weft.trainer.feed.scan;

import com.google.common.base.Throwables;
import dev.weft.cluster.base.Json;
import dev.weft.trainer.feed.encoding.Column;
import dev.weft.trainer.feed.encoding.FeatureEncoder;
import dev.weft.trainer.score.Scorer;
import dev.weft.trainer.score.Scorers;
import dev.weft.trainer.score.metrics.Metrics;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Scores the held-out rows where they are read, and reports their {@link Metrics}. */
final class ValidateCollector implements Collector {
    private final ExecutorService threads;
    private final Scorer scorer;
    private final Metrics total;

    ValidateCollector(Scan.Validate validate, Scorers scorers) {
        threads = scorers.threads();
        scorer = scorers.of(validate.subject());
        total = Metrics.empty(scorer.target().orElseThrow());
    }

    @Override
    public Lane open(List<Column> columns) {
        var examples = new Examples(scorer.encoding(), columns);
        var features = new FeatureEncoder(scorer.encoding(), columns);
        return rows -> {
            int[] held = IntStream.range(0, rows.size())
                    .filter(row -> examples.isHeldOut(rows, row))
                    .toArray();
            await(threads.submit(() -> scorer.score(
                    held.length,
                    index -> features.encode(rows, held[index]),
                    (index, prediction) -> add(examples.label(rows, held[index]), prediction))));
        };
    }

    private static void await(Future<?> scoring) {
        try {
            scoring.get();
        } catch (InterruptedException _) {
            scoring.cancel(true);
            Thread.currentThread().interrupt();
            throw new CancellationException("Scoring was cancelled");
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(e.getCause());
            throw new IllegalStateException(e.getCause());
        }
    }

    private synchronized void add(double label, double[] prediction) {
        total.add(label, prediction);
    }

    @Override
    public synchronized byte[] report() {
        return Json.toBytes(total);
    }
}

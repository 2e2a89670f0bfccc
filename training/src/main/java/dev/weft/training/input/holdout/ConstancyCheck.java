package dev.weft.training.input.holdout;

import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.scan.ScanResult;
import dev.weft.training.input.scan.ScanRunner;
import dev.weft.training.input.scan.SourceEngine;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Version;
import io.airlift.log.Logger;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Looks whether a version is constant where its labels are not. A few rows show most versions to be none, and only the others are
 * tried on many. It runs on a gateway.
 */
record ConstancyCheck(
        ScanRunner scans, Store store, Scorers scorers, SourceEngine sourceEngine, TrainingRecipe recipe, Lease lease) {
    private static final Logger LOG = Logger.get(ConstancyCheck.class);
    private static final int FIRST_ROWS = 512;
    private static final long WORK_MAX = 1L << 36;
    private static final int ROWS_MAX = 1 << 18;
    private static final long BYTES_MAX = 32L << 20;

    /** What a stored value takes beside its content. */
    private static final int VALUE_BYTES = 24;

    /** Predictions that lie further apart than this share of the label's scale, or of certainty, are not looked into. */
    private static final double FLAT_SHARE = 0.01;

    /** An input's effect on the label must be this many times the predictions' whole range. */
    private static final double EFFECT_IN_RANGES = 4;

    /** It is false if that cannot be told. */
    boolean ignoresItsInputs(Version version) {
        try {
            Scorer scorer = scorers.of(new Scorers.Subject(recipe.model(), version));
            Encoding encoding = scorer.encoding();
            List<SourceColumn> all = sourceEngine.columns(source());
            List<SourceColumn> columns = encoding.columns().stream()
                    .map(name -> all.get(SourceColumn.positionOf(name, all)))
                    .toList();
            long rowBytes = encoding.typicalExampleBytes() + (long) VALUE_BYTES * columns.size();
            int rows = Math.clamp(
                    Math.min(BYTES_MAX / rowBytes, Math.max(FIRST_ROWS, WORK_MAX / Math.max(1, scorer.workForARow()))),
                    1,
                    ROWS_MAX);
            if (!(rangeOfPredictions(scorer, columns, Math.min(rows, FIRST_ROWS), _ -> {})
                    <= FLAT_SHARE * unitOf(encoding))) {
                return false;
            }
            var effects = new InputEffects(encoding, columns);
            double range = rangeOfPredictions(scorer, columns, rows, effects::add);
            return effects.largestPlain() > EFFECT_IN_RANGES * range;
        } catch (FeedException | EncodingException | ModelException e) {
            LOG.warn(
                    "Model '%s' cannot be checked for constant predictions: %s",
                    recipe.model().name(), e.getMessage());
            return false;
        }
    }

    private FrozenQuery source() {
        return recipe.source().running(recipe.model().definition().trainingSource());
    }

    /** Draws so many different rows, hands them on, and gives the widest range of the prediction, or of a group of classes. */
    private double rangeOfPredictions(Scorer scorer, List<SourceColumn> columns, int rows, Consumer<StoredRows> drawn) {
        var task = new SourceScan.Sample(scorer.encoding().columns(), Map.of(), rows);
        List<FileRef> files;
        try (ScanResult scan = scans.run(source(), task)) {
            files = scan.sealLowest(task, lease);
        }
        var outputs = new DoubleSummaryStatistics[InputEffects.groupsOf(scorer.width())];
        Arrays.setAll(outputs, _ -> new DoubleSummaryStatistics());
        for (FileRef file : files) {
            StoredRows stored = StoredRows.read(columns, store.readAll(file));
            drawn.accept(stored);
            scorers.onOwnThread(() -> predict(scorer, columns, stored.page(), outputs));
        }
        return Arrays.stream(outputs)
                .mapToDouble(output -> output.getMax() - output.getMin())
                .max()
                .orElseThrow();
    }

    private static double unitOf(Encoding encoding) {
        return encoding.target().orElseThrow() instanceof PredictionTarget.Quantity quantity
                ? quantity.scaling().map(Feature.Scaling::scale).orElse(Double.MAX_VALUE)
                : 1;
    }

    private static boolean predict(
            Scorer scorer, List<SourceColumn> columns, RowPage page, DoubleSummaryStatistics[] outputs) {
        scorer.score(scorer.encoderOf(columns), page, (_, values) -> {
            double[] groups = new double[outputs.length];
            for (int at = 0; at < values.length; at++) {
                groups[at % groups.length] += values[at];
            }
            for (int group = 0; group < groups.length; group++) {
                outputs[group].accept(groups[group]);
            }
        });
        return true;
    }
}

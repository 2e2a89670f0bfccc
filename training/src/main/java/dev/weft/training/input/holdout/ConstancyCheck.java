package dev.weft.training.input.holdout;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.sparse.SparseRows;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.input.FeedException;
import dev.weft.training.input.spool.RecentRows;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.EncodedInputs;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.Scorers;
import io.airlift.log.Logger;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.concurrent.Executors;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Looks whether a version is constant where its labels are not. A few rows show most versions to be none, and only the others are
 * tried on many. It runs on a gateway.
 */
record ConstancyCheck(Scorers scorers, Scorers.Subject subject, RecentRows rows) {
    private static final Logger LOG = Logger.get(ConstancyCheck.class);
    private static final int FIRST_ROWS = 512;

    /** Of the rows that take more than this to score, only those that show an effect best are scored. */
    private static final long WORK_MAX = 1L << 36;

    /** Predictions that lie further apart than this share of the label's scale, or of certainty, are not looked into. */
    private static final double FLAT_SHARE = 0.01;

    /** An input's effect on the label must be this many times the predictions' whole range. */
    private static final double EFFECT_IN_RANGES = 4;

    /** It is false if that cannot be told. */
    boolean ignoresItsInputs() {
        try {
            Scorer scorer = scorers.of(subject);
            var outputs = new DoubleSummaryStatistics[InputEffects.groupsOf(scorer.width())];
            Arrays.setAll(outputs, _ -> new DoubleSummaryStatistics());
            rows.visit(FIRST_ROWS, part -> predict(scorer, part, _ -> true, outputs));
            if (!(rangeOf(outputs) <= FLAT_SHARE * unitOf(scorer.encoding()))) {
                return false;
            }
            var effects = new InputEffects(scorer.encoding());
            rows.visit(Integer.MAX_VALUE, effects::add);
            InputEffects.Plain plain = effects.plain();
            if (!(plain.largest() > EFFECT_IN_RANGES * rangeOf(outputs))) {
                return false;
            }
            long affordable = WORK_MAX / Math.max(1, scorer.workForARow());
            IntPredicate further = row -> row >= FIRST_ROWS
                    && (row < affordable || plain.tellingRows().contains(row));
            rows.visit(Integer.MAX_VALUE, part -> predict(scorer, part, further, outputs));
            return plain.largest() > EFFECT_IN_RANGES * rangeOf(outputs);
        } catch (FeedException | EncodingException | ModelException e) {
            LOG.warn(
                    "Model '%s' cannot be checked for constant predictions: %s",
                    subject.model().name(), e.getMessage());
            return false;
        }
    }

    /** The widest range of the prediction, or of a group of classes. */
    private static double rangeOf(DoubleSummaryStatistics[] outputs) {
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

    private void predict(Scorer scorer, RecentRows.Part part, IntPredicate wanted, DoubleSummaryStatistics[] outputs) {
        int[] chosen = IntStream.range(0, part.size)
                .filter(row -> wanted.test(part.first + row))
                .toArray();
        scorers.onOwnThread(Executors.callable(() -> scorer.score(
                chosen.length,
                chunk -> new Chosen(part, Arrays.copyOfRange(chosen, chunk.from(), chunk.to())),
                (_, values) -> {
                    double[] groups = new double[outputs.length];
                    for (int at = 0; at < values.length; at++) {
                        groups[at % groups.length] += values[at];
                    }
                    for (int group = 0; group < groups.length; group++) {
                        outputs[group].accept(groups[group]);
                    }
                })));
    }

    private record Chosen(RecentRows.Part part, int[] rows) implements EncodedInputs {
        @Override
        public void features(int firstColumn, Matrix into) {
            for (int at = 0; at < rows.length; at++) {
                int row = at;
                part.nonZeros(rows[at], (position, value) -> {
                    if (firstColumn <= position && position < firstColumn + into.cols()) {
                        into.set(row, position - firstColumn, value);
                    }
                });
            }
        }

        @Override
        public SparseRows keys(int input, int rowCount) {
            var keys = new SparseRows.Builder(rowCount);
            for (int at = 0; at < rowCount; at++) {
                if (at < rows.length) {
                    part.keys(rows[at], input, keys::add);
                }
                keys.endRow();
            }
            return keys.build();
        }
    }
}

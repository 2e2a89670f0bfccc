package dev.weft.training.scoring.explain;

import com.google.common.primitives.Doubles;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.metrics.Probabilities;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Finds Shapley values by scoring each row with some of its columns at their {@linkplain MixedCells baseline}. */
public final class Explainer {
    /**
     * @param prediction as {@link Scorer} reports it
     * @param score the number that is explained: a quantity, or the probability of the second of two classes or the likeliest of more
     * @param contributions of the features, in their order. They add up to the score less the baseline
     */
    public record Explanation(List<Double> prediction, double score, double baseline, List<Double> contributions) {}

    private final Scorer scorer;
    private final FeatureEncoder encoder;
    private final List<Feature> features;
    private final Coalitions coalitions;

    /** @param columns those of the features, in the encoding's order */
    public Explainer(Scorer scorer, List<SourceColumn> columns) {
        this.scorer = scorer;
        encoder = scorer.encoderOf(columns);
        features = scorer.encoding().features();
        coalitions = Coalitions.of(features.size());
    }

    /** How many rows are scored to explain one. */
    public static int scoringsForARow(Encoding encoding) {
        return Coalitions.of(encoding.features().size()).count();
    }

    public void explain(RowPage rows, Consumer<Explanation> explanations) {
        double[][] predictions = new double[rows.size()][];
        scorer.score(encoder, rows, (row, values) -> predictions[row] = values.clone());
        List<Cells> mixed = IntStream.range(0, features.size())
                .<Cells>mapToObj(
                        column -> new MixedCells(rows.column(column), features.get(column), column, coalitions))
                .toList();
        double[] scores = new double[coalitions.count()];
        scorer.score(encoder, new RowPage(rows.size() * scores.length, mixed), (row, values) -> {
            double[] prediction = predictions[row / scores.length];
            int coalition = row % scores.length;
            scores[coalition] = values[values.length <= 2 ? values.length - 1 : Probabilities.likeliest(prediction)];
            if (coalition == scores.length - 1) {
                explanations.accept(new Explanation(
                        Doubles.asList(prediction),
                        scores[coalition],
                        scores[0],
                        Doubles.asList(coalitions.contributions(scores))));
            }
        });
    }
}

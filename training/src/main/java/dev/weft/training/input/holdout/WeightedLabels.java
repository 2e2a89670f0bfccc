package dev.weft.training.input.holdout;

import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.SampleWeights;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import dev.weft.training.scoring.metrics.Metrics;
import java.util.List;
import java.util.Optional;

/** Reads the labels of drawn rows, and how much each row counts in a held-out loss. */
final class WeightedLabels {
    private final PredictionTarget target;
    private final LabelEncoder labels;
    private final Optional<SampleWeights> sampleWeights;

    /** The rows may have been drawn when the model had other classes. */
    private final Optional<LabelEncoder> drawnLabels;

    private final List<Double> drawnWeights;

    WeightedLabels(Encoding encoding, List<SourceColumn> columns, Optional<PredictionTarget.Classes> drawnBy) {
        target = encoding.target().orElseThrow();
        labels = new LabelEncoder(target, columns);
        sampleWeights = encoding.sampleWeight()
                .filter(name -> columns.stream().map(SourceColumn::name).anyMatch(ColumnSpelling.matching(name)))
                .map(_ -> new SampleWeights(encoding, columns));
        drawnLabels = drawnBy.map(classes -> new LabelEncoder(classes, columns));
        drawnWeights = drawnBy.map(PredictionTarget.Classes::weights).orElse(List.of());
    }

    double label(StoredRows rows, int row) {
        return labels.actual(rows.page(), row);
    }

    double weight(StoredRows rows, int row) {
        double label = label(rows, row);
        return (double) rows.copies()[row]
                * sampleWeights.map(weights -> weights.of(rows.page(), row)).orElse(1f)
                * (label == LabelEncoder.UNKNOWN_CLASS ? 1 : Metrics.classWeight(target, label))
                * drawnLabels
                        .map(drawn -> drawnWeights.get((int) drawn.actual(rows.page(), row)))
                        .orElse(1.0);
    }
}

package dev.weft.training.scoring.metrics;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.exact.ExactSum;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The quality of a classifier. With two classes, precision, recall, F1 and AUC are those of the second, such as
 * {@code true}. With more, they are the plain mean over the classes that occur.
 */
public final class ClassifierMetrics implements Metrics {
    /** With more classes than this, there is no confusion matrix and no AUC. */
    private static final int DETAILED_CLASSES_MAX = 512;

    private static final int RANKING_BINS_MAX = 1 << 17;

    /** A floor on probabilities, which keeps one confident mistake from making the log loss infinite. */
    private static final double PROBABILITY_MIN = 1e-15;

    private static final int NO_GUESS = -1;

    /** How much more each class counts in the AUC. With two classes that changes nothing. */
    @JsonProperty
    private List<Double> classWeights;

    /** For each class, the weight of the rows that have it. */
    @JsonProperty
    private ExactSum[] actualWeights;

    @JsonProperty
    private ExactSum[] predictedWeights;

    @JsonProperty
    private ExactSum[] correctWeights;

    @JsonProperty
    private ExactSum unknownWeight = new ExactSum();

    @JsonProperty
    private long[][] confusion;

    /** One ranking for each class, or only for the second of two. */
    @JsonProperty
    private List<Ranking> rankings;

    @JsonProperty
    private Thresholds thresholds = new Thresholds();

    @JsonProperty
    private ExactSum losses = new ExactSum();

    @JsonProperty
    private long rows;

    @JsonProperty
    private long unknownLabels;

    @JsonProperty
    private long skippedRows;

    @JsonCreator
    private ClassifierMetrics() {}

    ClassifierMetrics(List<Double> weights) {
        int classes = weights.size();
        classWeights = classes == 2 ? List.of(1.0, 1.0) : weights;
        actualWeights = zeros(classes);
        predictedWeights = zeros(classes);
        correctWeights = zeros(classes);
        int detailed = classes <= DETAILED_CLASSES_MAX ? classes : 0;
        confusion = new long[detailed][detailed];
        int ranked = detailed == 2 ? 1 : detailed;
        rankings = Stream.generate(() -> new Ranking(RANKING_BINS_MAX / ranked))
                .limit(ranked)
                .toList();
    }

    @Override
    public void add(double label, double[] probabilities, double weight) {
        if (Double.isNaN(label)) {
            skippedRows++;
            return;
        }
        rows++;
        int guess = Probabilities.areKnown(probabilities) ? Probabilities.likeliest(probabilities) : NO_GUESS;
        if (guess != NO_GUESS) {
            predictedWeights[guess].add(weight);
            int claimed = actualWeights.length == 2 ? 1 : guess;
            thresholds.add(probabilities[claimed], claimed == label, weight);
        }
        if (label == LabelEncoder.UNKNOWN_CLASS) {
            unknownLabels++;
            unknownWeight.add(weight);
            return;
        }
        int truth = (int) label;
        actualWeights[truth].add(weight);
        correctWeights[truth].add(guess == truth ? weight : 0);
        losses.addProduct(logLoss(probabilities[truth]), weight);
        if (guess == NO_GUESS) {
            return;
        }

        if (confusion.length > 0) {
            confusion[truth][guess]++;
        }
        int firstRanked = actualWeights.length - rankings.size();
        for (int ranked = firstRanked; ranked < actualWeights.length; ranked++) {
            rankings.get(ranked - firstRanked)
                    .add(probabilities[ranked], ranked == truth, weight * classWeights.get(truth));
        }
    }

    @Override
    public void add(Metrics metrics) {
        ClassifierMetrics other = (ClassifierMetrics) metrics;
        addTo(actualWeights, other.actualWeights);
        addTo(predictedWeights, other.predictedWeights);
        addTo(correctWeights, other.correctWeights);
        IntStream.range(0, confusion.length).forEach(row -> addTo(confusion[row], other.confusion[row]));
        IntStream.range(0, rankings.size()).forEach(index -> rankings.get(index).add(other.rankings.get(index)));
        thresholds.add(other.thresholds);
        losses.add(other.losses);
        unknownWeight.add(other.unknownWeight);
        rows += other.rows;
        unknownLabels += other.unknownLabels;
        skippedRows += other.skippedRows;
    }

    @Override
    public long rows() {
        return rows;
    }

    @Override
    public long skippedRows() {
        return skippedRows;
    }

    /** The rows of a class that the model does not have. They count as mistakes, but not in the log loss or the AUC. */
    public long unknownLabels() {
        return unknownLabels;
    }

    public double accuracy() {
        ExactSum all = total(actualWeights);
        all.add(unknownWeight);
        return total(correctWeights).dividedBy(all);
    }

    @Override
    public double loss() {
        return logLoss();
    }

    static double logLoss(double probability) {
        return -StrictMath.log(Math.max(probability, PROBABILITY_MIN));
    }

    public double logLoss() {
        return losses.dividedBy(total(actualWeights));
    }

    public double areaUnderCurve() {
        return rankings.stream()
                .flatMapToDouble(ranking -> ranking.area().stream())
                .average()
                .orElse(Double.NaN);
    }

    public double averagePrecision() {
        return rankings.stream()
                .flatMapToDouble(ranking -> ranking.averagePrecision().stream())
                .average()
                .orElse(Double.NaN);
    }

    /** Each row claims the second of two classes, or the likeliest of more. */
    public Thresholds thresholds() {
        return thresholds;
    }

    public double precision() {
        return overClasses(label -> share(correctWeights[label].value(), predictedWeights[label].value()));
    }

    public double recall() {
        return overClasses(label -> share(correctWeights[label].value(), actualWeights[label].value()));
    }

    public double f1() {
        return overClasses(label -> share(
                2 * correctWeights[label].value(), actualWeights[label].value() + predictedWeights[label].value()));
    }

    /** Counts by actual class, and then by predicted class. */
    public Optional<long[][]> confusion() {
        return confusion.length == 0 ? Optional.empty() : Optional.of(confusion);
    }

    private double overClasses(IntToDoubleFunction measure) {
        return IntStream.range(actualWeights.length == 2 ? 1 : 0, actualWeights.length)
                .filter(label -> actualWeights[label].value() + predictedWeights[label].value() > 0)
                .mapToDouble(measure)
                .average()
                .orElse(Double.NaN);
    }

    private static double share(double part, double whole) {
        return whole == 0 ? 0 : part / whole;
    }

    private static ExactSum[] zeros(int count) {
        return Stream.generate(ExactSum::new).limit(count).toArray(ExactSum[]::new);
    }

    private static ExactSum total(ExactSum[] parts) {
        ExactSum total = new ExactSum();
        Arrays.stream(parts).forEach(total::add);
        return total;
    }

    private static void addTo(ExactSum[] totals, ExactSum[] parts) {
        IntStream.range(0, totals.length).forEach(index -> totals[index].add(parts[index]));
    }

    private static void addTo(long[] totals, long[] counts) {
        Arrays.setAll(totals, index -> totals[index] + counts[index]);
    }
}

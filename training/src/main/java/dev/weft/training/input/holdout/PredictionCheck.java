package dev.weft.training.input.holdout;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.weft.language.Precision;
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
import dev.weft.training.input.scan.DrawById;
import dev.weft.training.input.scan.ScanResult;
import dev.weft.training.input.scan.ScanRunner;
import dev.weft.training.input.scan.SourceEngine;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.input.scan.WantedRows;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.StatementDrawings;
import io.airlift.log.Logger;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Tests the claim that a change keeps a version's predictions, by scoring some of the source's rows with both. It runs on a gateway. */
public record PredictionCheck(ScanRunner scans, Store store, Scorers scorers, SourceEngine sourceEngine) {
    private static final Logger LOG = Logger.get(PredictionCheck.class);
    private static final int ROWS = 2048;
    private static final long VECTOR_BYTES_MAX = 32L << 20;

    /** New classes take half of this from any probability. */
    private static final double GAP_MAX = 2e-3;

    /** Where values are rounded, a few rows move far by chance, so the mean is bounded instead. */
    private static final double MEAN_GAP_OF_8_BITS_MAX = 0.03;

    /** What a fit has drawn from a query. If that has the rows to compare, no table is read again. */
    public record Drawn(FrozenQuery query, StatementDrawings stages) {}

    /**
     * Whether two versions predict alike, but for rounding. It is not known if the source can no longer be read.
     *
     * @param rows have the features of both
     */
    public Optional<Boolean> agree(
            Scorers.Subject before, Scorers.Subject after, FrozenQuery rows, Optional<Drawn> drawn, Lease lease) {
        if (after.model().program().scoring(after.version().number(), 1).isEmpty()) {
            return Optional.of(true);
        }
        try {
            return Optional.of(areSmall(
                    scans.retries().persistently(() -> gaps(scorers.of(before), scorers.of(after), rows, drawn, lease)),
                    after.model().options().precision()));
        } catch (FeedException | EncodingException | ModelException e) {
            LOG.warn(
                    "The predictions of model '%s' cannot be compared: %s",
                    after.model().name(), e.getMessage());
            return e instanceof FeedException ? Optional.empty() : Optional.of(false);
        }
    }

    private static boolean areSmall(DoubleSummaryStatistics gaps, Precision precision) {
        return gaps.getCount() > 0
                && switch (precision) {
                    case FLOAT32 -> gaps.getMax() <= GAP_MAX;
                    case MIXED -> gaps.getAverage() <= GAP_MAX;
                    case INT8 -> gaps.getAverage() <= MEAN_GAP_OF_8_BITS_MAX;
                };
    }

    private DoubleSummaryStatistics gaps(
            Scorer before, Scorer after, FrozenQuery whole, Optional<Drawn> drawn, Lease lease) {
        Encoding encoding = after.encoding();
        Optional<WantedRows> fitted = DrawById.of(encoding).map(DrawById::fittedRows);
        Optional<ScanRunner> ofFit = drawn.map(kept -> scans.keepingIn(kept.stages(), ""));
        Optional<SourceScan.Task> survey = ofFit.stream()
                .flatMap(runner -> runner.begun().stream())
                .filter(task -> task.sample().equals(fitted) && task.columns().containsAll(encoding.columns()))
                .findFirst();
        FrozenQuery source = survey.flatMap(_ -> drawn).map(Drawn::query).orElse(whole);
        var sample = new SourceScan.Sample(
                survey.map(SourceScan.Task::columns).orElse(encoding.columns()),
                gainedValues(before.encoding(), encoding),
                Math.clamp(VECTOR_BYTES_MAX / Math.max(1, encoding.vectorBytes()), 1, ROWS),
                fitted,
                survey.map(SourceScan.Task::encodesFewRows).orElse(true));
        List<SourceColumn> all = sourceEngine.columns(source);
        List<SourceColumn> columns = sample.columns().stream()
                .map(name -> all.get(SourceColumn.positionOf(name, all)))
                .toList();
        List<FileRef> files;
        try (ScanResult scan = survey.flatMap(_ -> ofFit).orElse(scans).run(source, sample)) {
            files = scan.sealLowest(sample, lease);
        }
        var gaps = new DoubleSummaryStatistics();
        for (FileRef file : files) {
            RowPage page = StoredRows.read(columns, store.readAll(file)).page();
            gaps.combine(scorers.onOwnThread(() -> gaps(before, after, columns, page)));
        }
        return gaps;
    }

    /** Their rows are the likeliest to be fed otherwise, and may be few. */
    private static Map<String, Set<String>> gainedValues(Encoding before, Encoding after) {
        Map<String, Set<String>> gained = new HashMap<>();
        Map<String, Feature> earlier = Maps.uniqueIndex(before.features(), Feature::column);
        for (Feature feature : after.features()) {
            gained.put(
                    feature.column(),
                    Set.copyOf(Sets.difference(
                            valuesOf(feature), valuesOf(earlier.getOrDefault(feature.column(), feature)))));
        }
        gained.values().removeIf(Set::isEmpty);
        return gained;
    }

    private static Set<String> valuesOf(Feature feature) {
        return switch (feature) {
            case Feature.Category category -> Set.copyOf(category.values());
            case Feature.Bag bag -> Set.copyOf(bag.terms());
            default -> Set.of();
        };
    }

    private static DoubleSummaryStatistics gaps(Scorer before, Scorer after, List<SourceColumn> columns, RowPage page) {
        var gaps = new DoubleSummaryStatistics();
        Feature.Scaling units = before.target().orElse(null) instanceof PredictionTarget.Quantity label
                ? label.scaling().orElse(Feature.Scaling.NONE)
                : Feature.Scaling.NONE;
        for (int first = 0; first < page.size(); first += before.sliceRows()) {
            int[] rows = IntStream.range(first, Math.min(page.size(), first + before.sliceRows()))
                    .toArray();
            double[][] earlier = new double[rows.length][];
            before.score(before.encoderOf(columns), page, rows, (row, values) -> earlier[row] = values.clone());
            after.score(
                    after.encoderOf(columns),
                    page,
                    rows,
                    (row, values) -> gaps.accept(gap(earlier[row], values, units)));
        }
        return gaps;
    }

    /** The largest difference in a row, in the label's deviations, or as a share of a value that is further out than one. */
    private static double gap(double[] before, double[] after, Feature.Scaling units) {
        return IntStream.range(0, before.length)
                .filter(at -> Double.compare(before[at], after[at]) != 0)
                .mapToDouble(at ->
                        Math.abs(after[at] - before[at]) / Math.max(units.scale(), Math.abs(before[at] - units.mean())))
                .max()
                .orElse(0);
    }
}

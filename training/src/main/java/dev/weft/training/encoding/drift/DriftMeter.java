package dev.weft.training.encoding.drift;

import com.google.common.collect.Streams;
import dev.weft.training.encoding.ColumnReport;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.Distribution;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.FittedTypes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Compares rows with those that an encoding was fitted to. It is not thread-safe. */
public final class DriftMeter {
    /** With fewer fitted rows, like rows may well bring categories that were never seen. */
    private static final long ROWS_FOR_A_CATEGORY_MIN = 100;

    /** More keys fill the buckets of a distribution evenly, whichever they are. */
    private static final long KEYS_IN_BUCKETS_MAX = 2048;

    /** @param drift is empty if the values were not compared, for want of rows or of a record of the fitted ones, and nothing else is alarming */
    public record Finding(String column, Optional<Drift> drift) {}

    private record Reading(Feature feature, Gauge gauge) {}

    private final List<Reading> readings;
    private final int[] positions;

    /** Those of a gauge that is not read are empty. */
    private final List<long[]> sums;

    private long rows;

    /** @param readsVectors false for a scan that fetches only some rows' vectors */
    public DriftMeter(Encoding encoding, List<SourceColumn> columns, boolean readsVectors) {
        Map<String, String> fitted = FittedTypes.of(encoding);
        ToIntFunction<String> positionOf = SourceColumn.positionsIn(columns);
        readings = readingsOf(
                encoding,
                name -> FittedTypes.meetAsFloats(
                        columns.get(positionOf.applyAsInt(name)).type(), fitted.getOrDefault(name, "")));
        positions = readings.stream()
                .map(reading -> reading.feature().column())
                .mapToInt(positionOf)
                .toArray();
        sums = readings.stream()
                .map(reading -> new long
                        [reading.feature().readsVectors() && !readsVectors
                                ? 0
                                : reading.gauge().sums()])
                .toList();
    }

    public void add(RowPage page) {
        add(page, IntStream.range(0, page.size()).toArray());
    }

    public void add(RowPage page, int[] some) {
        rows += some.length;
        for (int index = 0; index < positions.length; index++) {
            if (sums.get(index).length > 0) {
                Reading reading = readings.get(index);
                reading.gauge()
                        .add(reading.feature().view(page.column(positions[index])), page.size(), some, sums.get(index));
            }
        }
    }

    /** No rows may be added after this. */
    public DriftSums finish() {
        return rows == 0 ? DriftSums.NONE : new DriftSums(rows, sums);
    }

    /** A finding for each feature, the largest drift first. */
    public static List<Finding> findings(Encoding encoding, DriftSums sums) {
        Map<String, Drift> drifts = new HashMap<>();
        Set<String> measured = new HashSet<>();
        Streams.forEachPair(readingsOf(encoding, _ -> false).stream(), sums.byGauge().stream(), (reading, gathered) -> {
            if (gathered.length > 0) {
                drifts.merge(reading.feature().column(), reading.gauge().driftOf(gathered), Drift::orWorse);
                if (reading.gauge().hasMeasured(gathered)) {
                    measured.add(reading.feature().column());
                }
            }
        });
        return encoding.features().stream()
                .map(feature -> new Finding(
                        feature.column(),
                        Optional.ofNullable(drifts.get(feature.column()))
                                .filter(drift -> drift.alarming() || measured.contains(feature.column()))))
                .sorted(Comparator.comparingDouble(
                        finding -> -finding.drift().map(Drift::size).orElse(-1.0)))
                .toList();
    }

    public static List<String> driftedColumns(Encoding encoding, DriftSums sums) {
        return findings(encoding, sums).stream()
                .filter(finding -> finding.drift().filter(Drift::alarming).isPresent())
                .map(Finding::column)
                .toList();
    }

    private static List<Reading> readingsOf(Encoding encoding, Predicate<String> asFloats) {
        Map<String, ColumnReport> reports = new TreeMap<>(ColumnSpelling.ORDER);
        encoding.reports().forEach(report -> reports.put(report.column().name(), report));
        return encoding.features().stream()
                .flatMap(feature -> gaugesOf(
                                feature,
                                Optional.ofNullable(reports.get(feature.column())),
                                encoding.rows(),
                                asFloats.test(feature.column()))
                        .stream()
                        .map(gauge -> new Reading(feature, gauge)))
                .toList();
    }

    /** A feature without a stored distribution is compared by whatever else the encoding records of it. */
    private static List<Gauge> gaugesOf(Feature feature, Optional<ColumnReport> report, long rows, boolean asFloats) {
        Optional<Distribution> distribution = report.flatMap(ColumnReport::distribution);
        List<Gauge> gauges = new ArrayList<>();
        if (distribution.isPresent()) {
            boolean bags = feature instanceof Feature.Bag || (feature instanceof Feature.Embedded keys && keys.bag());
            Distribution fitted = distribution.get();
            boolean blurred = feature instanceof Feature.Embedded keys && keys.distinct() > KEYS_IN_BUCKETS_MAX;
            gauges.add(new Gauge.Buckets(fitted, bags, asFloats, blurred));
            fitted.keys().ifPresent(slice -> gauges.add(new NewKeys(slice, bags)));
            if (!fitted.common().isEmpty()) {
                gauges.add(Gauge.Categories.of(
                        fitted.common(),
                        fitted.counts().stream().mapToLong(Long::longValue).sum()));
            }
            if (!fitted.amounts().isEmpty()) {
                gauges.add(Gauge.Amounts.of(fitted.amounts()));
            }
            // A new category may hide in the bucket of a common one.
            if (feature instanceof Feature.Category category) {
                shareOfOthers(category, report, rows)
                        .filter(share -> share.fittedShare() == 0)
                        .ifPresent(gauges::add);
            }
            return gauges;
        }
        Gauge.RowTest isNull =
                (cells, some) -> IntStream.of(some).filter(cells::isNull).count();
        report.ifPresent(found -> gauges.add(new Gauge.Share(isNull, found.nullShare(), rows)));
        switch (feature instanceof Feature.Series series ? series.summaries() : feature) {
            case Feature.Numeric number
            when !number.scaling().isRaw() && !number.scaling().isConstant() ->
                gauges.add(new Gauge.Means(number.scaling(), rows));
            case Feature.Vector vector ->
                gauges.add(Gauge.Elements.of(
                        vector,
                        report.flatMap(ColumnReport::elements),
                        Math.max(
                                1,
                                Math.round(rows
                                        * (1
                                                - report.map(ColumnReport::nullShare)
                                                        .orElse(0.0))))));
            case Feature.Category category ->
                shareOfOthers(category, report, rows).ifPresent(gauges::add);
            case Feature.Numeric _,
                    Feature.Moment _,
                    Feature.Bag _,
                    Feature.Embedded _,
                    Feature.Series _,
                    Feature.Steps _ -> {}
        }
        return gauges;
    }

    private static Optional<Gauge.Share> shareOfOthers(
            Feature.Category category, Optional<ColumnReport> report, long rows) {
        Set<String> known = Set.copyOf(category.values());
        Gauge.RowTest isOther = (cells, some) -> {
            long[] others = {0};
            cells.countTexts(some, (text, count) -> others[0] += known.contains(text) ? 0 : count);
            return others[0];
        };
        return report.filter(_ -> rows >= ROWS_FOR_A_CATEGORY_MIN * known.size())
                .flatMap(ColumnReport::otherShare)
                .map(share -> new Gauge.Share(isOther, share, rows));
    }
}

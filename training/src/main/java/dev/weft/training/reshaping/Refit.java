package dev.weft.training.reshaping;

import dev.weft.training.encoding.ColumnReport;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.Cross;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.FittedTypes;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.reshaping.Carryover.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A new fit of a model's source, made to suit the weights that were learned under the old encoding. What stays keeps its order, and what is new comes last. */
public final class Refit {
    private final Encoding old;
    private final Encoding fitted;
    private final Map<String, Feature> found = new TreeMap<>(ColumnSpelling.ORDER);
    private final List<Feature> features = new ArrayList<>();
    private final List<List<Term>> inputs = new ArrayList<>();
    private final List<Term> standIns = new ArrayList<>();
    private final Map<String, KeptFeature> kept = new TreeMap<>(ColumnSpelling.ORDER);
    private final Map<String, String> changes = new LinkedHashMap<>();
    private final Set<String> afresh;
    private boolean keepsPredictions;

    private final Optional<PredictionTarget> target;
    private final Carryover carryover;

    /**
     * Merges the two. The rate of masking is that of the model's options.
     *
     * @param rederived the columns that now get other values from the same rows, in any case
     * @param doubtful those of which that could not be found out. They keep their weights
     * @param carriesOver whether the model's state can follow a change of its inputs
     */
    public Refit(
            Encoding old,
            Encoding fitted,
            double maskRate,
            Set<String> rederived,
            Set<String> doubtful,
            boolean carriesOver) {
        afresh = carriesOver ? rederived : Set.of();
        keepsPredictions = old.features().stream()
                .map(Feature::column)
                .noneMatch(name -> rederived.contains(name) || doubtful.contains(name));
        this.old = old;
        this.fitted = fitted;
        keepOrDropOldFeatures(maskRate, carriesOver);
        addNewFeatures();
        target = fitted.target().map(now -> KeptLabel.grown(old.target().orElseThrow(), now));
        changes.putAll(KeptLabel.changes(old.target(), target));
        carryover = new Carryover(
                new Carryover.Inputs(inputs, standIns).unlessUnchanged(old.widthWithoutSteps()),
                target.flatMap(now -> KeptLabel.carryover(old.target().orElseThrow(), now)),
                Carryover.unlessUnchanged(earlierKeys(), old.keyNames().size()),
                Carryover.unlessUnchanged(earlierSeries(), old.series().size()));
    }

    public Encoding encoding() {
        List<ColumnReport> reports = fitted.reports().stream()
                .map(report -> Optional.ofNullable(kept.get(report.column().name()))
                        .map(known -> known.report(
                                report,
                                Objects.requireNonNull(found.get(report.column().name()))))
                        .orElse(report))
                .toList();
        return KeptLabel.predicting(
                fitted.holdingOut(old.holdout()).withReports(reports).feeding(features, old.exactHashes()), target);
    }

    /** What has become of each column and cross that is not as it was, in words. */
    public Map<String, String> changes() {
        return Collections.unmodifiableMap(changes);
    }

    /** Whether nothing that was learned is let go. */
    public boolean keepsPredictions() {
        return keepsPredictions;
    }

    Carryover carryover() {
        return carryover;
    }

    private void keepOrDropOldFeatures(double maskRate, boolean carriesOver) {
        Map<String, String> oldTypes = FittedTypes.of(old);
        Map<String, String> types = FittedTypes.of(fitted);

        fitted.features().forEach(feature -> found.put(feature.column(), feature));
        int next = 0;
        for (Feature feature : old.features()) {
            int first = next;
            next += feature.width();
            String type = types.getOrDefault(feature.column(), "");
            Optional<KeptFeature> same = Optional.ofNullable(found.get(feature.column()))
                    .filter(_ -> FittedTypes.readsAs(type, oldTypes.getOrDefault(feature.column(), type)))
                    .filter(_ -> !afresh.contains(feature.column()))
                    .flatMap(now -> KeptFeature.of(feature, first, now, maskRate)
                            .map(known -> carriesOver || now instanceof Feature.Numeric
                                    ? ConstantInputs.renewed(known, now, maskRate)
                                    : known));
            if (same.isPresent()) {
                kept.put(feature.column(), same.get());
                features.add(same.get().feature());
                inputs.addAll(same.get().inputs());
                same.get().change().ifPresent(change -> changes.put(feature.column(), change));
                // A bag of new terms alone has so far been flagged as empty.
                keepsPredictions &= !(feature instanceof Feature.Bag bag
                        && bag.ignoresOthers()
                        && bag.flagsEmpty()
                        && same.get().change().isPresent());
            } else {
                standIns.addAll(KeptFeature.standInFor(feature, first));
                drop(feature.column());
            }
        }
    }

    private void addNewFeatures() {
        for (Feature feature : fitted.features()) {
            if (!kept.containsKey(feature.column())) {
                features.add(feature);
                inputs.addAll(Collections.nCopies(feature.width(), List.of()));
                add(feature.column());
            }
        }
    }

    private List<Integer> earlierKeys() {
        List<String> names = old.keyNames().stream()
                .map(name -> name.toLowerCase(Locale.ROOT))
                .toList();
        List<Integer> keys = new ArrayList<>();
        for (Feature feature : fitted.embedded()) {
            keys.add(
                    kept.containsKey(feature.column())
                            ? names.indexOf(feature.column().toLowerCase(Locale.ROOT))
                            : Carryover.NEW);
        }
        for (Cross cross : fitted.crosses()) {
            boolean sameColumns = cross.columns().stream().allMatch(kept::containsKey);
            keys.add(sameColumns ? names.lastIndexOf(cross.name().toLowerCase(Locale.ROOT)) : Carryover.NEW);
            if (keys.getLast() == Carryover.NEW) {
                add(cross.name());
            } else if (cross.columns().stream().anyMatch(this::gainsCategories)) {
                changes.put(cross.name(), "starts afresh for the new categories");
                keepsPredictions = false;
            }
        }
        IntStream.range(old.embedded().size(), names.size())
                .filter(key -> !keys.contains(key))
                .forEach(key -> drop(old.keyNames().get(key)));
        return keys;
    }

    private List<Integer> earlierSeries() {
        Map<String, Integer> earlier = new TreeMap<>(ColumnSpelling.ORDER);
        old.series().stream()
                .filter(series -> kept.containsKey(series.column()))
                .forEach(series -> earlier.put(series.column(), series.input()));
        return fitted.series().stream()
                .map(series -> earlier.getOrDefault(series.column(), Carryover.NEW))
                .toList();
    }

    private boolean gainsCategories(String column) {
        KeptFeature known = kept.get(column);
        return known != null
                && known.feature() instanceof Feature.Category
                && known.change().isPresent();
    }

    private void add(String name) {
        changes.merge(
                name,
                "added",
                (_, _) -> "starts afresh, since it is %s in another way"
                        .formatted(afresh.contains(name) ? "derived" : "encoded"));
    }

    private void drop(String name) {
        changes.merge(name, "dropped", (_, _) -> "starts afresh");
        keepsPredictions = false;
    }
}

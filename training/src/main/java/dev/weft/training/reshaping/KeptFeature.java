package dev.weft.training.reshaping;

import com.google.common.collect.Streams;
import dev.weft.training.encoding.ColumnReport;
import dev.weft.training.encoding.Distribution;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.fit.ColumnReporter;
import dev.weft.training.reshaping.Carryover.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A feature that a model keeps, with what a new fit has found in its column besides. Means, bounds and bins stay, since the weights
 * were learned under them.
 *
 * @param inputs what was fed in place of each of its inputs
 * @param change what it has gained, in words
 */
record KeptFeature(Feature feature, List<List<Term>> inputs, Optional<String> change) {
    private static final int NAMED_VALUES_MAX = 20;
    private static final double SHARE_BEYOND_MAX = 0.01;

    /** A wave runs from -1 to 1. */
    private static final double WAVE_BEYOND_MAX = 0.1;

    /**
     * Gives nothing if the two are of such different kinds that no weight of one means anything to the other.
     *
     * @param first the position of the old feature's first input
     */
    static Optional<KeptFeature> of(Feature old, int first, Feature fitted, double maskRate) {
        var unchanged = new KeptFeature(old, Carryover.same(first, old.width()), Optional.empty());
        return Optional.ofNullable(
                switch (old) {
                    case Feature.Numeric was
                    when fitted instanceof Feature.Numeric now ->
                        number(was, first, now).orElse(unchanged);
                    case Feature.Category was
                    when fitted instanceof Feature.Category now -> category(was, first, now, maskRate);
                    case Feature.Bag was when fitted instanceof Feature.Bag now -> bag(was, first, now);
                    case Feature.Moment _ when fitted instanceof Feature.Moment -> unchanged;
                    case Feature.Vector was
                    when fitted instanceof Feature.Vector now
                            && was.elements().size() == now.elements().size() -> unchanged;
                    case Feature.Series was
                    when fitted instanceof Feature.Series now && keepsItsFilters(was, now) ->
                        new KeptFeature(
                                new Feature.Series(
                                        was.column(),
                                        now.input(),
                                        was.channels(),
                                        was.summaries(),
                                        was.step(),
                                        was.kept(),
                                        now.maskRate()),
                                unchanged.inputs(),
                                Optional.empty());
                    case Feature.Embedded was
                    when fitted instanceof Feature.Embedded now
                            && was.keyType().equals(now.keyType())
                            && was.bag() == now.bag() ->
                        new KeptFeature(
                                new Feature.Embedded(
                                        was.column(),
                                        now.input(),
                                        was.keyType(),
                                        was.bag(),
                                        now.distinct(),
                                        now.perRow(),
                                        was.weights(),
                                        now.maskRate(),
                                        now.nullRate(),
                                        now.rareRows()),
                                unchanged.inputs(),
                                Optional.empty());
                    default -> null;
                });
    }

    /** The filters have learned nothing of a channel that was held constant. */
    private static boolean keepsItsFilters(Feature.Series was, Feature.Series now) {
        return was.channels().equals(now.channels())
                && Streams.zip(
                                was.step().elements().stream(),
                                now.step().elements().stream(),
                                (kept, found) -> kept.isConstant() && !found.isConstant())
                        .noneMatch(Boolean::booleanValue);
    }

    /** The new fit's report of the column, made true of this feature. */
    ColumnReport report(ColumnReport found, Feature fitted) {
        ColumnReport report = found.encodedAs(ColumnReporter.describe(feature), ColumnReporter.inputsOf(feature));
        if (feature instanceof Feature.Series was
                && fitted instanceof Feature.Series now
                && now.kept() > 2 * was.kept()) {
            return report.warningOf(
                    "Its series have grown far longer than the steps that its first fit keeps; select it under a new name to fit it afresh");
        }
        boolean outgrown = !ConstantInputs.renewed(this, fitted, 0).equals(this)
                || switch (feature) {
                    case Feature.Numeric number ->
                        found.distribution()
                                        .filter(rows -> shareBeyond(number.scaling(), rows) > SHARE_BEYOND_MAX)
                                        .isPresent()
                                && !feature.equals(fitted);
                    case Feature.Moment moment
                    when fitted instanceof Feature.Moment now ->
                        Streams.zip(
                                        moment.waves().stream(),
                                        now.waves().stream(),
                                        (kept, seen) -> !seen.isConstant()
                                                && (seen.low() < kept.low() - WAVE_BEYOND_MAX
                                                        || seen.high() > kept.high() + WAVE_BEYOND_MAX))
                                .anyMatch(Boolean::booleanValue);
                    default -> false;
                };
        return outgrown
                ? report.warningOf(
                        "Many values lie beyond the bounds of its first fit, and count as those; select it under a new name to fit it afresh")
                : report;
    }

    /** The share of the rows in the buckets that lie wholly beyond the bounds. */
    private static double shareBeyond(Feature.Scaling bounds, Distribution rows) {
        List<Double> cuts = rows.cuts();
        double beyond = IntStream.range(0, cuts.size())
                .filter(cut ->
                        cuts.get(cut) > bounds.high() || (cut + 1 < cuts.size() && cuts.get(cut + 1) <= bounds.low()))
                .mapToDouble(cut -> rows.counts().get(cut + 2))
                .sum();
        return beyond / rows.counts().stream().mapToDouble(Long::doubleValue).sum();
    }

    /** What a feature feeds for a value that tells nothing: a number's mean, an unknown category or key, or no date and no term. */
    static List<Term> standInFor(Feature feature, int first) {
        float[] inputs = new float[feature.width()];
        switch (feature) {
            case Feature.Numeric number
            when number.bins().isPresent() ->
                number.expand(
                        number.scaling().apply(Double.NaN),
                        number.placeOf(number.scaling().fill()),
                        0,
                        (input, value) -> inputs[input] = value);
            case Feature.Numeric number -> inputs[0] = number.scaling().apply(Double.NaN);
            case Feature.Moment moment -> moment.expand(Double.NaN, inputs, 0);
            case Feature.Vector vector -> {
                for (int element = 0; element < vector.elements().size(); element++) {
                    inputs[element] = vector.elements().get(element).apply(Double.NaN);
                }
            }
            case Feature.Category category -> inputs[category.positionOfOthers()] = 1;
            case Feature.Bag bag -> inputs[bag.width() - 1] = bag.flagsEmpty() ? 1 : 0;
            case Feature.Series series -> {
                return standInFor(series.summaries(), first);
            }
            case Feature.Embedded _, Feature.Steps _ -> {}
        }
        return IntStream.range(0, inputs.length)
                .filter(input -> inputs[input] != 0)
                .mapToObj(input -> new Term(first + input, inputs[input]))
                .toList();
    }

    private static Optional<KeptFeature> number(Feature.Numeric was, int first, Feature.Numeric now) {

        if (was.flagsNull() || !now.flagsNull()) {
            return Optional.empty();
        }
        // A missing number was in its mean's bins, and a flagged one is in none.
        List<List<Term>> inputs = new ArrayList<>(Carryover.same(first, was.width()));
        inputs.add(
                1,
                standInFor(was, first).stream()
                        .filter(term -> term.input() != first)
                        .toList());
        return Optional.of(new KeptFeature(
                new Feature.Numeric(was.column(), was.scaling(), true, was.bins()),
                inputs,
                gains(List.of(Encoding.NULL))));
    }

    private static KeptFeature category(Feature.Category was, int first, Feature.Category now, double maskRate) {
        List<String> added = newAmong(now.values(), was.values());
        boolean flagsNull = was.flagsNull() || now.flagsNull();
        boolean constant = was.constant() && now.constant() && added.isEmpty();
        List<List<Term>> inputs =
                new ArrayList<>(Carryover.same(first, was.values().size()));
        Map<String, Integer> fedAs = was.positions();
        added.forEach(value ->
                inputs.add(List.of(new Term(first + fedAs.getOrDefault(value, was.positionOfOthers()), 1))));
        inputs.add(List.of(new Term(first + was.positionOfOthers(), 1)));
        if (flagsNull) {
            inputs.add(List.of(new Term(first + was.positionOfNull(), 1)));
        }
        return new KeptFeature(
                new Feature.Category(
                        was.column(),
                        joined(was.values(), added),
                        flagsNull,
                        constant,
                        now.constant() && !constant ? maskRate : now.maskRate(),
                        was.addedValues() + added.size()),
                inputs,
                gains(flagsNull == was.flagsNull() ? added : joined(added, List.of(Encoding.NULL)))
                        .or(() -> Optional.of("no longer constant").filter(_ -> constant != was.constant())));
    }

    private static KeptFeature bag(Feature.Bag was, int first, Feature.Bag now) {
        List<String> added = newAmong(now.terms(), was.terms());
        int others = was.terms().size();
        List<Feature.Scaling> weights = new ArrayList<>(was.weights());
        if (!weights.isEmpty()) {
            Map<String, Integer> fitted = FeatureEncoder.positionsOf(now.terms());
            weights.addAll(
                    others,
                    added.stream()
                            .map(term -> was.ignoresOthers()
                                    ? now.weights().get(fitted.getOrDefault(term, 0))
                                    : was.weights().getLast())
                            .toList());
        }
        List<List<Term>> inputs = new ArrayList<>(Carryover.same(first, was.width()));
        inputs.addAll(
                others,
                Collections.nCopies(
                        added.size(), was.ignoresOthers() ? List.of() : List.of(new Term(first + others, 1))));
        return new KeptFeature(
                new Feature.Bag(was.column(), joined(was.terms(), added), weights, was.flagsEmpty(), was.maskRate()),
                inputs,
                gains(added));
    }

    static List<String> newAmong(List<String> found, List<String> known) {
        Set<String> old = Set.copyOf(known);
        return found.stream().filter(value -> !old.contains(value)).toList();
    }

    static List<String> joined(List<String> first, List<String> then) {
        return Stream.concat(first.stream(), then.stream()).toList();
    }

    static Optional<String> gains(List<String> values) {
        int named = Math.min(values.size(), NAMED_VALUES_MAX);
        String rest = named < values.size() ? " and %d more".formatted(values.size() - named) : "";
        return values.isEmpty()
                ? Optional.empty()
                : Optional.of("gains " + String.join(", ", values.subList(0, named)) + rest);
    }
}

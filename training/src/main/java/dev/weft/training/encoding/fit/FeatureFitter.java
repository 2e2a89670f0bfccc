package dev.weft.training.encoding.fit;

import dev.weft.training.encoding.CalendarCycle;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.EncodingOptions;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.Feature.Scaling;
import dev.weft.training.encoding.KeyType;
import dev.weft.training.encoding.SeriesCells;
import dev.weft.training.encoding.SourceColumn;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides the feature of one column.
 *
 * @param rows those of the source that have a label
 */
record FeatureFitter(SourceColumn column, SourceProfile.Summary summary, long rows, EncodingOptions options) {
    /** With {@code extrapolate_dates}, the time line is followed further than any other trend, by this many times its bounds' width. */
    private static final double TIME_LINE_REACH = 5;

    Feature number(int knotsMax, double worthOfARow) {
        NumberSummary numbers = onlyNumbers();
        Scaling scaling = scaling(numbers);
        return new Feature.Numeric(
                column.name(),
                scaling,
                isFlagged(numbers),
                BinFitter.fit(summary.histogram(), scaling, knotsMax, worthOfARow)
                        .filter(_ -> !scalings().variesOnlyByRounding(TameNumbers.ofFeature(numbers))));
    }

    Feature vector() {
        int length = summary.coverage()
                .length()
                .orElseThrow(() -> new EncodingException(
                        "Column '%s' is always NULL or empty, so its length is unknown".formatted(column.name())));
        if (summary.numbers().isEmpty()) {
            throw new EncodingException(
                    "Column '%s' has a vector of %d elements; the lengths allowed are 1 to %d, unless you name it in the option series"
                            .formatted(column.name(), length, SourceProfile.VECTOR_LENGTH_MAX));
        }
        return vectorOf(summary.numbers());
    }

    Feature series(int input, List<SeriesCells.Channel> channels) {
        StepSummary steps = summary.steps().orElseThrow();
        List<NumberSummary> summaries = summary.numbers().isEmpty()
                ? Collections.nCopies(SeriesCells.summariesOf(channels.size()), NumberSummary.ofPart())
                : summary.numbers();
        var ofSteps = new FeatureFitter(column, summary, steps.steps(), options);
        var step = new Feature.Vector(
                column.name(),
                steps.channels().stream().map(ofSteps::scaling).toList(),
                IntStream.range(0, channels.size())
                        .filter(channel -> ofSteps.isFlagged(steps.channels().get(channel)))
                        .boxed()
                        .toList());
        boolean masked = options.standardize() && !Rarity.isLearnable(nulls(), rows);
        return new Feature.Series(
                column.name(),
                input,
                channels,
                vectorOf(summaries),
                step,
                steps.longest(),
                masked ? options.maskRate() : 0);
    }

    private Feature.Vector vectorOf(List<NumberSummary> elements) {
        // The elements that are missing only with the whole vector share the first one's flag.
        List<Integer> flagged = new ArrayList<>();
        boolean flagsWhole = false;
        for (int element = 0; element < elements.size(); element++) {
            boolean withWhole =
                    !Rarity.isLearnable(rows - nulls() - elements.get(element).count(), rows);
            if (isFlagged(elements.get(element)) && !(withWhole && flagsWhole)) {
                flagged.add(element);
                flagsWhole |= withWhole;
            }
        }
        return new Feature.Vector(
                column.name(), elements.stream().map(this::scaling).toList(), flagged);
    }

    private Scaling scaling(NumberSummary numbers) {
        return options.standardize()
                ? scalings().standard(numbers, rows)
                : scalings().raw(numbers);
    }

    private boolean isFlagged(NumberSummary numbers) {
        return options.standardize() && Rarity.splits(numbers.count(), rows);
    }

    /**
     * Encodes a date. The time line, and the wave of a year that the source has only a part of, are left out by
     * default, since they would put later dates where nothing was learned.
     */
    Feature date(List<CalendarCycle> shortCycles) {
        List<CalendarCycle> cycles = new ArrayList<>(shortCycles);
        if (options.extrapolateDates() || summary.coverage().spansTheYear()) {
            cycles.add(CalendarCycle.YEAR);
        }
        // Days since 1970 would swamp any network, so the time line is standardised whatever the option says.
        Scaling line = scalings().standard(onlyNumbers(), rows);
        double reach = TIME_LINE_REACH * (line.high() - line.low());
        return moment(
                new Scaling(line.mean(), line.scale(), line.fill(), line.low() - reach, line.high() + reach),
                cycles,
                !options.extrapolateDates());
    }

    Feature time() {
        return moment(scalings().standard(onlyNumbers(), rows), List.of(CalendarCycle.DAY), false);
    }

    private Feature moment(Scaling line, List<CalendarCycle> cycles, boolean cyclesOnly) {
        List<Scaling> waves = cycles.stream()
                .flatMap(cycle -> summary.coverage().waves(cycle, rows).stream())
                .toList();
        boolean flagsNull = Rarity.splits(nulls(), rows);
        boolean masked = !flagsNull && !waves.stream().allMatch(Scaling::isConstant);
        return new Feature.Moment(
                column.name(), line, cycles, cyclesOnly, waves, flagsNull, masked ? options.maskRate() : 0);
    }

    Feature category(Vocabulary known) {
        List<String> values = known.values();
        long others = rows - nulls() - known.uses();
        // NULL is the only other value that a boolean can have, so it needs no second input.
        boolean complete = column.type().equals("boolean") && values.size() == 2;
        boolean flagsNull = !complete && Rarity.splits(nulls(), rows);
        boolean constant = values.size() <= 1 && !flagsNull && !Rarity.splits(known.uses(), rows);
        boolean masked = !constant && !values.isEmpty() && !(complete && Rarity.isLearnable(nulls(), rows));
        double maskRate = masked ? Math.max(0, options.maskRate() - (double) others / rows) : 0;
        return new Feature.Category(column.name(), values, flagsNull, constant, maskRate);
    }

    Feature bag(Vocabulary known) {
        if (!options.standardize()) {
            return new Feature.Bag(column.name(), known.values(), List.of(), false, 0);
        }
        BagSummary bags = summary.bags().orElseThrow();
        Scaling ofAnyTerm = scalings().keepingZero(bags.weights());
        List<Scaling> weights = new ArrayList<>();
        for (String term : known.values()) {
            weights.add(summary.values().overflowed() ? ofAnyTerm : ofTerm(term));
        }
        // A term that is centred counts as its mean in an empty bag, which training has therefore seen the like of.
        boolean masked =
                options.maskRate() > 0 && lacksEmptyBags() && weights.stream().anyMatch(term -> term.covers(0));
        weights.add(ofOtherTerms(known));
        return new Feature.Bag(column.name(), known.values(), weights, masked, masked ? options.maskRate() : 0);
    }

    private Scaling ofTerm(String term) {
        NumberSummary weights = summary.bags().orElseThrow().weightsOf(term).orElseGet(NumberSummary::ofPart);
        long uses = summary.values().counts().orElseThrow().getOrDefault(term, 0L);
        boolean nearlyAlwaysZero = !Rarity.isLearnable(weights.count(), uses);
        return nearlyAlwaysZero && column.isMap()
                ? Scaling.constant(0)
                : scalings().ofTerm(weights, rows);
    }

    private Scaling ofOtherTerms(Vocabulary known) {
        BagSummary bags = summary.bags().orElseThrow();
        if (!Rarity.isLearnable(summary.values().total() - known.uses(), rows)) {
            return Scaling.constant(0);
        }
        NumberSummary others = NumberSummary.ofPart();
        Set<String> terms = Set.copyOf(known.values());
        bags.byTerm().forEach((term, weights) -> {
            if (!terms.contains(term)) {
                others.add(weights);
            }
        });
        Scaling each = scalings().keepingZero(bags.byTerm().isEmpty() ? bags.weights() : others);
        double longest = longestBag();
        return new Scaling(0, each.scale(), 0, each.low() * longest, each.high() * longest);
    }

    private double longestBag() {
        NumberSummary lengths = summary.bags().orElseThrow().lengths();
        return lengths.count() == 0 ? 1 : TameNumbers.ofFeature(lengths).max();
    }

    private boolean lacksEmptyBags() {
        return !Rarity.isLearnable(rows - summary.bags().orElseThrow().lengths().count(), rows);
    }

    Feature embedded(int input, boolean words, double worthOfARow) {
        boolean bag = KeyType.isBag(column);
        boolean lacksNull = bag ? lacksEmptyBags() : !Rarity.isLearnable(nulls(), rows);
        double nullRate = lacksNull ? options.maskRate() : 0;
        // Newcomers teach what an unknown key means, and hidden regulars would pass for them.
        boolean newcomers = !bag && summary.keys().hasNewcomers();
        return new Feature.Embedded(
                column.name(),
                input,
                words ? KeyType.WORDS : KeyType.of(column).orElseThrow(),
                bag,
                summary.keys().estimate(),
                (int) Math.ceilDiv(summary.keys().total(), rows),
                summary.bags()
                        .filter(bags -> !words
                                && options.standardize()
                                && bags.weights().count() > 0)
                        .map(this::keyWeights),
                (newcomers ? 0 : options.maskRate()) + nullRate,
                nullRate,
                options.rareRows(words ? worthOfARow : 1));
    }

    private Feature.KeyWeights keyWeights(BagSummary bags) {
        Scaling each = scalings().keepingZero(bags.weights());
        double largest = Math.max(-each.low(), each.high()) / each.scale();
        // The usual weight is 1 by now, so this is room for twice the longest bag, and one weight of the largest size.
        return new Feature.KeyWeights(each, 2 * longestBag() + largest);
    }

    private NumberSummary onlyNumbers() {
        return summary.numbers().isEmpty()
                ? NumberSummary.ofColumn()
                : summary.numbers().getFirst();
    }

    private long nulls() {
        return summary.coverage().nulls();
    }

    private ScalingFitter scalings() {
        return new ScalingFitter(column);
    }
}

package dev.weft.training.encoding.fit;

import dev.weft.training.encoding.CalendarCycle;
import dev.weft.training.encoding.Cross;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.EncodingOptions;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.InputOptions;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RareClasses;
import dev.weft.training.encoding.SampleWeights;
import dev.weft.training.encoding.SourceColumn;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides an encoding from the profile of a whole source. */
public final class EncodingFitter {
    /** Finds the common values of the columns that have too many values for a profile to count. */
    public interface CommonValues {
        /** The most frequent values among the labelled rows whose ids are not held out, with their counts. Ties go to the smaller value. */
        Map<String, Long> of(SourceColumn column, int limit);
    }

    private final SourceProfile profile;
    private final SourceProfile trained;
    private final EncodingOptions options;
    private final CommonValues commonValues;
    private final int knotsMax;
    /** For each column that has a vocabulary, how often its known values occur. */
    private final Map<Integer, Long> knownCounts = new HashMap<>();

    public EncodingFitter(SplitProfile split, EncodingOptions options, CommonValues commonValues) {
        this.profile = split.whole();
        this.trained = split.trained();
        this.options = options;
        this.commonValues = commonValues;
        this.knotsMax = profile.roles().knotsMax();
    }

    /**
     * The options under which the source must be read again, if its values have shown some columns to be free text or series. Summing up
     * every column in those ways too would slow all other fits.
     */
    public Optional<EncodingOptions> optionsForAnotherScan() {
        List<String> texts =
                namesOf(summary -> options.embedsWideText() && summary.phrases().areFreeText(summary.keys()));
        List<String> series = namesOf(summary -> summary.coverage().lengthsVary());
        return texts.isEmpty() && series.isEmpty() ? Optional.empty() : Optional.of(options.alsoReading(texts, series));
    }

    private List<String> namesOf(Predicate<SourceProfile.Summary> test) {
        return Arrays.stream(profile.roles().features())
                .filter(position -> test.test(profile.summary(position)))
                .mapToObj(position -> column(position).name())
                .toList();
    }

    public Encoding encoding(long storedRows) {
        if (profile.rows() == 0 && profile.weightlessRows() > 0) {
            throw new EncodingException("The model's source is empty: every row with a label has a weight of 0");
        }
        if (profile.rows() == 0) {
            throw new EncodingException(
                    profile.skippedRows() == 0
                            ? "The model's source is empty: its query returns no rows"
                            : "The model's source is empty: all %d rows have a NULL label"
                                    .formatted(profile.skippedRows()));
        }
        ColumnRoles roles = profile.roles();
        List<Integer> embedded = Stream.concat(
                        roles.embedded().stream(),
                        Arrays.stream(roles.features()).filter(this::isWideText).boxed())
                .distinct()
                .toList();
        Optional<PredictionTarget> target = roles.hasLabel() ? Optional.of(target(roles.label())) : Optional.empty();
        double worthOfARow = target.map(RareClasses::worthOfARow).orElse(1.0);
        List<Feature> features = Arrays.stream(roles.features())
                .mapToObj(position -> embedded.contains(position)
                        ? fitter(position)
                                .embedded(
                                        embedded.indexOf(position),
                                        roles.texts().contains(position),
                                        worthOfARow)
                        : feature(position, worthOfARow))
                .toList();
        Optional<Encoding.Id> id = roles.hasId()
                ? Optional.of(new Encoding.Id(
                        column(roles.id()).name(), column(roles.id()).type()))
                : Optional.empty();
        int exampleBytes = roles.hasWeight() ? 2 * Float.BYTES : Float.BYTES;
        exampleBytes += roles.crossed().size() * Long.BYTES;
        for (int feature = 0; feature < features.size(); feature++) {
            SourceProfile.Summary summary = profile.summary(roles.features()[feature]);
            long terms = Math.max(summary.values().total(), summary.keys().total());
            exampleBytes += features.get(feature).spooledBytes(Math.ceilDiv(terms, profile.rows()));
        }
        return new Encoding(
                InputGroups.ordered(features, options.inputs()),
                target,
                id,
                profile.rows(),
                profile.skippedRows(),
                storedRows,
                Optional.empty(),
                exampleBytes,
                new ColumnReporter(profile, knownCounts).reports(features, target),
                roles.hasWeight() ? Optional.of(column(roles.weight()).name()) : Optional.empty(),
                true,
                IntStream.range(0, roles.crossed().size()).mapToObj(this::cross).toList(),
                SampleWeights.exponentFor(profile.largestWeight()));
    }

    private Cross cross(int index) {
        List<String> names = profile.roles().crossed().get(index).stream()
                .map(position -> column(position).name())
                .toList();
        return new Cross(names, profile.combinationsOf(index), options.maskRate(), options.rareRows(1));
    }

    private SourceColumn column(int position) {
        return profile.roles().columns().get(position);
    }

    private boolean isWideText(int position) {
        return options.embedsWideText()
                && column(position).kind() == SourceColumn.Kind.CATEGORY
                && profile.summary(position)
                        .values()
                        .counts()
                        .filter(counts -> counts.size() <= InputOptions.CATEGORIES_DEFAULT)
                        .isEmpty();
    }

    private FeatureFitter fitter(int position) {
        SourceProfile rows = rowsToFit(position);
        return new FeatureFitter(profile.roles().viewed(position), rows.summary(position), rows.rows(), options);
    }

    /** A feature is fitted to the rows that are trained on, unless they lack it. */
    private SourceProfile rowsToFit(int position) {
        boolean occurs = trained.summary(position).coverage().nulls() < trained.rows();
        boolean needsLength = profile.roles().viewed(position).kind() == SourceColumn.Kind.VECTOR;
        return trained.rows() == 0 || (needsLength && !occurs) ? profile : trained;
    }

    private Feature feature(int position, double worthOfARow) {
        FeatureFitter fitter = fitter(position);
        InputOptions inputs = options.inputs();
        return switch (column(position).kind()) {
            case NUMBER -> fitter.number(knotsMax, worthOfARow);
            case DATE -> fitter.date(List.of(CalendarCycle.WEEK));
            case TIMESTAMP -> fitter.date(List.of(CalendarCycle.DAY, CalendarCycle.WEEK));
            case TIME -> fitter.time();
            case CATEGORY ->
                fitter.category(vocabulary(position, inputs.maxCategories().orElse(InputOptions.CATEGORIES_DEFAULT)));
            case BAG -> fitter.bag(vocabulary(position, inputs.maxTerms().orElse(InputOptions.TERMS_DEFAULT)));
            case VECTOR, SERIES ->
                profile.roles().series().contains(position)
                        ? fitter.series(
                                profile.roles().series().indexOf(position),
                                profile.roles().channelsOf(position))
                        : fitter.vector();
            case UNSUPPORTED -> throw new IllegalStateException("Roles admits no such feature");
        };
    }

    private Vocabulary vocabulary(int position, int limit) {
        SourceProfile rows = rowsToFit(position);
        ValueCounts fitted = rows.summary(position).values();
        Map<String, Long> counts = fitted.counts().orElseGet(() -> commonValues.of(column(position), limit));
        Vocabulary known = Vocabulary.of(counts, rows.rows(), limit);

        // Where the held-out rows' values were not counted, as many of them are taken to be known.
        ValueCounts all = profile.summary(position).values();
        Map<String, Long> counted = all.counts().orElse(counts);
        double scale = all.overflowed() ? (double) all.total() / Math.max(1, fitted.total()) : 1;
        long uses = known.values().stream()
                .mapToLong(value -> counted.getOrDefault(value, 0L))
                .sum();
        knownCounts.put(position, Math.round(scale * uses));
        return known;
    }

    private PredictionTarget target(int position) {
        SourceColumn label = column(position);
        if (options.regression()) {
            NumberSummary labels = profile.summary(position).numbers().getFirst();
            return new PredictionTarget.Quantity(
                    label.name(),
                    label.type(),
                    options.standardizeLabel()
                            ? Optional.of(new ScalingFitter(label).ofLabel(labels))
                            : Optional.empty());
        }
        Map<String, Long> counts = profile.summary(position)
                .values()
                .counts()
                .orElseThrow(() -> new EncodingException(
                        "Label '%s' has more than %d classes, or their names are too long (%d characters each, %d in all); for a quantity, set task = 'regression'"
                                .formatted(
                                        label.name(),
                                        SourceProfile.CLASSES_MAX,
                                        ValueCounts.VALUE_CHARACTERS_MAX,
                                        SourceProfile.CLASS_CHARACTERS_MAX)));
        Comparator<String> order =
                label.kind() == SourceColumn.Kind.NUMBER ? EncodingFitter::compareNumbers : Vocabulary.TEXT_ORDER;
        List<String> classes = counts.keySet().stream().sorted(order).toList();
        List<Double> weights = new ArrayList<>(Collections.nCopies(classes.size(), 1.0));
        options.classWeights().forEach((name, weight) -> weights.set(classNamed(name, classes, order, label), weight));
        int exponent = SampleWeights.exponentFor(Collections.max(weights));
        weights.replaceAll(weight -> Math.scalb(weight, -exponent));
        List<PredictionTarget.ClassSize> sizes = classes.stream()
                .map(name -> profile.sizeOfClass(name, counts.getOrDefault(name, 0L)))
                .toList();
        return new PredictionTarget.Classes(label.name(), label.type(), classes, weights, List.of(), sizes);
    }

    private static int classNamed(String name, List<String> classes, Comparator<String> order, SourceColumn label) {
        int index;
        try {
            index = Collections.binarySearch(classes, name, order);
        } catch (NumberFormatException e) {
            index = -1;
        }
        if (index < 0) {
            throw new EncodingException("class_weights names '%s', but the classes of '%s' are: %s"
                    .formatted(
                            name, label.name(), String.join(", ", classes.subList(0, Math.min(20, classes.size())))));
        }
        return index;
    }

    /**
     * Compares two numerals. Doubles tell most numbers apart, NaN and the infinities among them, but not all large
     * integers.
     */
    private static int compareNumbers(String left, String right) {
        double approximate = Double.parseDouble(left);
        int comparison = Double.compare(approximate, Double.parseDouble(right));
        return comparison != 0 || !Double.isFinite(approximate)
                ? comparison
                : new BigDecimal(left).compareTo(new BigDecimal(right));
    }
}

package dev.weft.training.encoding.fit;

import dev.weft.training.encoding.CalendarCycle;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.EncodingOptions;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.Feature.Scaling;
import dev.weft.training.encoding.InputOptions;
import dev.weft.training.encoding.KeyType;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.exact.Moments;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides an encoding from the profile of a whole source. */
public final class EncodingFitter {

    /** A value that fewer than one row in this many has is rare. */
    private static final int RARITY = 100_000;

    /** Orders text as SQL does. */
    private static final Comparator<String> TEXT_ORDER =
            Comparator.comparing(text -> text.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

    /** Finds the common values of the columns that have too many values for a profile to count. */
    public interface CommonValues {
        /** The most frequent values among the labelled rows, with their counts. Ties go to the smaller value. */
        Map<String, Long> of(SourceColumn column, int limit);
    }

    private final SourceProfile profile;
    private final EncodingOptions options;
    private final CommonValues commonValues;
    /** For each column that has a vocabulary, how often its known values occur. */
    private final Map<Integer, Long> knownCounts = new HashMap<>();

    public EncodingFitter(SourceProfile profile, EncodingOptions options, CommonValues commonValues) {
        this.profile = profile;
        this.options = options;
        this.commonValues = commonValues;
    }

    public Encoding encoding(long storedRows) {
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
        List<Feature> features = Arrays.stream(roles.features())
                .mapToObj(position -> embedded.contains(position)
                        ? embedded(position, embedded.indexOf(position))
                        : feature(position))
                .toList();
        Optional<PredictionTarget> target = roles.hasLabel() ? Optional.of(target(roles.label())) : Optional.empty();
        Optional<Encoding.Id> id = roles.hasId()
                ? Optional.of(new Encoding.Id(
                        column(roles.id()).name(), column(roles.id()).type()))
                : Optional.empty();
        int exampleBytes = roles.hasWeight() ? 2 * Float.BYTES : Float.BYTES;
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
                true);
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

    private Feature embedded(int position, int input) {
        SourceColumn column = column(position);
        return new Feature.Embedded(
                column.name(),
                input,
                KeyType.of(column).orElseThrow(),
                KeyType.isBag(column),
                profile.summary(position).keys().estimate(),
                (int) Math.ceilDiv(profile.summary(position).keys().total(), profile.rows()));
    }

    private Feature feature(int position) {
        String name = column(position).name();
        List<Moments> moments = profile.summary(position).moments();
        Moments only = moments.isEmpty() ? new Moments() : moments.getFirst();
        boolean standardize = options.standardize();
        // Days since 1970 would swamp any network, so the time line is standardised whatever the option says.
        return switch (column(position).kind()) {
            case NUMBER -> new Feature.Numeric(name, scaling(name, only, standardize));
            case DATE -> date(position, scaling(name, only, true), List.of(CalendarCycle.WEEK));
            case TIMESTAMP -> date(position, scaling(name, only, true), List.of(CalendarCycle.DAY, CalendarCycle.WEEK));
            case TIME -> new Feature.Moment(name, scaling(name, only, true), List.of(CalendarCycle.DAY), false);
            case CATEGORY ->
                new Feature.Category(
                        name,
                        vocabulary(position, options.inputs().maxCategories().orElse(InputOptions.CATEGORIES_DEFAULT)));
            case BAG ->
                new Feature.Bag(
                        name, vocabulary(position, options.inputs().maxTerms().orElse(InputOptions.TERMS_DEFAULT)));
            case VECTOR -> {
                if (moments.isEmpty()) {
                    throw new EncodingException("Column '%s' is always NULL, so its length is unknown".formatted(name));
                }
                yield new Feature.Vector(
                        name,
                        moments.stream()
                                .map(element -> scaling(name, element, standardize))
                                .toList());
            }
            case UNSUPPORTED -> throw new IllegalStateException("Roles admits no such feature");
        };
    }

    /**
     * Encodes a date. The time line, and the wave of a year that the source has only a part of, are left out by
     * default, since they would put later dates where nothing was learned.
     */
    private Feature date(int position, Scaling scaling, List<CalendarCycle> shortCycles) {
        List<CalendarCycle> cycles = new ArrayList<>(shortCycles);
        if (options.extrapolateDates() || profile.summary(position).coverage().spansTheYear()) {
            cycles.add(CalendarCycle.YEAR);
        }
        return new Feature.Moment(column(position).name(), scaling, cycles, !options.extrapolateDates());
    }

    private static Scaling scaling(String column, Moments moments, boolean standardize) {
        double mean = moments.mean();
        if (!standardize || moments.count() == 0) {
            return new Scaling(0, 1, mean);
        }
        double deviation = Math.sqrt(moments.variance(moments.count()));
        if (!Double.isFinite(deviation)) {
            throw new EncodingException("Column '%s' has numbers too large to standardise".formatted(column));
        }
        return new Scaling(mean, deviation == 0 ? 1 : deviation, mean);
    }

    private List<String> vocabulary(int position, int limit) {
        Map<String, Long> counts =
                profile.summary(position).values().counts().orElseGet(() -> commonValues.of(column(position), limit));
        List<String> known = counts.entrySet().stream()
                .filter(entry -> entry.getValue() >= Math.ceilDiv(profile.rows(), RARITY))
                .sorted(Map.Entry.<String, Long>comparingByValue()
                        .reversed()
                        .thenComparing(Map.Entry::getKey, TEXT_ORDER))
                .limit(limit)
                .map(Map.Entry::getKey)
                .sorted(TEXT_ORDER)
                .toList();
        knownCounts.put(position, known.stream().mapToLong(counts::get).sum());
        return known;
    }

    private PredictionTarget target(int position) {
        SourceColumn label = column(position);
        if (options.regression()) {
            Moments moments = profile.summary(position).moments().getFirst();
            return new PredictionTarget.Quantity(
                    label.name(),
                    label.type(),
                    options.standardizeLabel() ? Optional.of(scaling(label.name(), moments, true)) : Optional.empty());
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
                label.kind() == SourceColumn.Kind.NUMBER ? EncodingFitter::compareNumbers : TEXT_ORDER;
        List<String> classes = counts.keySet().stream().sorted(order).toList();
        List<Double> weights = new ArrayList<>(Collections.nCopies(classes.size(), 1.0));
        options.classWeights().forEach((name, weight) -> weights.set(classNamed(name, classes, order, label), weight));
        return new PredictionTarget.Classes(label.name(), label.type(), classes, weights);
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

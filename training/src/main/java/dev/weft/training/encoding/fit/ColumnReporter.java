package dev.weft.training.encoding.fit;

import dev.weft.training.encoding.ColumnReport;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.KeyType;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.SourceColumn;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says how each column of a source is encoded, and warns of whatever is likely to give a bad model.
 *
 * @param knownCounts for each column that has a vocabulary, how often its known values occur
 */
public record ColumnReporter(SourceProfile profile, Map<Integer, Long> knownCounts) {
    private static final double NULL_SHARE_MAX = 0.5;
    private static final double OTHER_SHARE_MAX = 0.1;
    private static final double CLASS_SHARE_MIN = 0.01;
    private static final int ROWS_PER_CLASS_MIN = 10;
    private static final int NUMBERS_MIN = 10;
    private static final int KEYS_MIN = 100;
    private static final double UNIQUE_SHARE_MAX = 0.8;
    private static final Pattern NAME_OF_A_KEY = Pattern.compile("(?i)(.*_)?(id|code|zip)|.*key");
    private static final Set<String> WHOLE_NUMBERS = Set.of("tinyint", "smallint", "integer", "bigint");

    /** A report for each of the source's columns, in their order. */
    List<ColumnReport> reports(List<Feature> features, Optional<PredictionTarget> target) {
        ColumnRoles roles = profile.roles();
        int[] featurePositions = roles.features();
        Iterator<Feature> nextFeature = features.iterator();
        List<ColumnReport> reports = new ArrayList<>();
        for (int position = 0; position < roles.columns().size(); position++) {
            if (position == roles.label()) {
                reports.add(label(position, target.orElseThrow()));
            } else if (Arrays.binarySearch(featurePositions, position) < 0) {
                reports.add(new ColumnReport(
                        column(position),
                        position == roles.id() ? "id" : "weight",
                        "not an input",
                        0,
                        nullShare(position),
                        Optional.empty(),
                        Optional.empty(),
                        Optional.empty(),
                        Optional.empty()));
            } else {
                reports.add(feature(position, nextFeature.next()));
            }
        }
        return reports;
    }

    private ColumnReport feature(int position, Feature feature) {
        Optional<Double> otherShare = otherShare(position, feature);
        List<String> warnings = new ArrayList<>();
        if (nullShare(position) == 1) {
            warnings.add("It is always NULL, so nothing can be learned from it");
        } else if (isConstant(position, feature)) {
            warnings.add("It has only one value, so nothing can be learned from it");
        } else if (isHeldConstant(position, feature)) {
            warnings.add("It hardly varies, so nothing can be learned from it");
        } else if (nullShare(position) > NULL_SHARE_MAX) {
            warnings.add("Most rows are NULL");
        }
        if (feature instanceof Feature.Numeric(var _, var scaling, var _, var _) && !scaling.isConstant()) {
            wildValue(position, scaling)
                    .ifPresent(wild -> warnings.add("Values such as %s lie far from all others, and count as %s"
                            .formatted(rounded(wild), rounded(Math.clamp(wild, scaling.low(), scaling.high())))));
        }
        textWarning(position, feature).ifPresent(warnings::add);
        if (feature instanceof Feature.Series series && series.readsVectors() && hasNearlyOneLength(position)) {
            warnings.add(
                    "Nearly all its arrays have one length, but it is read as a series; if each position has a meaning of its own, make the others NULL");
        }
        if (otherShare.orElse(0.0) > OTHER_SHARE_MAX) {
            warnings.add(
                    "%.0f%% of its values are too rare to be told apart, and count as (other); embed would learn them all"
                            .formatted(100 * otherShare.get()));
        }
        if (feature instanceof Feature.Numeric
                && WHOLE_NUMBERS.contains(column(position).type())
                && NAME_OF_A_KEY.matcher(feature.column()).matches()) {
            warnings.add(
                    "It looks like a key but is read as a quantity; name it in embed, cast it to varchar, or make it the id");
        }
        if (feature instanceof Feature.Moment moment
                && !moment.cyclesOnly()
                && column(position).kind() != SourceColumn.Kind.TIME) {
            warnings.add(
                    "Later dates lie beyond all that were learned; check the model with a holdout of the latest dates");
        }
        Optional<String> warning = Optional.of(String.join(". ", warnings)).filter(text -> !text.isEmpty());
        return new ColumnReport(
                column(position),
                "feature",
                describe(feature)
                        + (feature instanceof Feature.Embedded
                                        && profile.summary(position).keys().mayMissKeys()
                                ? ", or more that the sample missed"
                                : ""),
                inputsOf(feature),
                nullShare(position),
                otherShare,
                warning,
                DistributionFitter.of(
                        feature, profile.roles().viewed(position), profile.summary(position), profile.rows()),
                DistributionFitter.ofElements(
                        feature,
                        profile.roles().viewed(position),
                        profile.summary(position),
                        profile.rows(),
                        profile.roles().hasWeight()));
    }

    private boolean hasNearlyOneLength(int position) {
        NumberSummary lengths =
                profile.summary(position).numbers().stream().findFirst().orElseGet(NumberSummary::ofPart);
        long others = lengths.count() == 0 ? 0 : new TameNumbers(lengths, 0, 0).varying();
        return others > 0 && !Rarity.isUsual(others, lengths.count());
    }

    public static int inputsOf(Feature feature) {
        return feature.width()
                + (feature instanceof Feature.Series series ? series.steps().width() : 0);
    }

    /** The number that lies furthest beyond the bounds, if any does. */
    private Optional<Double> wildValue(int position, Feature.Scaling scaling) {
        return profile.summary(position).numbers().stream()
                .filter(numbers -> numbers.count() > 0)
                .flatMap(numbers -> Stream.of(
                        0.0 - numbers.lowest().value(0), numbers.highest().value(0)))
                .filter(value -> !scaling.covers(value))
                .max(Comparator.comparingDouble(value -> Math.abs(value - scaling.mean())));
    }

    private Optional<String> textWarning(int position, Feature feature) {
        SourceProfile.Summary summary = profile.summary(position);
        List<String> words = summary.numerals().wordsAmongNumbers();
        long keys = summary.keys().estimate();
        if (!words.isEmpty() && keys - words.size() >= NUMBERS_MIN) {
            return Optional.of(
                    "It is numbers but for %s, and so is read as text; load it with --null, or select try_cast(%s AS double)"
                            .formatted(
                                    words.stream().map("'%s'"::formatted).collect(Collectors.joining(", ")),
                                    feature.column()));
        }
        if (feature instanceof Feature.Embedded embedded
                && embedded.keyType() != KeyType.WORDS
                && keys >= KEYS_MIN
                && keys > UNIQUE_SHARE_MAX * summary.keys().totalInSource()) {
            return Optional.of(
                    "Nearly every key occurs only once, so the model can only memorise them; leave it out, or make it the id");
        }
        return Optional.empty();
    }

    public static String describe(Feature feature) {
        return switch (feature) {
            case Feature.Numeric numeric ->
                describe("number", numeric.scaling())
                        + numeric.bins()
                                .map(bins -> ", and in %d bins"
                                        .formatted(bins.knots().size()))
                                .orElse("")
                        + flag(numeric.flagsNull());
            case Feature.Moment moment ->
                (moment.cyclesOnly() ? "" : "time line, and ") + "waves of the "
                        + moment.cycles().stream()
                                .map(cycle -> cycle.name().toLowerCase(Locale.ROOT))
                                .collect(Collectors.joining(", "))
                        + flag(moment.flagsNull());
            case Feature.Series series ->
                "series of %d %s: its summaries, and %s"
                        .formatted(
                                series.channels().size(),
                                series.channels().size() == 1 ? "channel" : "channels",
                                describe(series.steps()));
            case Feature.Steps steps ->
                steps.series().kept() == 1
                        ? "its last step"
                        : "its last %d steps".formatted(steps.series().kept());
            case Feature.Embedded embedded
            when embedded.keyType() == KeyType.WORDS ->
                "free text: a learned vector for each of about %d words".formatted(embedded.distinct());
            case Feature.Embedded embedded ->
                "%s, of about %d keys"
                        .formatted(
                                embedded.bag() ? "a learned vector for each term" : "a learned vector",
                                embedded.distinct());
            case Feature.Vector vector ->
                "vector of %d numbers".formatted(vector.elements().size())
                        + flag(!vector.flagged().isEmpty());
            case Feature.Category category ->
                "one of %d categories, with (other)".formatted(category.values().size() + 1)
                        + flag(category.flagsNull());
            case Feature.Bag bag ->
                "bag of %d terms, and (other)".formatted(bag.terms().size());
        };
    }

    public static String describe(PredictionTarget target) {
        return switch (target) {
            case PredictionTarget.Classes classes -> "one of %d classes".formatted(classes.width());
            case PredictionTarget.Quantity quantity ->
                describe("quantity", quantity.scaling().orElse(Feature.Scaling.NONE));
        };
    }

    private static String flag(boolean flagsNull) {
        return flagsNull ? "; NULL is flagged" : "";
    }

    private static String describe(String what, Feature.Scaling scaling) {
        if (scaling.isConstant()) {
            return what + ", held at " + rounded(scaling.mean());
        }
        return scaling.mean() == 0 && scaling.scale() == 1
                ? what + ", as it is"
                : "%s, less %s and divided by %s".formatted(what, rounded(scaling.mean()), rounded(scaling.scale()));
    }

    private static String rounded(double number) {
        BigDecimal digits = new BigDecimal(number, new MathContext(4)).stripTrailingZeros();
        return Math.abs(digits.scale()) > 9 ? digits.toString() : digits.toPlainString();
    }

    private ColumnReport label(int position, PredictionTarget target) {
        double skipped = (double) profile.skippedRows() / (profile.rows() + profile.skippedRows());
        String encoding = describe(target);
        return new ColumnReport(
                column(position),
                "label",
                encoding,
                0,
                skipped,
                Optional.empty(),
                labelWarning(position, target),
                Optional.empty(),
                Optional.empty());
    }

    private Optional<String> labelWarning(int position, PredictionTarget target) {
        if (target instanceof PredictionTarget.Quantity quantity) {
            return hasNoVariance(position)
                    ? Optional.of("It has only one value")
                    : quantity.scaling()
                            .flatMap(scaling -> wildValue(position, scaling))
                            .map(wild -> "Values such as %s lie far from all others, and training skips their rows"
                                    .formatted(rounded(wild)));
        }
        var classes = (PredictionTarget.Classes) target;
        long commonest = Collections.max(
                profile.summary(position).values().counts().orElseThrow().values());
        if (classes.width() == 1) {
            return Optional.of("It has only one class, and classes that appear later are never learned");
        }
        if (classes.width() > 2 && profile.rows() < (long) ROWS_PER_CLASS_MIN * classes.width()) {
            return Optional.of("There are fewer than %d rows for each class".formatted(ROWS_PER_CLASS_MIN));
        }
        if (profile.rows() - commonest < CLASS_SHARE_MIN * profile.rows()) {
            return Optional.of(
                    "One class has over 99% of the rows, so judge by auc rather than accuracy, and consider class_weights");
        }
        return Optional.empty();
    }

    private boolean isConstant(int position, Feature feature) {
        if (feature instanceof Feature.Category) {
            return nullShare(position) == 0
                    && profile.summary(position)
                            .values()
                            .counts()
                            .filter(counts -> counts.size() == 1)
                            .isPresent();
        }
        return !profile.summary(position).numbers().isEmpty()
                && hasNoVariance(position)
                && !Rarity.isLearnable(profile.summary(position).coverage().nulls(), profile.rows());
    }

    private boolean isHeldConstant(int position, Feature feature) {
        return switch (feature) {
            case Feature.Numeric(var _, var scaling, boolean flagsNull, var _) ->
                !flagsNull
                        && (scaling.isConstant()
                                || profile.summary(position).numbers().stream()
                                        .filter(numbers -> numbers.count() > 0)
                                        .map(TameNumbers::ofFeature)
                                        .anyMatch(new ScalingFitter(column(position))::variesOnlyByRounding));
            case Feature.Category category ->
                category.constant() && !category.values().isEmpty();
            case Feature.Moment moment ->
                !moment.flagsNull()
                        && moment.cyclesOnly()
                        && moment.waves().stream().allMatch(Feature.Scaling::isConstant);
            default -> false;
        };
    }

    private boolean hasNoVariance(int position) {
        return profile.summary(position).numbers().stream()
                .allMatch(numbers -> numbers.highest().size() <= 1);
    }

    private Optional<Double> otherShare(int position, Feature feature) {
        Optional<Long> known = Optional.ofNullable(knownCounts.get(position));
        if (feature instanceof Feature.Category) {
            return known.map(count -> (double) (profile.rows()
                            - profile.summary(position).coverage().nulls()
                            - count)
                    / profile.rows());
        }
        long terms = profile.summary(position).values().total();
        return known.map(count -> (double) (terms - count) / Math.max(1, terms));
    }

    private double nullShare(int position) {
        return (double) profile.summary(position).coverage().nulls() / profile.rows();
    }

    private SourceColumn column(int position) {
        return profile.roles().columns().get(position);
    }
}

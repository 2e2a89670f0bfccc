package dev.weft.training.encoding.fit;

import dev.weft.training.encoding.ColumnReport;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.SourceColumn;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Says how each column of a source is encoded, and warns of whatever is likely to give a bad model.
 *
 * @param knownCounts for each column that has a vocabulary, how often its known values occur
 */
record ColumnReporter(SourceProfile profile, Map<Integer, Long> knownCounts) {
    private static final double NULL_SHARE_MAX = 0.5;
    private static final double OTHER_SHARE_MAX = 0.1;
    private static final double CLASS_SHARE_MIN = 0.01;
    private static final int ROWS_PER_CLASS_MIN = 10;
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
        } else if (nullShare(position) > NULL_SHARE_MAX) {
            warnings.add("Most rows are NULL");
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
                describe(feature),
                feature.width(),
                nullShare(position),
                otherShare,
                warning);
    }

    private static String describe(Feature feature) {
        return switch (feature) {
            case Feature.Numeric numeric -> describe("number", numeric.scaling());
            case Feature.Moment moment ->
                (moment.cyclesOnly() ? "" : "time line, and ") + "waves of the "
                        + moment.cycles().stream()
                                .map(cycle -> cycle.name().toLowerCase(Locale.ROOT))
                                .collect(Collectors.joining(", "));
            case Feature.Embedded embedded ->
                "%s, of about %d keys"
                        .formatted(
                                embedded.bag() ? "a learned vector for each term" : "a learned vector",
                                embedded.distinct());
            case Feature.Vector vector -> "vector of %d numbers".formatted(vector.width());
            case Feature.Category category -> "one of %d categories, with (other)".formatted(category.width());
            case Feature.Bag bag ->
                "bag of %d terms, and (other)".formatted(bag.terms().size());
        };
    }

    private static String describe(String what, Feature.Scaling scaling) {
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
        String encoding = switch (target) {
            case PredictionTarget.Classes classes -> "one of %d classes".formatted(classes.width());
            case PredictionTarget.Quantity quantity ->
                describe("quantity", quantity.scaling().orElse(new Feature.Scaling(0, 1, 0)));
        };
        return new ColumnReport(
                column(position), "label", encoding, 0, skipped, Optional.empty(), labelWarning(position, target));
    }

    private Optional<String> labelWarning(int position, PredictionTarget target) {
        if (!(target instanceof PredictionTarget.Classes classes)) {
            return Optional.of("It has only one value").filter(_ -> hasNoVariance(position));
        }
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
        return !profile.summary(position).moments().isEmpty() && hasNoVariance(position);
    }

    private boolean hasNoVariance(int position) {
        return profile.summary(position).moments().stream()
                .allMatch(moments -> moments.count() == 0 || moments.variance(moments.count()) == 0);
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

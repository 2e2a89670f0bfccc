package dev.weft.training.encoding;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.weft.training.encoding.Feature.Scaling;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How a model turns rows into numbers. It is fitted by {@code CREATE MODEL} or {@code REFIT}, and stored as JSON: about 80 bytes
 * for each input, so it belongs in a file rather than in the catalog.
 *
 * @param rows how many rows it was fitted to
 * @param skippedRows how many more were left out for their NULL label
 * @param storedRows how many the source's tables held then, from which its later size can be guessed
 * @param exampleBytes about how large a spooled example was then, or 0 if that was not recorded
 * @param reports what the fitting found in each column; none for a model that is older than these
 * @param sampleWeight the column that says how much each row counts in the loss
 * @param exactHashes false if its holdout was split by rounded decimals and timestamps, and with all copies of a row on one side.
 *     Such a model is not trained where that would move a row
 * @param crosses the sparse inputs that follow those of the embedded features
 * @param weightExponent sample weights are divided by two to this power, so that a float holds them and their sums
 */
public record Encoding(
        List<Feature> features,
        Optional<PredictionTarget> target,
        Optional<Id> id,
        long rows,
        long skippedRows,
        long storedRows,
        Optional<Holdout> holdout,
        int exampleBytes,
        List<ColumnReport> reports,
        Optional<String> sampleWeight,
        boolean exactHashes,
        List<Cross> crosses,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int weightExponent) {
    /** The category that stands for rare and unseen values in {@link #inputs}. */
    public static final String OTHER = "(other)";

    /** Stands in {@link #inputs} for the rows in which a column is NULL. */
    public static final String NULL = "(null)";

    /** Stands in {@link #inputs} for the rows in which a bag has no term that counts. */
    public static final String NO_TERMS = "(no terms)";

    /** Stands in {@link #inputs} for the rows in which an embedded column is NULL or empty. */
    public static final String NO_KEY = "(no key)";

    /** Stands in {@link #inputs} for the rows in which a column of free text has no word. */
    public static final String NO_WORDS = "(no words)";

    private static final int TERMS_GUESS = 32;

    /**
     * The column by which batches are audited, and its SQL type.
     *
     * @param sample is present if the id decides where in the order a row is, so that rows can be drawn before the source's joins
     */
    public record Id(
            String column,
            String type,
            @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<IdSample> sample) {
        public Id(String column, String type) {
            this(column, type, Optional.empty());
        }
    }

    /**
     * The sample of ids that an encoding was fitted to.
     *
     * @param oneIn how many of the source's rows there were for each of its own
     * @param rowsOfClasses in the source, as far as it shows them
     * @param leftOutShare the rows that a holdout's condition kept from the fit, for each fitted one
     * @param meanWeight is present if there is a column of weights, and is in its own units
     */
    public record IdSample(
            long oneIn,
            SortedMap<String, Long> rowsOfClasses,
            double leftOutShare,
            @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Double> meanWeight) {}

    /**
     * A row of {@code m.inputs}. A value x is fed as {@code (x - mean) / scale}.
     *
     * @param position from 0, like a weight's row offset
     * @param category the value, term, element (from 1), knot or cycle that this input stands for
     */
    public record Input(int position, String column, Optional<String> category, double mean, double scale) {}

    public Encoding {
        reports = Objects.requireNonNullElse(reports, List.of());
        crosses = Objects.requireNonNullElse(crosses, List.of());
    }

    public Encoding holdingOut(Optional<Holdout> split) {
        return new Encoding(
                features,
                target,
                id,
                rows,
                skippedRows,
                storedRows,
                split,
                exampleBytes,
                reports,
                sampleWeight,
                exactHashes,
                crosses,
                weightExponent);
    }

    public boolean isDrawnById() {
        return id.flatMap(Id::sample).isPresent();
    }

    /** The mean weight at the fit, as {@link SampleWeights} reads it. It is present if the rows have weights and are drawn by their ids. */
    public Optional<Double> meanWeightOfDrawnIds() {
        return id.flatMap(Id::sample).flatMap(IdSample::meanWeight).map(mean -> Math.scalb(mean, -weightExponent));
    }

    /** This encoding of a sample, for its whole source. */
    public Encoding drawnById(IdSample sample) {
        Id own = id.orElseThrow();
        String words = "draws the rows; %s figures are estimated from a sample of the ids"
                .formatted(sample.oneIn > 1 ? "all" : "a job's");
        return new Encoding(
                features,
                target,
                Optional.of(new Id(own.column, own.type, Optional.of(sample))),
                rows * sample.oneIn,
                skippedRows * sample.oneIn,
                storedRows,
                holdout,
                exampleBytes,
                reports.stream()
                        .map(report -> report.role().equals("id") ? report.encodedAs(words, 0) : report)
                        .toList(),
                sampleWeight,
                exactHashes,
                crosses,
                weightExponent);
    }

    /** This encoding, with held-out rows that are ranked by their ids even if it was fitted to all rows. It must have an id. */
    public Encoding rankedById() {
        SortedMap<String, Long> sizes = new TreeMap<>();
        if (target.orElse(null) instanceof PredictionTarget.Classes classes) {
            for (int at = 0; at < classes.width(); at++) {
                sizes.put(
                        classes.values().get(at),
                        classes.fitted().isEmpty()
                                ? rows / classes.width()
                                : classes.fitted().get(at).rows());
            }
        }
        return isDrawnById() ? this : drawnById(new IdSample(1, sizes, 0, Optional.empty()));
    }

    /** This encoding with the order and the counts that rest on all rows, whatever their ids. */
    public Encoding drawnByContent() {
        return new Encoding(
                features,
                target,
                id.map(own -> new Id(own.column, own.type)),
                rows,
                skippedRows,
                storedRows,
                holdout,
                exampleBytes,
                reports,
                sampleWeight,
                exactHashes,
                crosses,
                weightExponent);
    }

    public Encoding withReports(List<ColumnReport> others) {
        return new Encoding(
                features,
                target,
                id,
                rows,
                skippedRows,
                storedRows,
                holdout,
                exampleBytes,
                others,
                sampleWeight,
                exactHashes,
                crosses,
                weightExponent);
    }

    /** This encoding with other features, and with its holdout split as theirs was. */
    public Encoding feeding(List<Feature> others, boolean byExactHashes) {
        return new Encoding(
                others,
                target,
                id,
                rows,
                skippedRows,
                storedRows,
                holdout,
                exampleBytes,
                reports,
                sampleWeight,
                byExactHashes,
                crosses,
                weightExponent);
    }

    public Encoding predicting(Optional<PredictionTarget> other) {
        return new Encoding(
                features,
                other,
                id,
                rows,
                skippedRows,
                storedRows,
                holdout,
                exampleBytes,
                reports,
                sampleWeight,
                exactHashes,
                crosses,
                weightExponent);
    }

    /** About how many of the fitted rows are trained on. */
    public long trainingRows() {
        return Math.round(rows * (1 - holdout.map(Holdout::share).orElse(0.0)));
    }

    /** The usual size of a spooled example, which decides into how many segments the rows are shuffled. */
    public int typicalExampleBytes() {
        return exampleBytes > 0
                ? exampleBytes
                : Float.BYTES
                        + features.stream()
                                .mapToInt(feature -> feature.spooledBytes(TERMS_GUESS))
                                .sum();
    }

    /** The embedded features, in the order of the sparse inputs. */
    public List<Feature.Embedded> embedded() {
        return features.stream()
                .flatMap(feature -> feature instanceof Feature.Embedded embedded ? Stream.of(embedded) : Stream.empty())
                .sorted(Comparator.comparingInt(Feature.Embedded::input))
                .toList();
    }

    /** The series, in the order of their steps' inputs. */
    public List<Feature.Series> series() {
        return features.stream()
                .flatMap(feature -> feature instanceof Feature.Series series ? Stream.of(series) : Stream.empty())
                .sorted(Comparator.comparingInt(Feature.Series::input))
                .toList();
    }

    /** The columns that are read as bags of words. */
    public List<String> texts() {
        return embedded().stream()
                .filter(feature -> feature.keyType() == KeyType.WORDS)
                .map(Feature::column)
                .toList();
    }

    /** What makes the dense inputs, in their order: the features, and then the steps of each series. */
    public List<Feature> fed() {
        return Stream.concat(features.stream(), series().stream().map(Feature.Series::steps))
                .toList();
    }

    /** What each sparse input is called. */
    public List<String> keyNames() {
        return Stream.concat(
                        embedded().stream().map(Feature::column),
                        crosses.stream().map(Cross::name))
                .toList();
    }

    public List<Feature> featuresOf(Cross cross) {
        return cross.columns().stream()
                .flatMap(column ->
                        features.stream().filter(feature -> feature.column().equals(column)))
                .toList();
    }

    /** About how many of an example's inputs are not zero. The terms of all bags follow from the bytes that they take. */
    public int typicalNonZeros() {
        int bytesWithoutTerms = Float.BYTES
                + features.stream().mapToInt(feature -> feature.spooledBytes(0)).sum();
        int others = features.stream()
                .mapToInt(feature -> switch (feature) {
                    case Feature.Numeric numeric when numeric.bins().isPresent() -> 3;
                    case Feature.Category _ -> 1;
                    case Feature.Bag _ -> 0;
                    default -> feature.width();
                })
                .sum();
        int terms = Math.max(0, typicalExampleBytes() - bytesWithoutTerms) / Feature.SPOOLED_TERM_BYTES;
        return Math.min(widthWithoutSteps(), Math.max(1, others + terms));
    }

    /** What a row's vectors take, which is most of any large row. */
    public long vectorBytes() {
        return Float.BYTES
                * features.stream()
                        .mapToLong(feature -> feature instanceof Feature.Vector vector
                                ? vector.elements().size()
                                : feature instanceof Feature.Series series
                                        ? 2 * series.steps().width()
                                        : 0)
                        .sum();
    }

    public int featureWidth() {
        return fed().stream().mapToInt(Feature::width).sum();
    }

    public int widthWithoutSteps() {
        return features.stream().mapToInt(Feature::width).sum();
    }

    /** The number of classes, 1 for a regression, or 0 without a label. */
    public int labelWidth() {
        return target.map(PredictionTarget::width).orElse(0);
    }

    /** The form in which an encoding leaves the database. The count of the stored rows includes those that a view hides. */
    public Encoding withoutStoredRows() {
        return new Encoding(
                features,
                target,
                id,
                rows,
                skippedRows,
                0,
                holdout,
                exampleBytes,
                reports,
                sampleWeight,
                exactHashes,
                crosses,
                weightExponent);
    }

    /** The names of the columns that training reads: the features, the label, the sample weight and the id. */
    public List<String> columns() {
        List<String> names =
                new ArrayList<>(features.stream().map(Feature::column).toList());
        target.ifPresent(label -> names.add(label.column()));
        sampleWeight.ifPresent(names::add);
        id.map(Id::column).filter(name -> !names.contains(name)).ifPresent(names::add);
        return names;
    }

    /**
     * Takes over another encoding's features, so that weights which were learned under it can be used. It must be an
     * encoding of the same columns.
     *
     * @param anyOrder whether its features may come in another order, as they do after a refit
     */
    public Encoding withFeaturesOf(Encoding other, boolean anyOrder) {
        if (!outline(anyOrder).equals(other.outline(anyOrder))) {
            throw new EncodingException("These weights were trained on %s, but the model has %s%s"
                    .formatted(other.outline(false), outline(false), adviceToReadAs(other)));
        }
        // The weights predict the label in the units that they were trained in.
        Optional<PredictionTarget> scaled = target.map(ours -> ours instanceof PredictionTarget.Quantity
                        && other.target.orElse(null) instanceof PredictionTarget.Quantity theirs
                ? new PredictionTarget.Quantity(ours.column(), ours.type(), theirs.scaling())
                : ours);
        return new Encoding(
                other.features,
                scaled,
                id,
                rows,
                skippedRows,
                storedRows,
                holdout,
                exampleBytes,
                other.reports,
                sampleWeight,
                exactHashes,
                crosses,
                weightExponent);
    }

    /** A new model tells keys, free text and series by their values, so even the original's statement may read them otherwise. */
    private String adviceToReadAs(Encoding other) {
        String options = other.optionsForColumns().entrySet().stream()
                .map(option -> "%s = ARRAY['%s']".formatted(option.getKey(), String.join("', '", option.getValue())))
                .collect(Collectors.joining(", "));
        return options.isEmpty() || optionsForColumns().equals(other.optionsForColumns())
                ? ""
                : "; create the model with " + options;
    }

    /** The options that say how its columns are read, as far as it has such columns. */
    public Map<String, List<String>> optionsForColumns() {
        return Maps.filterValues(
                ImmutableMap.of(
                        "embed", embedded().stream().map(Feature::column).toList(),
                        "text", texts(),
                        "series", series().stream().map(Feature::column).toList()),
                names -> !names.isEmpty());
    }

    private List<String> outline(boolean anyOrder) {
        List<String> outline = new ArrayList<>();
        features.forEach(feature -> outline.add(
                feature.column() + " " + feature.getClass().getSimpleName().toLowerCase(Locale.ROOT)));
        if (anyOrder) {
            Collections.sort(outline);
        }
        embedded()
                .forEach(feature -> outline.add(
                        "keys " + feature.column() + " " + feature.keyType().describe(feature.bag())));
        series().forEach(series -> outline.add("steps %s of %s"
                .formatted(
                        series.column(),
                        series.channels().stream()
                                .map(channel -> channel.elapsed() ? "time " + channel.name() : channel.name())
                                .toList())));
        crosses.forEach(cross -> outline.add("cross " + cross.name()));
        if (target.orElse(null) instanceof PredictionTarget.Classes classes) {
            outline.add("classes " + classes.values());
        }
        return outline;
    }

    public List<Input> inputs() {
        List<Input> inputs = new ArrayList<>();
        for (Feature feature : fed()) {
            switch (feature) {
                case Feature.Numeric(var column, var scaling, boolean flagsNull, var bins) -> {
                    addScaled(inputs, column, Optional.empty(), scaling);
                    addPlain(inputs, column, flagsNull ? List.of(NULL) : List.of());
                    bins.ifPresent(some -> addBins(inputs, column, some));
                }
                case Feature.Moment moment -> {
                    if (!moment.cyclesOnly()) {
                        addScaled(inputs, moment.column(), Optional.empty(), moment.scaling());
                    }
                    for (CalendarCycle cycle : moment.cycles()) {
                        String name = cycle.name().toLowerCase(Locale.ROOT);
                        addPlain(inputs, moment.column(), List.of("sin(" + name + ")", "cos(" + name + ")"));
                    }
                    addPlain(inputs, moment.column(), moment.flagsNull() ? List.of(NULL) : List.of());
                }
                case Feature.Vector vector -> addVector(inputs, vector, element -> Integer.toString(element + 1));
                case Feature.Series series ->
                    addVector(inputs, series.summaries(), SeriesCells.namesOfSummaries(series.channels())::get);
                case Feature.Steps steps -> addSteps(inputs, steps);
                case Feature.Category category -> {
                    addPlain(inputs, category.column(), category.values());
                    addPlain(inputs, category.column(), category.flagsNull() ? List.of(OTHER, NULL) : List.of(OTHER));
                }
                case Feature.Embedded embedded ->
                    addPlain(
                            inputs,
                            embedded.column(),
                            List.of(embedded.keyType() == KeyType.WORDS ? NO_WORDS : NO_KEY));
                case Feature.Bag bag -> {
                    for (int term = 0; term <= bag.terms().size(); term++) {
                        addScaled(
                                inputs,
                                bag.column(),
                                Optional.of(
                                        term < bag.terms().size() ? bag.terms().get(term) : OTHER),
                                bag.weights().isEmpty()
                                        ? Scaling.NONE
                                        : bag.weights().get(term));
                    }
                    addPlain(inputs, bag.column(), bag.flagsEmpty() ? List.of(NO_TERMS) : List.of());
                }
            }
        }
        return inputs;
    }

    private static void addVector(List<Input> inputs, Feature.Vector vector, IntFunction<String> names) {
        for (int element = 0; element < vector.elements().size(); element++) {
            addScaled(
                    inputs,
                    vector.column(),
                    Optional.of(names.apply(element)),
                    vector.elements().get(element));
        }
        addPlain(
                inputs,
                vector.column(),
                vector.flagged().stream()
                        .map(element -> names.apply(element) + " " + NULL)
                        .toList());
    }

    /** Steps are counted back from the last, which is step -1. */
    private static void addSteps(List<Input> inputs, Feature.Steps steps) {
        Feature.Series series = steps.series();
        for (int back = steps.places(); back > 0; back--) {
            String step = "step -" + back;
            addVector(
                    inputs,
                    series.step(),
                    channel -> series.channels().get(channel).named(step));
            addPlain(inputs, steps.column(), List.of(step + " (present)"));
        }
    }

    private static void addScaled(List<Input> inputs, String column, Optional<String> category, Scaling scaling) {
        inputs.add(new Input(inputs.size(), column, category, scaling.mean(), scaling.scale()));
    }

    private static void addBins(List<Input> inputs, String column, Bins bins) {
        for (double knot : bins.knots()) {
            inputs.add(new Input(inputs.size(), column, Optional.of("near " + knot), 0, 1 / bins.height()));
        }
    }

    private static void addPlain(List<Input> inputs, String column, List<String> categories) {
        categories.forEach(category -> inputs.add(new Input(inputs.size(), column, Optional.of(category), 0, 1)));
    }
}

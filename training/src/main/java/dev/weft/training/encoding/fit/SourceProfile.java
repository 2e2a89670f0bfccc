package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Distribution;
import dev.weft.training.encoding.EncodingMemory;
import dev.weft.training.encoding.KeyEncoder;
import dev.weft.training.encoding.KeyType;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SampleWeights;
import dev.weft.training.encoding.SeriesCells;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.exact.ExactSum;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What has been seen of a source's columns. Profiles of any parts of the source merge into the same whole. */
public final class SourceProfile {
    public static final int CLASSES_MAX = 1 << 16;
    public static final int CLASS_CHARACTERS_MAX = 4_000_000;
    private static final int WEIGHED_CLASSES_MAX = 1024;
    private static final int TALLIED_VALUES_MAX = 8192;

    /** The columns of text share this equally. Each thread of a survey keeps a profile, outside the engine's accounts. */
    private static final int TALLIED_CHARACTERS_MAX = 8_000_000;

    static final int VECTOR_LENGTH_MAX = 1 << 16;

    private static final int ELEMENTS_OF_A_SLICE = 4096;

    /** The summaries of some neighbouring elements of a column's vectors. */
    record Slice(int column, int length, int first, List<NumberSummary> elements) {}

    /**
     * @param numbers one for a number, one for each element of a vector, or none before the first value
     * @param bags is present for a bag, and for an array that is embedded
     * @param byHash the counts of a {@link Distribution} of categories, keys or terms
     * @param steps is present for a series, whose numbers are those of its summaries
     */
    record Summary(
            List<NumberSummary> numbers,
            NumberHistogram histogram,
            ValueCounts values,
            DistinctCount keys,
            ColumnCoverage coverage,
            Numerals numerals,
            Optional<BagSummary> bags,
            long[] byHash,
            Phrases phrases,
            Optional<StepSummary> steps) {}

    @JsonProperty
    private final ColumnRoles roles;

    @JsonProperty
    private final List<Summary> summaries;

    @JsonProperty
    private final List<DistinctCount> crosses;

    @JsonProperty
    private long rows;

    @JsonProperty
    private long skippedRows;

    @JsonProperty
    private long weightlessRows;

    @JsonProperty
    private double largestWeight;

    /** It stays 0 without a column of weights. */
    @JsonProperty
    private ExactSum totalWeight = new ExactSum();

    /** The sum of each class's sample weights. It stops growing once there are too many, and is then of no use. */
    @JsonProperty
    private Map<String, ExactSum> classWeights = new HashMap<>();

    @JsonCreator
    private SourceProfile(
            @JsonProperty("roles") ColumnRoles roles,
            @JsonProperty("summaries") List<Summary> summaries,
            @JsonProperty("crosses") List<DistinctCount> crosses) {
        this.roles = roles;
        this.summaries = summaries;
        this.crosses = crosses;
    }

    public static SourceProfile empty(ColumnRoles roles) {
        List<Summary> summaries = new ArrayList<>();
        long texts = roles.columns().stream()
                .filter(column -> column.kind() == SourceColumn.Kind.CATEGORY || column.kind() == SourceColumn.Kind.BAG)
                .count();
        long charactersEach = TALLIED_CHARACTERS_MAX / Math.max(1, texts);
        int knotsMax = roles.knotsMax();
        for (int column = 0; column < roles.columns().size(); column++) {
            ValueCounts values = column == roles.label()
                    ? new ValueCounts(CLASSES_MAX, CLASS_CHARACTERS_MAX)
                    : new ValueCounts(TALLIED_VALUES_MAX, charactersEach);
            SourceColumn source = roles.viewed(column);
            boolean isBag = source.kind() == SourceColumn.Kind.BAG
                    || (KeyType.isBag(source) && roles.embedded().contains(column));
            summaries.add(new Summary(
                    new ArrayList<>(),
                    roles.isQuantity(column) ? BinFitter.histogramFor(knotsMax) : new NumberHistogram(0),
                    values,
                    new DistinctCount(),
                    new ColumnCoverage(),
                    new Numerals(),
                    isBag ? Optional.of(new BagSummary()) : Optional.empty(),
                    new long[roles.isQuantity(column) ? 0 : Distribution.HASH_BUCKETS],
                    new Phrases(),
                    roles.series().contains(column)
                            ? Optional.of(
                                    StepSummary.empty(roles.channelsOf(column).size()))
                            : Optional.empty()));
        }
        return new SourceProfile(
                roles,
                summaries,
                roles.crossed().stream().map(_ -> new DistinctCount()).toList());
    }

    void add(RowPage page, IntPredicate counts) {
        int[] all = IntStream.range(0, page.size()).filter(counts).toArray();
        int[] counted =
                Arrays.stream(all).filter(row -> !roles.isWeightless(page, row)).toArray();
        weightlessRows += all.length - counted.length;
        int[] labelled =
                Arrays.stream(counted).filter(row -> isLabelled(page, row)).toArray();
        skippedRows += counted.length - labelled.length;
        RowPage viewed = roles.view(page);
        List<Cells> takenApart = Stream.concat(roles.texts().stream(), roles.series().stream())
                .map(viewed::column)
                .toList();
        try (var _ = EncodingMemory.reserve(EncodingMemory.ofLongest(takenApart, page.size()))) {
            add(viewed, labelled, weightsOf(page, labelled));
        }
        if (roles.hasLabel() && !roles.regression()) {
            // A class that weighs nothing still has its place, since clients take probabilities by their positions.
            Cells labels = page.column(roles.label());
            for (int row : all) {
                if (isLabel(labels, row)) {
                    summaries.get(roles.label()).values().add(labels.text(row), roles.isWeightless(page, row) ? 0 : 1);
                }
            }
        }
    }

    /** Reading a weight checks it, so a bad one is found now and not in the night. */
    private double[] weightsOf(RowPage page, int[] labelled) {
        double[] weights = new double[page.size()];
        Arrays.fill(weights, 1);
        if (roles.hasWeight()) {
            for (int row : labelled) {
                weights[row] =
                        SampleWeights.of(roles.columns().get(roles.weight()).name(), page.column(roles.weight()), row);
                largestWeight = Math.max(largestWeight, weights[row]);
                totalWeight.add(weights[row]);
                if (roles.hasLabel() && !roles.regression()) {
                    weightOfClass(page.column(roles.label()).text(row)).add(weights[row]);
                }
            }
        }
        return weights;
    }

    private ExactSum weightOfClass(String name) {
        return classWeights.size() > WEIGHED_CLASSES_MAX
                ? new ExactSum()
                : classWeights.computeIfAbsent(name, _ -> new ExactSum());
    }

    PredictionTarget.ClassSize sizeOfClass(String name, long rowsOfClass) {
        ExactSum sum = classWeights.size() > WEIGHED_CLASSES_MAX ? null : classWeights.get(name);
        return new PredictionTarget.ClassSize(
                rowsOfClass,
                sum == null ? 1 : Math.scalb(sum.dividedBy(rowsOfClass), -SampleWeights.exponentFor(largestWeight)));
    }

    private void add(RowPage page, int[] labelled, double[] weights) {
        rows += labelled.length;
        for (int column = 0; column < summaries.size(); column++) {
            summaries
                    .get(column)
                    .coverage()
                    .add(roles.columns().get(column).kind(), page.column(column), labelled, weights);
        }
        if (roles.hasLabel() && roles.regression()) {
            addFeature(roles.label(), page, labelled, weights);
        }
        if (roles.hasId()) {
            long[] ids = new long[page.size()];
            page.column(roles.id()).hashes(ids);
            Arrays.stream(labelled)
                    .filter(row -> !page.column(roles.id()).isNull(row))
                    .forEach(row -> summaries.get(roles.id()).keys().add(KeyEncoder.keyOf(ids[row])));
        }
        for (int column : roles.features()) {
            if (roles.embedded().contains(column) || roles.columns().get(column).kind() == SourceColumn.Kind.CATEGORY) {
                addKeys(column, page, labelled, weights);
            }
            if (summaries.get(column).bags().isPresent()) {
                Distribution.countBags(
                        page.column(column), labelled, summaries.get(column).byHash());
            }
            if (!roles.embedded().contains(column)) {
                addFeature(column, page, labelled, weights);
            }
        }
        for (int cross = 0; cross < crosses.size(); cross++) {
            List<Cells> parts =
                    roles.crossed().get(cross).stream().map(page::column).toList();
            long[] hashes = RowHashes.ofEach(new RowPage(page.size(), parts));
            for (int row : labelled) {
                crosses.get(cross).add(hashes[row]);
            }
        }
    }

    public void add(SourceProfile other) {
        rows += other.rows;
        skippedRows += other.skippedRows;
        weightlessRows += other.weightlessRows;
        largestWeight = Math.max(largestWeight, other.largestWeight);
        totalWeight.add(other.totalWeight);
        other.classWeights.forEach((name, sum) -> weightOfClass(name).add(sum));
        for (int cross = 0; cross < crosses.size(); cross++) {
            crosses.get(cross).add(other.crosses.get(cross));
        }
        for (int column = 0; column < summaries.size(); column++) {
            Summary theirs = other.summaries.get(column);
            summaries.get(column).histogram().add(theirs.histogram());
            summaries.get(column).values().add(theirs.values());
            summaries.get(column).keys().add(theirs.keys());
            summaries.get(column).coverage().add(theirs.coverage());
            summaries.get(column).numerals().add(theirs.numerals());
            summaries.get(column).phrases().add(theirs.phrases());
            summaries
                    .get(column)
                    .steps()
                    .ifPresent(steps -> steps.add(theirs.steps().orElseThrow()));
            long[] byHash = summaries.get(column).byHash();
            Arrays.setAll(byHash, bucket -> byHash[bucket] + theirs.byHash()[bucket]);
            if (theirs.bags().isPresent()) {
                Summary both = summaries.get(column);
                both.bags().orElseThrow().add(theirs.bags().get(), both.values());
            }
            if (!theirs.numbers().isEmpty()) {
                List<NumberSummary> ours =
                        numbersOfLength(column, theirs.numbers().size());
                for (int element = 0; element < ours.size(); element++) {
                    ours.get(element).add(theirs.numbers().get(element));
                }
            }
        }
    }

    ProfileSize size() {
        Map<Integer, Integer> lengths = new HashMap<>();
        vectorColumns()
                .forEach(column ->
                        lengths.put(column, summaries.get(column).numbers().size()));
        long terms = summaries.stream()
                .flatMap(summary -> summary.bags().stream())
                .mapToLong(bags -> bags.byTerm().size())
                .sum();
        long ofSteps = summaries.stream()
                .flatMap(summary -> summary.steps().stream())
                .mapToLong(StepSummary::size)
                .sum();
        return new ProfileSize(lengths, terms + ofSteps, false, roles.hasWeight());
    }

    /** The lengths of a page's vectors, by their columns, without those that are refused. */
    Map<Integer, Integer> lengthsIn(RowPage given) {
        RowPage page = roles.view(given);
        Map<Integer, Integer> lengths = new HashMap<>();
        vectorColumns()
                .forEach(column -> IntStream.range(0, page.size())
                        .filter(row -> !page.column(column).isNull(row))
                        .map(page.column(column)::length)
                        .filter(length -> length > 0 && length <= VECTOR_LENGTH_MAX)
                        .findFirst()
                        .ifPresent(length -> lengths.put(column, length)));
        return lengths;
    }

    /** Takes the summaries of the vectors' elements out of this profile. */
    List<Slice> removeElements() {
        List<Slice> slices = new ArrayList<>();
        vectorColumns().forEach(column -> {
            List<NumberSummary> all = summaries.get(column).numbers();
            for (int first = 0; first < all.size(); first += ELEMENTS_OF_A_SLICE) {
                slices.add(new Slice(
                        column,
                        all.size(),
                        first,
                        List.copyOf(all.subList(first, Math.min(all.size(), first + ELEMENTS_OF_A_SLICE)))));
            }
            all.clear();
        });
        return slices;
    }

    void add(Slice slice) {
        List<NumberSummary> ours = numbersOfLength(slice.column(), slice.length());
        for (int element = 0; element < slice.elements().size() && !ours.isEmpty(); element++) {
            ours.get(slice.first() + element).add(slice.elements().get(element));
        }
    }

    private IntStream vectorColumns() {
        return Arrays.stream(roles.features())
                .filter(column -> roles.viewed(column).kind() == SourceColumn.Kind.VECTOR
                        && !roles.embedded().contains(column));
    }

    ColumnRoles roles() {
        return roles;
    }

    Summary summary(int column) {
        return summaries.get(column);
    }

    void standFor(long oneIn) {
        summaries.forEach(summary -> summary.keys().standFor(oneIn));
        crosses.forEach(combinations -> combinations.standFor(oneIn));
    }

    long combinationsOf(int cross) {
        return crosses.get(cross).estimate();
    }

    long rows() {
        return rows;
    }

    double largestWeight() {
        return largestWeight;
    }

    ExactSum totalWeight() {
        return totalWeight;
    }

    long weightlessRows() {
        return weightlessRows;
    }

    long skippedRows() {
        return skippedRows;
    }

    boolean isLabelled(RowPage page, int row) {
        return !roles.hasLabel() || isLabel(page.column(roles.label()), row);
    }

    private boolean isLabel(Cells labels, int row) {
        if (labels.isNull(row) || roles.columns().get(roles.label()).kind() != SourceColumn.Kind.NUMBER) {
            return !labels.isNull(row);
        }
        return roles.regression() ? Float.isFinite((float) labels.number(row)) : Double.isFinite(labels.number(row));
    }

    private void addKeys(int column, RowPage page, int[] labelled, double[] weights) {
        Cells cells = page.column(column);
        DistinctCount keys = summaries.get(column).keys();
        boolean bag = KeyType.isBag(roles.viewed(column));
        boolean mayBeText = roles.mayBeText(column);
        long[] hashes = new long[page.size()];
        if (!bag) {
            cells.hashes(hashes);
            Distribution.countKeys(
                    cells, hashes, labelled, summaries.get(column).byHash());
        }
        for (int row : labelled) {
            if (cells.isNull(row)) {
                continue;
            }
            if (bag) {
                cells.termIds(row, (id, _) -> keys.add(KeyEncoder.keyOf(id)));
                summaries.get(column).bags().orElseThrow().addKeys(cells, row, weights[row]);
            } else {
                keys.add(KeyEncoder.keyOf(hashes[row]));
                if (mayBeText) {
                    summaries.get(column).phrases().add(hashes[row], cells, row);
                }
            }
        }
    }

    private void addFeature(int column, RowPage page, int[] labelled, double[] weights) {
        Cells cells = page.column(column);
        if (Arrays.stream(labelled).allMatch(cells::isNull)) {
            return;
        }
        ValueCounts values = summaries.get(column).values();
        switch (roles.viewed(column).kind()) {
            case NUMBER, DATE, TIMESTAMP, TIME -> {
                double[] numbers = new double[page.size()];
                cells.numbers(numbers);
                NumberSummary summary = numbersOfLength(column, 1).getFirst();
                NumberHistogram histogram = summaries.get(column).histogram();
                for (int row : labelled) {
                    summary.add(numbers[row], weights[row]);
                    histogram.add(numbers[row], 1);
                }
            }
            case CATEGORY -> {
                Numerals numerals = summaries.get(column).numerals();
                if (!values.overflowed() || !numerals.hasManyWords()) {
                    cells.countTexts(labelled, (text, count) -> {
                        values.add(text, count);
                        numerals.add(text, count);
                    });
                }
            }
            case BAG ->
                Arrays.stream(labelled)
                        .filter(row -> !cells.isNull(row))
                        .forEach(row ->
                                summaries.get(column).bags().orElseThrow().addTerms(cells, row, weights[row], values));
            case VECTOR -> addVectors(column, cells, labelled, weights);
            case SERIES, UNSUPPORTED -> throw new IllegalStateException("No feature can be of this kind");
        }
    }

    private void addVectors(int column, Cells cells, int[] labelled, double[] weights) {
        double[] vector = new double[0];
        for (int row : labelled) {
            if (!cells.isNull(row)) {
                summaries.get(column).coverage().addVector(cells.length(row));
                if (cells instanceof SeriesCells series) {
                    summaries
                            .get(column)
                            .steps()
                            .orElseThrow()
                            .add(series.readings(row), roles.maxSteps(), weights[row]);
                }
                List<NumberSummary> elements = numbersOfLength(column, cells.length(row));
                vector = vector.length == elements.size() ? vector : new double[elements.size()];
                cells.vector(row, vector);
                for (int element = 0; element < vector.length; element++) {
                    elements.get(element).add(vector[element], weights[row]);
                }
            }
        }
    }

    /** Gives none for a length that the column cannot have as a vector. It is then a series, or is refused. */
    private List<NumberSummary> numbersOfLength(int column, int length) {
        List<NumberSummary> numbers = summaries.get(column).numbers();
        if (numbers.size() == length && length > 0) {
            return numbers;
        }
        if (!numbers.isEmpty() || length > VECTOR_LENGTH_MAX) {
            return List.of();
        }
        for (int element = 0; element < length; element++) {
            numbers.add(length == 1 ? NumberSummary.ofColumn() : NumberSummary.ofPart());
        }
        return numbers;
    }
}

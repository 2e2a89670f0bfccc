package dev.weft.training.encoding;

import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;
import dev.weft.tensor.sparse.SparseRows;
import dev.weft.training.encoding.Feature.Scaling;
import dev.weft.training.encoding.SourceColumn.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;

/** Applies an encoding's features to rows, whose columns it finds by name. It is thread-safe. */
public final class FeatureEncoder {
    /** Writes one feature into its place in a row of zeros. */
    public interface Writer {
        void write(Cells cells, int row, float[] into, int offset);
    }

    /** Finds which of a category's inputs is 1. */
    public interface CategoryLookup {
        int position(Cells cells, int row);
    }

    private record Binding(int column, Span inputs, ColumnEncoder encoder) {}

    private final List<Binding> bindings = new ArrayList<>();
    private final List<Integer> columnsOfAnySize = new ArrayList<>();
    private final List<Feature.Embedded> embedded;
    private final List<CrossEncoder> crosses;
    private final List<SourceColumn> columns;

    public FeatureEncoder(Encoding encoding, List<SourceColumn> columns) {
        check(encoding, columns);
        int offset = 0;
        ToIntFunction<String> positions = SourceColumn.positionsIn(columns);
        for (Feature feature : encoding.fed()) {
            bindings.add(new Binding(
                    positions.applyAsInt(feature.column()),
                    Span.of(feature.width()).shift(offset),
                    ColumnEncoder.of(feature)));
            offset += feature.width();
            if (feature instanceof Feature.Category
                    || feature instanceof Feature.Bag
                    || feature instanceof Feature.Series) {
                columnsOfAnySize.add(bindings.getLast().column());
            }
        }
        embedded = encoding.embedded();
        crosses = encoding.crosses().stream()
                .map(cross -> new CrossEncoder(encoding, cross, columns))
                .toList();
        this.columns = columns;
    }

    /** Throws unless every feature has a column whose values mean what they meant when it was fitted. */
    public static void check(Encoding encoding, List<SourceColumn> columns) {
        ToIntFunction<String> positions = SourceColumn.positionsIn(columns);
        for (Feature feature : encoding.features()) {
            checkKind(feature, columns.get(positions.applyAsInt(feature.column())));
        }
        FittedTypes.check(encoding, columns);
    }

    /** Encodes some rows, a column at a time, into the first rows of a matrix of zeros. That has the inputs from some one on. */
    public void encode(RowPage rowPage, int[] rows, int firstInput, Matrix into) {
        Span wanted = Span.of(into.cols()).shift(firstInput);
        for (Binding binding : bindings) {
            if (binding.inputs().overlaps(wanted)) {
                binding.encoder()
                        .write(
                                rowPage.column(binding.column()),
                                rows,
                                into,
                                binding.inputs().from() - firstInput);
            }
        }
    }

    /** Some rows of a sparse input, followed by empty ones up to a count. */
    public SparseRows encodeKeys(int input, RowPage rowPage, int[] rows, int rowCount) {
        if (input >= embedded.size()) {
            return crosses.get(input - embedded.size()).encode(rowPage, rows, rowCount);
        }
        Feature.Embedded feature = embedded.get(input);
        return new KeyEncoder(feature)
                .encode(rowPage.column(SourceColumn.positionOf(feature.column(), columns)), rows, rowCount);
    }

    /** Does as {@link KeyEncoder#rowsToEncodeAtOnce} does, for all the embedded bags. */
    public int rowsToEncodeAtOnce(RowPage rowPage, int[] rows) {
        return KeyEncoder.rowsToEncodeAtOnce(embeddedBags(rowPage), rows);
    }

    /** The {@link EncodingMemory} that it takes to encode some rows. Their keys are held together, and all else a value at a time. */
    public long heapBytes(RowPage rowPage, int[] rows) {
        long longest = 0;
        for (int column : columnsOfAnySize) {
            for (int row : rows) {
                longest = Math.max(longest, rowPage.column(column).heapBytes(row));
            }
        }
        return longest + KeyEncoder.heapBytes(embeddedBags(rowPage), rows);
    }

    private List<Cells> embeddedBags(RowPage rowPage) {
        return embedded.stream()
                .filter(Feature.Embedded::bag)
                .map(feature -> feature.view(rowPage.column(SourceColumn.positionOf(feature.column(), columns))))
                .toList();
    }

    public static void checkKind(Feature feature, SourceColumn column) {
        Kind kind = column.kind();
        String needed = switch (feature) {
            case Feature.Numeric _ -> kind == Kind.NUMBER ? "" : "a number";
            case Feature.Moment moment
            when moment.cycles().equals(List.of(CalendarCycle.DAY)) -> kind == Kind.TIME ? "" : "a time";
            case Feature.Moment _ -> kind == Kind.DATE || kind == Kind.TIMESTAMP ? "" : "a date or a timestamp";
            case Feature.Vector _ -> kind == Kind.VECTOR ? "" : "an array of numbers";
            case Feature.Category _ -> kind == Kind.CATEGORY ? "" : "text or a boolean";
            case Feature.Bag _ -> kind == Kind.BAG ? "" : "an array of text or a map to numbers";
            case Feature.Series series when series.readsVectors() -> kind == Kind.VECTOR ? "" : "an array of numbers";
            case Feature.Series series ->
                kind == Kind.SERIES
                                && column.fields().size() == series.channels().size()
                        ? ""
                        : "an array of rows with %d numbers or times each"
                                .formatted(series.channels().size());
            case Feature.Steps _ -> "";
            case Feature.Embedded embedded
            when embedded.keyType() == KeyType.WORDS -> KeyType.isText(column) ? "" : "text";
            case Feature.Embedded embedded ->
                KeyType.of(column).equals(Optional.of(embedded.keyType())) && KeyType.isBag(column) == embedded.bag()
                        ? ""
                        : embedded.keyType().describe(embedded.bag());
        };
        if (!needed.isEmpty() && !column.type().equals("unknown")) {
            throw new EncodingException(
                    "The model needs column '%s' to be %s, not %s".formatted(column.name(), needed, column.type()));
        }
    }

    public static Writer writer(Feature feature) {
        return switch (feature) {
            case Feature.Numeric numeric
            when numeric.bins().isPresent() ->
                (cells, row, into, offset) -> {
                    double value = cells.numberOrNaN(row);
                    numeric.expand(
                            numeric.scaling().apply(value),
                            numeric.placeOf(value),
                            offset,
                            (position, input) -> into[position] = input);
                };
            case Feature.Numeric numeric ->
                (cells, row, into, offset) -> {
                    double value = cells.numberOrNaN(row);
                    into[offset] = numeric.scaling().apply(value);
                    if (numeric.flagsNull() && !Double.isFinite(value)) {
                        into[offset + 1] = 1;
                    }
                };
            case Feature.Moment moment ->
                (cells, row, into, offset) -> moment.expand(cells.numberOrNaN(row), into, offset);
            case Feature.Vector vector -> {
                Writer elements = vectorWriter(vector);
                yield (cells, row, into, offset) -> elements.write(vector.view(cells), row, into, offset);
            }
            case Feature.Series series -> {
                Writer summaries = vectorWriter(series.summaries());
                yield (cells, row, into, offset) -> summaries.write(series.view(cells), row, into, offset);
            }
            case Feature.Steps steps -> new StepWriter(steps);
            case Feature.Category category -> {
                CategoryLookup lookup = lookup(category);
                yield (cells, row, into, offset) -> into[offset + lookup.position(cells, row)] = 1;
            }
            case Feature.Bag bag -> bagWriter(bag);
            // Writers are kept for long, and an encoder keeps the room of its longest bag.
            case Feature.Embedded embedded
            when embedded.bag() ->
                (cells, row, into, offset) -> into[offset] = new KeyEncoder(embedded).count(cells, row) == 0 ? 1 : 0;
            case Feature.Embedded _ -> (cells, row, into, offset) -> into[offset] = cells.isNull(row) ? 1 : 0;
        };
    }

    public static CategoryLookup lookup(Feature.Category category) {
        Map<String, Integer> positions = category.positions();
        Integer other = category.positionOfOthers();
        Integer ofNull = category.positionOfNull();
        return (cells, row) -> cells.isNull(row) ? ofNull : positions.getOrDefault(cells.text(row), other);
    }

    private static Writer vectorWriter(Feature.Vector vector) {
        Scaling[] scalings = vector.elements().toArray(Scaling[]::new);
        double[] values = new double[scalings.length];
        int[] flagged = vector.flagged().stream().mapToInt(Integer::intValue).toArray();
        return (cells, row, into, offset) -> {
            if (cells.isNull(row)) {
                Arrays.fill(values, Double.NaN);
            } else if (cells.length(row) == values.length) {
                cells.vector(row, values);
            } else {
                throw new EncodingException(
                        "The model needs vectors of %d elements in column '%s', but one has %d; if lengths may vary, REFIT it with that column in the option series"
                                .formatted(values.length, vector.column(), cells.length(row)));
            }
            for (int element = 0; element < values.length; element++) {
                into[offset + element] = scalings[element].apply(values[element]);
            }
            for (int flag = 0; flag < flagged.length; flag++) {
                into[offset + values.length + flag] = Double.isFinite(values[flagged[flag]]) ? 0 : 1;
            }
        };
    }

    private static Writer bagWriter(Feature.Bag bag) {
        var counter = new BagCounter(bag);
        return (cells, row, into, offset) -> {
            for (int entry = counter.count(cells, row) - 1; entry >= 0; entry--) {
                into[offset + counter.position(entry)] = counter.weight(entry);
            }
        };
    }

    public static Map<String, Integer> positionsOf(List<String> values) {
        Map<String, Integer> positions = HashMap.newHashMap(values.size());
        values.forEach(value -> positions.put(value, positions.size()));
        return positions;
    }
}

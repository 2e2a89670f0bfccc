package dev.weft.training.encoding.fit;

import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.EncodingException;
import dev.weft.training.encoding.EncodingOptions;
import dev.weft.training.encoding.InputOptions;
import dev.weft.training.encoding.KeyType;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SampleWeights;
import dev.weft.training.encoding.SeriesCells;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.SourceColumn.Kind;
import dev.weft.training.encoding.VectorCells;
import dev.weft.training.encoding.WordCells;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which of a source's columns is the label, which the id and which the sample weight, and so which are features.
 *
 * @param crossed the columns of each cross
 * @param texts those of the embedded columns that are read as bags of words
 * @param series those that the options name, and then all other arrays of rows
 */
public record ColumnRoles(
        List<SourceColumn> columns,
        int label,
        int id,
        int weight,
        boolean regression,
        List<Integer> embedded,
        List<List<Integer>> crossed,
        int maxBins,
        List<Integer> texts,
        List<Integer> series,
        int maxSteps) {
    private static final int NONE = -1;
    private static final Set<Kind> LABEL_KINDS = Set.of(Kind.NUMBER, Kind.CATEGORY, Kind.DATE);

    public static ColumnRoles assign(List<SourceColumn> columns, EncodingOptions options) {
        Set<String> names = new HashSet<>();
        for (SourceColumn column : columns) {
            if (!names.add(column.name().toLowerCase(Locale.ROOT))) {
                throw new EncodingException("The model's query has two columns named '%s'".formatted(column.name()));
            }
        }
        int label = options.label()
                .map(name -> SourceColumn.positionOf(name, columns))
                .orElse(NONE);
        int id =
                options.id().map(name -> SourceColumn.positionOf(name, columns)).orElse(NONE);
        ColumnRoles roles = new ColumnRoles(
                columns,
                label,
                id,
                options.sampleWeight()
                        .map(name -> SourceColumn.positionOf(name, columns))
                        .orElse(NONE),
                options.regression(),
                positionsOf(options.inputs().embed(), columns),
                options.inputs().crosses().stream()
                        .map(cross -> positionsOf(cross, columns))
                        .toList(),
                options.inputs().maxBins(),
                positionsOf(options.inputs().text(), columns),
                Stream.concat(
                                positionsOf(options.inputs().series(), columns).stream(),
                                IntStream.range(0, columns.size())
                                        .filter(column -> columns.get(column).kind() == Kind.SERIES
                                                && column != label
                                                && column != id)
                                        .boxed())
                        .distinct()
                        .toList(),
                options.inputs().maxSteps().orElse(InputOptions.STEPS_DEFAULT));
        roles.check();
        InputGroups.check(options.inputs(), roles);
        return roles;
    }

    private static List<Integer> positionsOf(List<String> names, List<SourceColumn> columns) {
        return names.stream()
                .map(name -> SourceColumn.positionOf(name, columns))
                .toList();
    }

    /** A column as it is summed up: free text as a bag, and a series as the vector of its summaries. */
    SourceColumn viewed(int position) {
        SourceColumn column = columns.get(position);
        return texts.contains(position)
                ? new SourceColumn(column.name(), "array(varchar)", Kind.BAG)
                : series.contains(position) ? new SourceColumn(column.name(), "array(real)", Kind.VECTOR) : column;
    }

    /** A page with its columns as they are {@linkplain #viewed summed up}. */
    RowPage view(RowPage page) {
        List<Cells> cells = new ArrayList<>(page.columns());
        Arrays.stream(features())
                .filter(column -> columns.get(column).kind() == Kind.VECTOR && !embedded.contains(column))
                .forEach(column -> cells.set(column, new VectorCells(page.column(column))));
        texts.forEach(column -> cells.set(column, new WordCells(page.column(column))));
        series.forEach(column -> cells.set(column, new SeriesCells(page.column(column), channelsOf(column))));
        return new RowPage(page.size(), cells);
    }

    List<SeriesCells.Channel> channelsOf(int column) {
        return SeriesCells.Channel.allOf(columns.get(column));
    }

    /** Whether the values of a column are to tell if it is free text. */
    boolean mayBeText(int column) {
        return isFeature(column)
                && KeyType.isText(columns.get(column))
                && !embedded.contains(column)
                && crossed.stream().noneMatch(cross -> cross.contains(column));
    }

    /** The most knots that each number gets. */
    int knotsMax() {
        return BinFitter.knotsMax(
                maxBins,
                IntStream.range(0, columns.size()).filter(this::isQuantity).count());
    }

    /** Whether a column is a feature, and is fed as a number. */
    boolean isQuantity(int column) {
        return isFeature(column) && columns.get(column).kind() == Kind.NUMBER && !embedded.contains(column);
    }

    private boolean isFeature(int column) {
        return column != label && column != id && column != weight;
    }

    boolean hasLabel() {
        return label != NONE;
    }

    boolean hasId() {
        return id != NONE;
    }

    boolean hasWeight() {
        return weight != NONE;
    }

    boolean isWeightless(RowPage page, int row) {
        return hasWeight() && SampleWeights.isZero(page.column(weight), row);
    }

    int[] features() {
        return IntStream.range(0, columns.size()).filter(this::isFeature).toArray();
    }

    private void check() {
        if (features().length == 0) {
            throw new EncodingException("The model's query has no feature: every column is the label or the id");
        }
        for (int feature : features()) {

            if (columns.get(feature).kind() == Kind.UNSUPPORTED) {
                throw wrongType(
                        "a feature",
                        columns.get(feature),
                        columns.get(feature).type().startsWith("array(row(")
                                ? "the fields of a series must be numbers, booleans, dates or times"
                                : "cast it to a number, text or an array of either");
            }
        }
        if (hasLabel() && regression && columns.get(label).kind() != Kind.NUMBER) {
            throw wrongType("the label of a regression", columns.get(label), "it must be a number");
        }
        if (hasLabel() && !LABEL_KINDS.contains(columns.get(label).kind())) {
            throw wrongType("a label", columns.get(label), "it must be text, a boolean, a number or a date");
        }
        texts.forEach(this::checkText);
        series.forEach(this::checkSeries);
        for (int column : embedded) {
            if (!isFeature(column) || Collections.frequency(embedded, column) > 1) {
                throw new EncodingException("Option 'embed' names column '%s', which is no feature or is named twice"
                        .formatted(columns.get(column).name()));
            }
            if (KeyType.of(columns.get(column)).isEmpty()) {
                throw wrongType(
                        "embedded",
                        columns.get(column),
                        "cast it to a whole number, to text, or to an array of either");
            }
        }
        crossed.forEach(this::checkCross);
        if (hasWeight()) {
            if (weight == label || weight == id) {
                throw new EncodingException(
                        "Option 'sample_weight' needs a column of its own; select '%s' again under another name"
                                .formatted(columns.get(weight).name()));
            }
            SampleWeights.check(columns.get(weight));
        }
        if (hasId()) {
            checkedId(columns.get(id));
        }
    }

    private void checkText(int position) {
        SourceColumn column = columns.get(position);
        if (!isFeature(position) || crossed.stream().anyMatch(cross -> cross.contains(position))) {
            throw new EncodingException(
                    "Option 'text' names column '%s', which is no feature or is crossed".formatted(column.name()));
        }
        if (!KeyType.isText(column)) {
            throw wrongType("free text", column, "cast it to varchar, or leave it out of the option text");
        }
    }

    private void checkSeries(int position) {
        SourceColumn column = columns.get(position);
        if (column.kind() != Kind.VECTOR && column.kind() != Kind.SERIES) {
            throw wrongType(
                    "a series", column, "make it an array of numbers or of rows, or leave it out of the option series");
        }
        if (!isFeature(position) || embedded.contains(position)) {
            throw new EncodingException(
                    "Column '%s' is a series, so it must be a feature that is not embedded".formatted(column.name()));
        }
    }

    private void checkCross(List<Integer> cross) {
        for (int position : cross) {
            SourceColumn column = columns.get(position);
            if (!isFeature(position) || Collections.frequency(cross, position) > 1) {
                throw new EncodingException("Option 'crosses' names column '%s', which is no feature or is named twice"
                        .formatted(column.name()));
            }
            if (column.kind() != Kind.CATEGORY
                    && (KeyType.isBag(column) || KeyType.of(column).isEmpty())) {
                throw wrongType("crossed", column, "cast it to a whole number or to text");
            }
        }
    }

    public static SourceColumn checkedId(SourceColumn id) {
        if (Set.of(Kind.VECTOR, Kind.BAG, Kind.SERIES, Kind.UNSUPPORTED).contains(id.kind())) {
            throw wrongType("an id", id, "cast it to text or a number");
        }
        return id;
    }

    private static EncodingException wrongType(String role, SourceColumn column, String advice) {
        return new EncodingException(
                "Column '%s' of type %s cannot be %s: %s".formatted(column.name(), column.type(), role, advice));
    }
}

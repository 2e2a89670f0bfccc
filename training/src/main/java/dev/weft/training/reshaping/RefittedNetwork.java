package dev.weft.training.reshaping;

import com.google.common.primitives.Ints;
import dev.weft.language.Slot;
import dev.weft.language.network.Calibration;
import dev.weft.language.network.Minimization;
import dev.weft.language.network.SeriesLayers;
import dev.weft.language.network.StandardNetwork;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.model.Model;
import dev.weft.training.reshaping.Carryover.Term;
import dev.weft.training.source.DrawnRows;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The state of a standard network under another encoding. The first layer is linear in its inputs, so each input's weights are the
 * same sum of old weights as it is of old inputs. That holds for their average, their momentum and their pending changes too.
 */
record RefittedNetwork(Model before, Model after, long version, Carryover carryover) implements Reshaping {
    /** Together, new classes start with this share of the first class's probability. A far smaller one would take long to grow. */
    private static final double SHARE_OF_NEW_CLASSES = 1e-3;

    private static final int ROWS_READ_AT_ONCE = 2048;

    /** So much of an old row goes into a new one. */
    private record Use(int row, float factor) {}

    @Override
    public boolean rewrites(Slot slot) {
        return (carryover.classes().isPresent() && hasClasses(slot))
                || !earlierName(slot).equals(Optional.of(slot))
                || (carryover.inputs().isPresent() && isOfFirstLayer(slot, StandardNetwork.WEIGHTS))
                || (!dropped().isEmpty() && isOfFirstLayer(slot, StandardNetwork.BIASES))
                || (carryover.keys().isPresent() && isOfFirstLayer(slot, StandardNetwork.EMBEDDING_WEIGHTS));
    }

    @Override
    public Optional<Slot> formerly(Slot keyed) {
        if (carryover.keys().isEmpty()) {
            return Optional.of(keyed);
        }
        int earlier = carryover.keys().get().get(keyed.indices().getFirst() - 1);
        return earlier == Carryover.NEW
                ? Optional.empty()
                : Optional.of(new Slot(keyed.family(), List.of(earlier + 1)));
    }

    @Override
    public DrawnRows carried(DrawnRows drawn) {
        return carryover.classes().map(drawn::moved).orElse(drawn);
    }

    @Override
    public Matrix compute(Slot slot, Rect rect, OldState old, Arena arena) {
        Matrix values = Matrix.allocate(arena, rect.rows().length(), rect.cols().length());
        Optional<Slot> earlierName = earlierName(slot);
        if (earlierName.isEmpty()) {
            // A new series is read by zeros, which get a gradient only if its filters are not zeros too.
            OptionalInt series = SeriesLayers.seriesOf(slot);
            if (series.isPresent() && holdsValuesOf(slot, SeriesLayers.filters(series.getAsInt()))) {
                draw(
                        rect,
                        _ -> true,
                        1.0
                                / Objects.requireNonNull(shapesOf(after).get(slot))
                                        .cols()
                                        .length(),
                        values);
            }
            return values;
        }
        Optional<List<Integer>> classes = carryover.classes().filter(_ -> hasClasses(slot));
        // A new class starts as a faint copy of the first, and so is never the likeliest.
        int[] cols = IntStream.range(rect.cols().from(), rect.cols().to())
                .map(col -> Math.max(0, classes.map(earlier -> earlier.get(col)).orElse(col)))
                .toArray();
        // Adam's steps would be several times too long at first if the squares of a new row's gradients began at 0.
        boolean squares = Minimization.parameterOf(slot.family(), 2).isPresent()
                && shapesOf(before).containsKey(slot);
        add(
                old,
                earlierName.get(),
                row -> {
                    List<Term> terms = termsOf(slot, rect.rows().from() + row);
                    return squares
                            ? List.of(new Term(
                                    terms.isEmpty() ? 0 : terms.getFirst().input(), 1))
                            : terms;
                },
                cols,
                values);

        if (holdsValuesOf(slot, StandardNetwork.EMBEDDING_WEIGHTS)) {
            // New vectors are zero, so their weights add nothing. If those were zero too, neither would ever get a
            // gradient.
            draw(
                    rect,
                    row -> termsOf(slot, row).isEmpty(),
                    3.0
                            / Objects.requireNonNull(shapesOf(after).get(slot))
                                    .rows()
                                    .length(),
                    values);
        } else if (holdsValuesOf(slot, StandardNetwork.BIASES)) {
            if (layerOf(slot) == 1) {
                var weights = new Slot(
                        slot.family().replace(StandardNetwork.BIASES, StandardNetwork.WEIGHTS), slot.indices());
                add(old, weights, _ -> dropped(), cols, values);
            }
            classes.ifPresent(earlier -> lowerNewClasses(earlier, rect.cols(), values));
        } else if (Calibration.isRunningMean(slot.family())) {
            classes.ifPresent(earlier -> IntStream.range(0, values.cols())
                    .filter(col -> earlier.get(rect.cols().from() + col) == Carryover.NEW)
                    .forEach(col -> values.set(0, col, 0)));
        }
        return values;
    }

    private List<Term> termsOf(Slot slot, int row) {
        if (carryover.inputs().isPresent() && isOfFirstLayer(slot, StandardNetwork.WEIGHTS)) {
            return carryover.inputs().get().each().get(row);
        }
        if (carryover.keys().isPresent() && isOfFirstLayer(slot, StandardNetwork.EMBEDDING_WEIGHTS)) {
            int size = after.options().inputs().embeddingSize().orElseThrow();
            int earlier = carryover.keys().get().get(row / size);
            return earlier == Carryover.NEW ? List.of() : List.of(new Term(earlier * size + row % size, 1));
        }
        return List.of(new Term(row, 1));
    }

    /** What a matrix was called in the old state. It is empty for those of a new series, or of a new calibration. */
    private Optional<Slot> earlierName(Slot slot) {
        if (Calibration.isItsState(slot.family()) && !shapesOf(before).containsKey(slot)) {
            return Optional.empty();
        }
        OptionalInt series = SeriesLayers.seriesOf(slot);
        if (series.isEmpty() || carryover.series().isEmpty()) {
            return Optional.of(slot);
        }
        int earlier = carryover.series().get().get(series.getAsInt());
        return earlier == Carryover.NEW ? Optional.empty() : Optional.of(SeriesLayers.renumbered(slot, earlier));
    }

    /** Fills some rows with uniform numbers. */
    private void draw(Rect rect, IntPredicate rows, double squareOfLargest, Matrix values) {
        long key = RowHashes.combine(after.options().seed(), version);
        float scale = (float) Math.sqrt(squareOfLargest);
        for (int row = 0; row < values.rows(); row++) {
            if (rows.test(rect.rows().from() + row)) {
                for (int col = 0; col < values.cols(); col++) {
                    values.set(
                            row,
                            col,
                            scale
                                    * Reshaping.uniform(
                                            key,
                                            rect.rows().from() + row,
                                            rect.cols().from() + col));
                }
            }
        }
    }

    private static void lowerNewClasses(List<Integer> earlier, Span cols, Matrix biases) {
        float offset = (float) StrictMath.log(SHARE_OF_NEW_CLASSES / Collections.frequency(earlier, Carryover.NEW));
        for (int col = 0; col < cols.length(); col++) {
            if (earlier.get(cols.from() + col) == Carryover.NEW) {
                biases.set(0, col, biases.get(0, col) + offset);
            }
        }
    }

    /** Adds to each row its sum of old rows, of which it takes the given columns. */
    private static void add(OldState old, Slot slot, IntFunction<List<Term>> sums, int[] cols, Matrix into) {
        NavigableMap<Integer, List<Use>> uses = new TreeMap<>();
        for (int row = 0; row < into.rows(); row++) {
            for (Term term : sums.apply(row)) {
                uses.computeIfAbsent(term.input(), _ -> new ArrayList<>()).add(new Use(row, term.factor()));
            }
        }
        for (Span rows : runsOf(Ints.toArray(uses.keySet()))) {
            int firstCol = 0;
            for (Span span : runsOf(cols)) {
                try (Arena arena = Arena.ofConfined()) {
                    Matrix read = Matrix.allocate(arena, rows.length(), span.length());
                    old.read(slot, new Rect(rows, span), read);
                    Matrix target = into.window(new Rect(
                            Span.of(into.rows()), Span.of(span.length()).shift(firstCol)));
                    uses.subMap(rows.from(), rows.to())
                            .forEach((row, all) -> all.forEach(use -> addRow(read, row - rows.from(), use, target)));
                }
                firstCol += span.length();
            }
        }
    }

    private static void addRow(Matrix from, int row, Use use, Matrix into) {
        for (int col = 0; col < from.cols(); col++) {
            into.set(use.row(), col, into.get(use.row(), col) + use.factor() * from.get(row, col));
        }
    }

    /** Cuts some positions, in their order, into spans of neighbours. */
    private static List<Span> runsOf(int[] positions) {
        List<Span> runs = new ArrayList<>();
        for (int position : positions) {
            boolean goesOn = !runs.isEmpty()
                    && runs.getLast().to() == position
                    && runs.getLast().length() < ROWS_READ_AT_ONCE;
            runs.add(new Span(goesOn ? runs.removeLast().from() : position, position + 1));
        }
        return runs;
    }

    private List<Term> dropped() {
        return carryover.inputs().map(Carryover.Inputs::dropped).orElse(List.of());
    }

    private boolean hasClasses(Slot slot) {
        return layerOf(slot) == after.options().network().orElseThrow().hidden().size() + 1;
    }

    private boolean isOfFirstLayer(Slot slot, String parameter) {
        return layerOf(slot) == 1
                && (slot.family().equals(parameter)
                        || Minimization.stateKeptFor(
                                        parameter,
                                        after.options().optimization().orElseThrow())
                                .anyMatch(slot.family()::equals));
    }

    private static boolean holdsValuesOf(Slot slot, String parameter) {
        return slot.family().equals(parameter) || slot.family().equals(Minimization.live(parameter));
    }

    private static int layerOf(Slot slot) {
        return SeriesLayers.isOfFilters(slot)
                ? 0
                : slot.indices().isEmpty() ? 1 : slot.indices().getFirst();
    }
}

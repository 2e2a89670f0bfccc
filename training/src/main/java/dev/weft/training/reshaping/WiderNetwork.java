package dev.weft.training.reshaping;

import static dev.weft.training.reshaping.Reshaping.uniform;

import dev.weft.language.Slot;
import dev.weft.language.network.Minimization;
import dev.weft.language.network.NetworkDesign;
import dev.weft.language.network.StandardNetwork;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.ModelOptions;
import java.lang.foreign.Arena;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The state of a wider network that computes what a narrower one does. Every old element stays in its place.
 *
 * <p>A new unit reads random weights, and is read by zeros, which change no bit of an old unit's sum. Those zeros have a gradient at
 * once. In a normalised layer such units would change the mean and the variance, so there the new units are whole copies of the old ones.
 */
record WiderNetwork(Model before, Model after, long version) implements Reshaping {
    /** The size of the weights that tell a unit's copies apart, beside that of initial ones. Their sum is 0, but is rounded. */
    private static final float PARTING_SCALE = 0.1f;

    /** @throws ModelException unless the wide network can compute the same as the narrow one */
    void check() {
        List<Integer> narrow = networkOf(before).hidden();
        List<Integer> wide = networkOf(after).hidden();
        NetworkDesign design = networkOf(after).design();
        if (wide.size() != narrow.size()
                || IntStream.range(0, wide.size()).anyMatch(at -> wide.get(at) < narrow.get(at))) {
            throw ModelException.invalid(
                    "A trained model can only be widened: 'hidden' needs as many layers as %s, and none narrower; RESTORE VERSION goes back to a narrower version",
                    narrow);
        }
        if (!design.blockEnds(wide).equals(design.blockEnds(narrow))) {
            throw ModelException.invalid(
                    "These widths would change which blocks are residual; where a block ends as wide as it starts in %s, it must still do so, and only there",
                    narrow);
        }
        for (int layer = 1; layer <= wide.size(); layer++) {
            if (isCopied(layer) && wide.get(layer - 1) % narrow.get(layer - 1) != 0) {
                throw ModelException.invalid(
                        "Layer %d is normalised, so it keeps its predictions only at a multiple of its width, %d",
                        layer, narrow.get(layer - 1));
            }
        }
    }

    @Override
    public boolean rewrites(Slot slot) {
        return !narrowShape(slot).equals(wideShapes().get(slot));
    }

    private SequencedMap<Slot, Rect> wideShapes() {
        return shapesOf(after);
    }

    private Rect narrowShape(Slot slot) {
        return Objects.requireNonNull(shapesOf(before).get(slot));
    }

    @Override
    public Matrix compute(Slot slot, Rect rect, OldState state, Arena arena) {
        Rect old = narrowShape(slot);
        Matrix values = Matrix.allocate(arena, rect.rows().length(), rect.cols().length());
        int layer = slot.indices().isEmpty() ? 1 : slot.indices().getFirst();
        // Adam's steps would be several times too long at first if the squares of a new element's gradients began at 0.
        boolean squares = Minimization.parameterOf(slot.family(), 2).isPresent();
        if (squares || isCopied(layer) || rect.overlaps(old)) {
            repeat(old, (part, into) -> state.read(slot, part, into), rect, values);
        }
        if (squares) {
            return values;
        }
        NewElement rule = parameterIn(slot)
                .map(family -> ruleOf(
                        family, layer, old, Objects.requireNonNull(wideShapes().get(slot))))
                .orElse((_, _, _) -> 0);
        for (int row = 0; row < values.rows(); row++) {
            int wholeRow = rect.rows().from() + row;
            int firstNew = wholeRow < old.rows().to()
                    ? Math.max(0, old.cols().to() - rect.cols().from())
                    : 0;
            for (int col = firstNew; col < values.cols(); col++) {
                values.set(row, col, rule.at(wholeRow, rect.cols().from() + col, values.get(row, col)));
            }
        }
        return values;
    }

    private interface NewElement {
        /** Gives an element that the narrow matrix lacks, which would be {@code repeated} if that matrix were laid side by side. */
        float at(int row, int col, float repeated);
    }

    /** The trained family whose values a slot holds, as they are or as their average. It is empty for the rest of the optimizer's state. */
    private Optional<String> parameterIn(Slot slot) {
        return wideShapes().keySet().stream()
                .map(Slot::family)
                .filter(family -> !after.optimizerState().contains(family))
                .filter(family -> slot.family().equals(family) || slot.family().equals(Minimization.live(family)))
                .findFirst();
    }

    private NewElement ruleOf(String family, int layer, Rect old, Rect whole) {
        int oldRows = old.rows().length();
        int oldCols = old.cols().length();
        int rows = whole.rows().length();
        boolean copiesUnits = isCopied(layer);
        boolean readsCopies = isCopied(layer - 1);
        List<Integer> blockEnds =
                networkOf(after).design().blockEnds(networkOf(after).hidden());
        double terms = (double) rows * (blockEnds.contains(layer) ? blockEnds.size() : 1);
        float scale = family.equals(StandardNetwork.BIASES) ? 0 : (float) Math.sqrt(3 / terms);
        long key = LongStream.of(version, family.hashCode(), layer)
                .reduce(after.options().seed(), RowHashes::combine);
        return (row, col, repeated) -> {
            if (col >= oldCols && !copiesUnits) {
                return scale * uniform(key, row, col);
            }
            if (row < oldRows) {
                return repeated;
            }
            // Copies that were all read by zeros would get the same gradients for ever.
            int nextCopy = row + oldRows < rows ? row + oldRows : oldRows + row % oldRows;
            return readsCopies
                    ? PARTING_SCALE * scale * (uniform(key, row, col % oldCols) - uniform(key, nextCopy, col % oldCols))
                    : 0;
        };
    }

    /** Fills a rectangle as if the narrow matrix repeated along both axes. It reads no element twice. */
    private static void repeat(Rect old, BiConsumer<Rect, Matrix> narrowValues, Rect rect, Matrix into) {
        int oldRows = old.rows().length();
        int oldCols = old.cols().length();
        for (Span rows : firstPeriod(rect.rows(), oldRows)) {
            for (Span cols : firstPeriod(rect.cols(), oldCols)) {
                Rect source = new Rect(
                        rows.shift(-(rows.from() / oldRows * oldRows)), cols.shift(-(cols.from() / oldCols * oldCols)));
                narrowValues.accept(source, into.window(new Rect(rows, cols).within(rect)));
            }
        }
        for (int row = 0; row < into.rows(); row++) {
            for (int col = row < oldRows ? oldCols : 0; col < into.cols(); col++) {
                into.set(row, col, row < oldRows ? into.get(row, col - oldCols) : into.get(row - oldRows, col));
            }
        }
    }

    /** The first period of a span, cut where it passes a multiple of the period. */
    private static List<Span> firstPeriod(Span span, int period) {
        int end = span.from() + Math.min(span.length(), period);
        int border = (span.from() / period + 1) * period;
        return border < end
                ? List.of(new Span(span.from(), border), new Span(border, end))
                : List.of(new Span(span.from(), end));
    }

    private boolean isCopied(int layer) {
        ModelOptions.Network network = networkOf(after);
        return layer >= 1
                && layer <= network.hidden().size()
                && network.design().normalizes(layer);
    }

    private static ModelOptions.Network networkOf(Model model) {
        return model.options().network().orElseThrow();
    }
}

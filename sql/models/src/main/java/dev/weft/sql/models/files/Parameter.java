package dev.weft.sql.models.files;

import dev.weft.language.Shape;
import dev.weft.language.Slot;
import dev.weft.language.network.Minimization;
import dev.weft.tensor.Rect;
import dev.weft.tensor.Span;
import dev.weft.training.model.Model;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * One matrix of a version.
 *
 * @param optimizers whether it is state of the optimizer that MINIMIZE applies, which files leave out
 */
record Parameter(Slot slot, Shape shape, boolean optimizers) {
    private static final long BAND_BYTES = 16 << 20;

    static List<Parameter> allOf(Model model, long version) {
        var step = model.program().step(version);

        return step.state().entrySet().stream()
                .map(entry -> new Parameter(
                        entry.getKey(),
                        step.operators().get(entry.getValue()).shape(),
                        isOptimizers(model, entry.getKey())))
                .toList();
    }

    static boolean isOptimizers(Model model, Slot slot) {
        return model.options().optimization().isPresent()
                && model.optimizerState().contains(slot.family());
    }

    /** The matrix of which this one is the average, if the model keeps averages. */
    Parameter live() {
        return new Parameter(new Slot(Minimization.live(slot.family()), slot.indices()), shape, true);
    }

    /** The matrix's name in a safetensors file: {@code weights.2} for {@code weights[2]}. */
    String name() {
        return nameOf(slot);
    }

    static String nameOf(Slot slot) {
        return slot.family() + slot.indices().stream().map(index -> "." + index).collect(Collectors.joining());
    }

    /** The matrix from top to bottom, in pieces that are small enough for memory and made of whole blocks. */
    List<Rect> bands(int blockRows) {
        long blocks = Math.max(1, BAND_BYTES / ((long) blockRows * shape.cols() * Float.BYTES));
        List<Rect> bands = new ArrayList<>();
        for (long from = 0; from < shape.rows(); from += blocks * blockRows) {
            Span rows = new Span((int) from, (int) Math.min(shape.rows(), from + blocks * blockRows));
            bands.add(new Rect(rows, Span.of(shape.cols())));
        }
        return bands;
    }
}

package dev.weft.training.input.scan;

import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.input.order.Window;
import java.util.Optional;

/** What becomes of each copy of a row in a draw. The scan, the count of the copies and their dealing all go by this. */
final class DrawRules {
    final SourceScan.Examples examples;
    private final Optional<Holdout> holdout;
    private final boolean exactHashes;
    private final double[] classWeights;
    private final double[] fedWeights;

    DrawRules(SourceScan.Draw draw) {
        examples = draw.examples();
        holdout = draw.encoding().holdout();
        exactHashes = draw.encoding().exactHashes();
        classWeights = DrawCounts.classWeightsOf(draw.encoding());
        fedWeights = examples.portions().asFed(classWeights);
    }

    boolean spools() {
        return !examples.windows().isEmpty();
    }

    int stratumOf(Lot lot) {
        return examples.strata().of(lot.label());
    }

    Window windowOf(Lot lot) {
        return examples.windows().get(stratumOf(lot));
    }

    /** The row's weight as {@link ExampleFormat#readWeight} will find it. */
    float weightOf(Lot lot) {
        return (float) classWeights[lot.label()] * lot.weight();
    }

    int portionsOf(Lot lot) {
        return examples.portions().of((float) fedWeights[lot.label()] * lot.weight());
    }

    /** @param copy counted from 0, among the rows with equal values */
    boolean holdsOut(Lot lot, long copy) {
        if (lot.side() != Lot.Side.BY_COPY) {
            return lot.side() == Lot.Side.HELD_OUT;
        }
        Holdout split = holdout.orElseThrow();
        return split.takes(RowHashes.ofCopy(lot.sideHash(), copy < split.together() ? 0 : copy));
    }

    long trainedAmong(Lot lot, long copies) {
        if (lot.side() != Lot.Side.BY_COPY) {
            return trainedIfTogether(lot, copies);
        }
        long trained = 0;
        for (long copy = 0; copy < copies; copy++) {
            trained += holdsOut(lot, copy) ? 0 : 1;
        }
        return trained;
    }

    /** As many as a scan counts, which takes each for the first. */
    long trainedIfTogether(Lot lot, long copies) {
        return holdsOut(lot, 0) ? 0 : copies;
    }

    /** @throws FeedException if an older release has kept on one side what would now be divided */
    void requireDivisible(Lot lot, long copies) {
        if (!exactHashes && trainedAmong(lot, copies) != trainedIfTogether(lot, copies)) {
            throw HoldoutSides.refusal("with all copies of a row on one side");
        }
    }

    /** The slot of the first of a row's portions that is in its window, or -1. It is the same for all copies. */
    int slotOf(Lot lot, long content) {
        Window window = windowOf(lot);
        int portions = portionsOf(lot);
        long first = window.firstInside(content, portions);
        return first == portions ? -1 : examples.firstSlotOf(stratumOf(lot)) + window.slotOf(content, first);
    }
}

package dev.weft.language;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;

/**
 * A program whose wide layers multiply 8-bit integers, in training and in scoring. {@link IntegerProducts} says which products
 * those are, and {@link IntegerStep} where values are rounded for them. The rest of a training step is that of {@link MixedPrecision}.
 * All of this depends on the step alone, so the bits do not depend on the layout.
 */
final class Int8Precision implements Program {
    private final Program mixed;
    private final boolean fixedGrid;
    private final IdentityHashMap<Step, Step> steps = new IdentityHashMap<>();

    Int8Precision(Program exact, boolean fixedGrid) {
        this.fixedGrid = fixedGrid;
        this.mixed = new MixedPrecision(exact);
    }

    @Override
    public synchronized Step step(long iteration) {
        return steps.computeIfAbsent(
                mixed.step(iteration),
                step -> IntegerStep.of(
                        IntegerProducts.withIntegerTiles(step), IntegerProducts.ofTraining(step, fixedGrid)));
    }

    @Override
    public long steadyFrom() {
        return mixed.steadyFrom();
    }

    @Override
    public Optional<Step> scoring(long version, int rows) {
        return mixed.scoring(version, rows).map(step -> IntegerStep.of(step, IntegerProducts.ofScoring(step)));
    }

    @Override
    public List<KeyedTable> keyedTables() {
        return mixed.keyedTables();
    }

    @Override
    public long heapBytes() {
        return mixed.heapBytes();
    }
}

package dev.weft.training.job.protocol;

import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.planner.cost.Estimator;
import dev.weft.tensor.calibration.KernelCalibration;

/** What a job's large products multiply. Nodes that are equally fast in float32 may differ fourfold with integers. */
public enum OperandKind {
    FLOATS,
    INTEGERS;

    public static OperandKind of(Program program) {
        boolean quantizes = program.step(program.steadyFrom()).operators().stream()
                .anyMatch(operator -> operator instanceof Operator.Product product
                        && product.summation().quantizes());
        return quantizes ? INTEGERS : FLOATS;
    }

    /** How many operations on these the planner counts as one in float32. */
    public double speedup() {
        return this == INTEGERS ? Estimator.INTEGER_SPEEDUP : 1;
    }

    /** Measures the calling core, in the planner's operations a second. */
    public double measureFlops() {
        return this == INTEGERS
                ? KernelCalibration.measureIntegerOperations() / speedup()
                : KernelCalibration.measureFlops();
    }
}

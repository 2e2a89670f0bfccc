package dev.weft.simulation.training.world;

import dev.weft.language.Slot;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Rect;

/** What a simulated iteration computes. An element shows any update that was skipped, doubled, misplaced or fed wrongly. */
public final class Arithmetic {
    /** A prime that a float holds exactly. */
    private static final int MODULUS = 16_777_213;

    private Arithmetic() {}

    public static float batch(long source, long iteration) {
        return Math.floorMod(source * 1_000_003 + iteration * iteration, MODULUS);
    }

    /** Version 0 is an update of zeros by a batch of zero. */
    public static Matrix update(Slot slot, Rect rect, Matrix before, float batch) {
        Matrix after = Matrix.zeros(before.rows(), before.cols());
        long salt = slot.toString().hashCode();
        for (int row = 0; row < before.rows(); row++) {
            for (int col = 0; col < before.cols(); col++) {
                long place =
                        salt + 1009L * (rect.rows().from() + row) + rect.cols().from() + col;
                after.set(row, col, Math.floorMod(31 * (long) before.get(row, col) + (long) batch + place, MODULUS));
            }
        }
        return after;
    }

    public static Matrix zeros(Rect rect) {
        return Matrix.zeros(rect.rows().length(), rect.cols().length());
    }
}

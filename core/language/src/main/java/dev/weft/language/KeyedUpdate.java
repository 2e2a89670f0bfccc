package dev.weft.language;

import java.util.List;

/**
 * What one iteration does to a {@link KeyedTable}. It changes the rows of the keys that its scattered sums meet, and no
 * others.
 *
 * <p>A scattered sum is the transpose of a sparse input times a matrix with a row for each example. For each key it is
 * first taken within each block of {@link #BLOCK_ROWS} examples, as a chain of fused multiply-adds, and the blocks' sums
 * are then added in ascending order. So however often a key occurs, its owner receives one row for each block.
 *
 * @param operands what the rule needs of the step's own operators
 * @param rule treats each row on its own. It reads the table's slots, and operand n as {@link #slotOf slotOf(n)}
 */
public record KeyedUpdate(KeyedTable table, List<Operand> operands, Step rule) {
    public static final int BLOCK_ROWS = 128;

    /**
     * @param input the sparse input by which the operator's rows are scattered, or {@link #EVERY_KEY} for an operator of
     *     one row that all keys share
     * @param keysPerExample what the planner expects
     */
    public record Operand(int input, int operator, int keysPerExample) {
        public static final int EVERY_KEY = -1;

        public boolean isScattered() {
            return input != EVERY_KEY;
        }
    }

    public static Slot slotOf(int operand) {
        return new Slot("$operand", List.of(operand));
    }
}

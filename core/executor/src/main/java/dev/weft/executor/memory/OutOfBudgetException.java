package dev.weft.executor.memory;

/** A run needed more memory than the planner expected, and more than its node allows. */
public final class OutOfBudgetException extends RuntimeException {
    OutOfBudgetException(long budgetBytes) {
        super("Training needs more than a node's budget of " + budgetBytes / 1_000_000
                + " MB. Add nodes or memory, or make the batch smaller");
    }
}

package dev.weft.language;

import java.util.List;
import java.util.Optional;

/** A recursive program, bound and shape-checked. */
public interface Program {
    /**
     * The step that an iteration computes. Iteration 0 makes the initial state from nothing. Iterations that are alike
     * return the same object.
     */
    Step step(long iteration);

    /** An iteration from which all steps are alike, at least 1. */
    long steadyFrom();

    /**
     * The step that computes {@code PREDICT} for a number of rows at a version, with dropout off. It is evaluated as
     * iteration version + 1.
     */
    Optional<Step> scoring(long version, int rows);

    /** Whether the same state is sure to give the same predictions under both numbers of a version. */
    default boolean scoresAlike(long version, long other) {
        try {
            return scoringOperators(version).equals(scoringOperators(other));
        } catch (ArithmeticException _) {
            // Under one of the numbers there are no predictions at all.
            return false;
        }
    }

    /** The operators that score a version, with the values that their scalars then have. */
    private List<Object> scoringOperators(long version) {
        return scoring(version, 2).map(Step::operators).orElse(List.of()).stream()
                .map(operator -> operator instanceof Operator.Apply(var shape, var formula, var inputs, var scalars)
                        ? List.of(
                                shape,
                                formula,
                                inputs,
                                scalars.stream()
                                        .map(scalar -> scalar.at(version + 1))
                                        .toList())
                        : (Object) operator)
                .toList();
    }

    /** Whether training reads this part of a batch. */
    default boolean reads(Operator.BatchPart part) {
        return step(steadyFrom()).operators().stream()
                .anyMatch(operator -> operator instanceof Operator.Batch batch && batch.part() == part);
    }

    /** The state that has a row for each key. It is the same in all iterations. */
    default List<KeyedTable> keyedTables() {
        return List.of();
    }

    /** Roughly how much heap the program takes. */
    long heapBytes();
}

package dev.weft.training.reshaping;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Where the inputs, the classes and the sparse inputs of one encoding were in an earlier one. A part is empty if it is as it was.
 *
 * @param classes for each class, its earlier position, or {@link #NEW}
 * @param keys the same for each sparse input
 * @param series and for each series
 */
record Carryover(
        Optional<Inputs> inputs,
        Optional<List<Integer>> classes,
        Optional<List<Integer>> keys,
        Optional<List<Integer>> series) {
    static final int NEW = -1;
    static final Carryover UNCHANGED =
            new Carryover(Optional.empty(), Optional.empty(), Optional.empty(), Optional.empty());

    /** So much of an earlier input. */
    record Term(int input, float factor) {}

    /**
     * The dense inputs.
     *
     * @param each what was fed in place of each input. That is nothing for one that is to add nothing yet
     * @param dropped what counts as always fed, in place of the columns that are gone
     */
    record Inputs(List<List<Term>> each, List<Term> dropped) {
        Optional<Inputs> unlessUnchanged(int earlierWidth) {
            return dropped.isEmpty() && each.equals(same(0, earlierWidth)) ? Optional.empty() : Optional.of(this);
        }
    }

    /** Some neighbouring inputs, each of which is carried over as it is. */
    static List<List<Term>> same(int first, int count) {
        return IntStream.range(first, first + count)
                .mapToObj(input -> List.of(new Term(input, 1)))
                .toList();
    }

    static Optional<List<Integer>> unlessUnchanged(List<Integer> positions, int earlierCount) {
        return positions.equals(IntStream.range(0, earlierCount).boxed().toList())
                ? Optional.empty()
                : Optional.of(positions);
    }
}

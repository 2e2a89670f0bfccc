package dev.weft.training.source;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * How many examples a model has been fed in its life.
 *
 * @param ofClasses those of each class that was last thinned, by its position
 * @param ofOthers those of all other classes, which were drawn in their natural proportions
 * @param ofAll those of the jobs since, in which all classes had the same chance
 */
public record DrawnRows(
        @JsonProperty("of") SortedMap<Integer, Long> ofClasses,
        @JsonProperty("rest") long ofOthers,

        @JsonProperty("all") @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        long ofAll) {
    public DrawnRows(SortedMap<Integer, Long> ofClasses, long ofOthers) {
        this(ofClasses, ofOthers, 0);
    }

    public DrawnRows andUniformly(long examples) {
        return new DrawnRows(ofClasses, ofOthers, ofAll + examples);
    }

    /** @param earlierPositions of each class. The counts of the classes that are gone are dropped */
    public DrawnRows moved(List<Integer> earlierPositions) {
        SortedMap<Integer, Long> moved = new TreeMap<>();
        ofClasses.forEach((earlier, count) -> moved.put(earlierPositions.indexOf(earlier), count));
        moved.remove(-1);
        return new DrawnRows(moved, ofOthers, ofAll);
    }

    /**
     * A count for each class, whichever are thinned now. What was counted together is shared out by the classes' sizes.
     *
     * @param sizes the examples in a pass of each class
     */
    public long[] byClass(long[] sizes) {
        long[] counts = new long[sizes.length];
        ofClasses.headMap(sizes.length).forEach((label, count) -> counts[label] = count);
        shareOut(ofOthers, label -> !ofClasses.containsKey(label), sizes, counts);
        shareOut(ofAll, _ -> true, sizes, counts);
        return counts;
    }

    /** The shares add up to the whole, so that a stratum of the same classes goes on exactly where it was. */
    private static void shareOut(long whole, IntPredicate among, long[] sizes, long[] counts) {
        int[] labels = IntStream.range(0, sizes.length).filter(among).toArray();
        long sizeLeft = IntStream.of(labels).mapToLong(label -> sizes[label]).sum();
        long left = whole;
        for (int label : labels) {
            long share = sizes[label] == sizeLeft ? left : (long) ((double) left * sizes[label] / sizeLeft);
            counts[label] += share;
            left -= share;
            sizeLeft -= sizes[label];
        }
    }
}

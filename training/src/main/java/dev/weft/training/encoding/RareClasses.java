package dev.weft.training.encoding;

import dev.weft.training.encoding.PredictionTarget.ClassSize;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** What follows from a label's rare classes, whose rows set the limit to what a network can learn. See journal/rare-rows.md. */
public final class RareClasses {
    /** A class is rare if the average class has over so many times its rows. */
    private static final int SMALLER_BY = 5;

    /** The rate of a smaller class is not known to a tenth, so it does not hold the others back. */
    private static final int ROWS_MIN = 100;

    /** From this many times the usual weight on, a row is always fed in portions. */
    private static final int HEAVY = 6;

    private RareClasses() {}

    /** Their positions. None is known to be rare if an older release fitted the classes. */
    public static BitSet of(PredictionTarget target) {
        BitSet rare = new BitSet();
        if (target instanceof PredictionTarget.Classes classes) {
            List<ClassSize> sizes = classes.fitted();
            double average = sizes.stream().mapToLong(ClassSize::rows).average().orElse(0);
            IntStream.range(0, sizes.size())
                    .filter(at -> SMALLER_BY * sizes.get(at).rows() < average)
                    .forEach(rare::set);
        }
        return rare;
    }

    /** For how much a row counts where a network's capacity is sized by rows. It is 1 unless some class is rare. */
    public static double worthOfARow(PredictionTarget target) {
        if (!(target instanceof PredictionTarget.Classes classes)) {
            return 1;
        }
        var sizes = classes.fitted().stream()
                .mapToLong(ClassSize::rows)
                .filter(rows -> rows > 0)
                .summaryStatistics();
        if (sizes.getCount() < 2) {
            return 1;
        }
        double besideTheLargest = (double) (sizes.getSum() - sizes.getMax()) / (sizes.getCount() - 1);
        double fewest = classes.fitted().stream()
                .mapToDouble(ClassSize::rows)
                .filter(rows -> rows >= ROWS_MIN)
                .reduce(besideTheLargest, Math::min);
        return Math.min(1, SMALLER_BY * fewest / sizes.getAverage());
    }

    /**
     * For each class, how many rows of the commonest one a row of it weighs, if it is both rare and heavy, and else 1. The list is empty if
     * no class is. Such a weight is better added to the class's log odds than learned from the same few rows over and over.
     */
    public static List<Double> boosts(PredictionTarget.Classes classes) {
        List<ClassSize> sizes = classes.fitted();
        if (sizes.isEmpty()) {
            return List.of();
        }
        int commonest = sizes.indexOf(Collections.max(sizes, Comparator.comparingLong(ClassSize::rows)));
        double usual = classes.weights().get(commonest) * sizes.get(commonest).meanWeight();
        BitSet rare = of(classes);
        List<Double> boosts = IntStream.range(0, sizes.size())
                .mapToObj(at -> {
                    double boost = classes.weights().get(at) * sizes.get(at).meanWeight() / usual;
                    return rare.get(at) && boost > HEAVY && Float.isFinite((float) boost) ? boost : 1;
                })
                .toList();
        return boosts.stream().allMatch(boost -> boost == 1) ? List.of() : boosts;
    }
}

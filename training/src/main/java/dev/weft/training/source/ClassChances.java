package dev.weft.training.source;

import dev.weft.training.encoding.PredictionTarget;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How likely the rows of each class are to be drawn, beside each other. See journal/drawing-by-class.md.
 *
 * @param automatic whether a class that has most of the weight is thinned until it has half
 * @param given by the text of a class. The others have 1
 */
public record ClassChances(boolean automatic, SortedMap<String, Double> given) {
    public static final ClassChances EQUAL = new ClassChances(false, new TreeMap<>());
    public static final ClassChances AUTO = new ClassChances(true, new TreeMap<>());

    /** A network that sees its rare rows more often than this learns them by heart. */
    public static final int PASSES_MAX = 2;

    /** A class with less would be thinned by under a half, which saves at most a ninth of the steps. */
    private static final double MOST = 2.0 / 3;

    /** The chances below 1, by the position of their class. */
    public SortedMap<Integer, Double> of(PredictionTarget.Classes classes, double[] weights) {
        SortedMap<Integer, Double> chances = new TreeMap<>();
        given.forEach((name, chance) -> classes.positionOf(name).ifPresent(label -> chances.put(label, chance)));
        double total = Arrays.stream(weights).sum();
        for (int label = 0; automatic && label < weights.length; label++) {
            if (weights[label] >= MOST * total && weights[label] < total) {
                chances.put(label, (total - weights[label]) / weights[label]);
            }
        }
        chances.values().removeIf(chance -> chance == 1);
        return chances;
    }
}

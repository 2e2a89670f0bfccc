package dev.weft.training.encoding;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Finds the inputs of a bag that are not zero, in a time that does not depend on how many inputs it has. It is not
 * thread-safe.
 */
public final class BagCounter {
    private final Feature.Bag bag;
    private final Map<String, Integer> known;
    private List<Double> others = new ArrayList<>();

    /** The weight at each position, which is zero except at the positions that are listed. */
    private final float[] weights;

    private final int[] positions;
    private final boolean[] listed;
    private int size;

    public BagCounter(Feature.Bag bag) {
        this.bag = bag;
        known = FeatureEncoder.positionsOf(bag.terms());
        weights = new float[bag.width()];
        positions = new int[bag.width()];
        listed = new boolean[bag.width()];
    }

    /** Reads one row's bag, and returns how many entries it has. They are in the order of their positions. */
    public int count(Cells cells, int row) {
        for (int entry = 0; entry < size; entry++) {
            weights[positions[entry]] = 0;
            listed[positions[entry]] = false;
        }
        size = 0;

        if (!cells.isNull(row)) {
            cells.terms(row, this::add);
        }
        Arrays.sort(positions, 0, size);
        if (!others.isEmpty() && !bag.ignoresOthers()) {
            // A map's entries come in any order, and the sum must not show it.
            others.sort(null);
            double total = 0;
            for (double weight : others) {
                total += weight;
            }
            positions[size++] = known.size();
            weights[known.size()] = (float) total;
        }
        // A counter is kept for long, and must not keep the room of its longest bag.
        others = new ArrayList<>();
        if (!bag.weights().isEmpty()) {
            scale();
        }
        return size;
    }

    private void scale() {
        boolean empty = true;
        for (int entry = 0; entry < size; entry++) {
            int position = positions[entry];
            if (weights[position] != 0) {
                empty = false;
                weights[position] = bag.weights().get(position).apply(weights[position]);
            }
        }
        if (empty && bag.flagsEmpty()) {
            positions[size++] = bag.width() - 1;
            weights[bag.width() - 1] = 1;
        }
    }

    public int position(int entry) {
        return positions[entry];
    }

    public float weight(int entry) {
        return weights[positions[entry]];
    }

    private void add(String term, double weight) {
        Integer position = known.get(term);
        if (position == null) {
            others.add(weight);
            return;
        }
        if (!listed[position]) {
            listed[position] = true;
            positions[size++] = position;
        }
        weights[position] += (float) weight;
    }
}

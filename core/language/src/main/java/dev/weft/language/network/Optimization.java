package dev.weft.language.network;

import dev.weft.language.network.StandardNetwork.Optimizer;

/**
 * The options that {@code MINIMIZE} applies. The learning rate is not among them, since programs read it as a constant.
 *
 * @param clipNorm the largest length of all gradients together, or 0 for no limit
 * @param provisional whether a step takes two iterations, so that none of them waits for the gradient of the one before it
 * @param baseWidth the width at which a layer gets the whole learning rate, and beyond which it gets less, or 0 if all get it
 * @param averageIterations about how many iterations the average of the weights spans at most, or 0 for no average
 * @param tile the side of the squares that Muon orthogonalises, or 0 with another optimizer
 * @param keyedEpsilon Adam's for the tables that have a row for each key, or 0 for the usual one
 */
public record Optimization(
        Optimizer optimizer,
        double weightDecay,
        double clipNorm,
        RateSchedule schedule,
        boolean provisional,
        int baseWidth,
        int averageIterations,
        int tile,
        double keyedEpsilon) {
    public static final int TILE_DEFAULT = 64;

    /** Early in training, the average spans this part of the iterations so far. */
    private static final int AVERAGED_PART = 10;

    /** With Adam's usual epsilon. */
    public Optimization(
            Optimizer optimizer,
            double weightDecay,
            double clipNorm,
            RateSchedule schedule,
            boolean provisional,
            int baseWidth,
            int averageIterations,
            int tile) {
        this(optimizer, weightDecay, clipNorm, schedule, provisional, baseWidth, averageIterations, tile, 0);
    }

    /** With one rate for all tables, and no average. */
    public Optimization(
            Optimizer optimizer, double weightDecay, double clipNorm, RateSchedule schedule, boolean provisional) {
        this(
                optimizer,
                weightDecay,
                clipNorm,
                schedule,
                provisional,
                0,
                0,
                optimizer == Optimizer.MUON ? TILE_DEFAULT : 0);
    }

    /** The usual optimization, with one step in each iteration. */
    public Optimization(Optimizer optimizer, double weightDecay, double clipNorm, RateSchedule schedule) {
        this(optimizer, weightDecay, clipNorm, schedule, false);
    }

    public Optimization withProvisionalUpdate() {
        return new Optimization(
                optimizer, weightDecay, clipNorm, schedule, true, baseWidth, averageIterations, tile, keyedEpsilon);
    }

    public Optimization withBaseWidth(int width) {
        return new Optimization(
                optimizer, weightDecay, clipNorm, schedule, provisional, width, averageIterations, tile, keyedEpsilon);
    }

    public Optimization averagedOver(int iterations) {
        return new Optimization(
                optimizer, weightDecay, clipNorm, schedule, provisional, baseWidth, iterations, tile, keyedEpsilon);
    }

    public boolean averages() {
        return averageIterations > 0;
    }

    boolean treatsAllTablesAlike() {
        return baseWidth == 0 && optimizer != Optimizer.MUON;
    }

    /**
     * A layer's rate in the recursive language. Adam and Muon move every weight about as far, and mostly in concert, so a
     * unit's sum would move in proportion to its number of terms.
     */
    String rate(Layer layer, String iteration) {
        boolean wide = baseWidth > 0 && layer.width() > baseWidth;
        return schedule.text(iteration) + (wide ? " * %d / %d".formatted(baseWidth, layer.width()) : "");
    }

    /** The share that an iteration's weights get in the average, in the recursive language. */
    String shareOfNewest(String iteration) {
        return "greatest(1e0 / %d, %de0 / (%s + %d))"
                .formatted(averageIterations, AVERAGED_PART, iteration, AVERAGED_PART - 1);
    }

    public static Optimization of(Optimizer optimizer, double weightDecay) {
        return new Optimization(optimizer, weightDecay, 0, RateSchedule.CONSTANT);
    }

    public enum DecayShape {
        COSINE,
        LINEAR,
        /** As one over the root of the iterations, which needs no last iteration to aim for. */
        ROOT
    }

    /**
     * The rate rises in a straight line, then falls, and then stays. It depends on the iteration's number, which is the
     * version's, so each run of training goes on where the last one stopped.
     *
     * @param decayTo the share of the learning rate that is left when the decay ends
     */
    public record RateSchedule(int warmupIterations, int decayIterations, DecayShape decayShape, double decayTo) {
        public static final RateSchedule CONSTANT = new RateSchedule(0, 0, DecayShape.COSINE, 1);

        /** The rate in the recursive language, as a product that needs no parentheses on the left of another. */
        String text(String iteration) {
            String rate = StandardNetwork.LEARNING_RATE;
            if (warmupIterations > 0) {
                rate += " * least(1, %s / %de0)".formatted(iteration, warmupIterations);
            }
            if (decayIterations > 0) {
                String progress =
                        "greatest(0, %s - %d) / %de0".formatted(iteration, warmupIterations + 1L, decayIterations);
                rate += switch (decayShape) {
                    case COSINE ->
                        " * (%1$s + (1 - %1$s) * (1 + cos(pi() * least(1, %2$s))) / 2)".formatted(decayTo, progress);
                    case LINEAR -> " * (%1$s + (1 - %1$s) * (1 - least(1, %2$s)))".formatted(decayTo, progress);
                    case ROOT -> " * greatest(%s, 1 / sqrt(1 + %s))".formatted(decayTo, progress);
                };
            }
            return rate;
        }
    }
}

package dev.weft.language.network;

import dev.weft.language.network.StandardNetwork.Optimizer;

/**
 * The options that {@code MINIMIZE} applies. The learning rate is not among them, since programs read it as a constant.
 *
 * @param clipNorm the largest length of all gradients together, or 0 for no limit
 * @param provisional whether a step takes two iterations, so that none of them waits for the gradient of the one before it
 */
public record Optimization(
        Optimizer optimizer, double weightDecay, double clipNorm, RateSchedule schedule, boolean provisional) {
    /** The usual optimization, with one step in each iteration. */
    public Optimization(Optimizer optimizer, double weightDecay, double clipNorm, RateSchedule schedule) {
        this(optimizer, weightDecay, clipNorm, schedule, false);
    }

    public Optimization withProvisionalUpdate() {
        return new Optimization(optimizer, weightDecay, clipNorm, schedule, true);
    }

    public static Optimization of(Optimizer optimizer, double weightDecay) {
        return new Optimization(optimizer, weightDecay, 0, RateSchedule.CONSTANT);
    }

    public enum DecayShape {
        COSINE,
        LINEAR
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
                String progress = "least(1, greatest(0, %s - %d) / %de0)"
                        .formatted(iteration, warmupIterations + 1L, decayIterations);
                String left = switch (decayShape) {
                    case COSINE -> "(1 + cos(pi() * %s)) / 2".formatted(progress);
                    case LINEAR -> "(1 - %s)".formatted(progress);
                };
                rate += " * (%s + (1 - %s) * %s)".formatted(decayTo, decayTo, left);
            }
            return rate;
        }
    }
}

package dev.weft.training.model;

import static dev.weft.training.model.ModelException.invalid;
import static dev.weft.training.model.OptionValues.nameOf;

import dev.weft.language.network.Optimization;
import dev.weft.language.network.Optimization.DecayShape;
import dev.weft.language.network.Optimization.RateSchedule;
import dev.weft.language.network.StandardNetwork.Optimizer;
import java.util.List;
import java.util.Map;

/** Reads and prints the options that {@code MINIMIZE} applies. */
final class OptimizerOptions {
    static final List<String> ALTERABLE =
            List.of("weight_decay", "clip_norm", "warmup_iterations", "decay_iterations", "decay_shape", "decay_to");
    static final List<String> NAMES = OptionValues.concat(List.of("optimizer", "provisional_update"), ALTERABLE);

    /** AdamW's default decay, which is PyTorch's. Without a decay, AdamW would be Adam. */
    private static final double ADAMW_DECAY = 0.01;
    /** The default of {@code decay_to}. With 0, a model that is trained every night would stop learning without a word. */
    private static final double DECAY_TO = 0.1;

    private OptimizerOptions() {}

    static Optimization from(OptionValues values) {
        Optimizer optimizer = values.choice("optimizer", Optimizer.class).orElse(Optimizer.ADAM);
        return new Optimization(
                optimizer,
                // Weight decay counters overfitting. It is off, except with AdamW, because the right amount depends on
                // the data. Set it when the training loss falls while the held-out loss rises. See
                // docs/standard-network.md.
                values.number("weight_decay", decay -> decay >= 0, "a number of at least 0")
                        .orElse(optimizer == Optimizer.ADAMW ? ADAMW_DECAY : 0),
                // Clipping steadies a loss that jumps about or becomes NaN, so set it then. It is off for its price:
                // every node must finish its gradient before any weight changes, which cost 7% of the simulated speed
                // on 25 nodes and about 3% on 100. In the one trial, a residual network learned no sooner with it. See
                // journal/derived-gradients.md.
                values.number("clip_norm", norm -> norm >= 0, "a positive number, or 0 for no clipping")
                        .orElse(0.0),
                schedule(values),
                // This lets nodes work on two batches at once. In the simulator it was about 1.05 times as fast on
                // nodes of one core, 1.13 times on 100 nodes of four, and 1.21 to 1.25 times on 400 of four. It is off
                // because at Adam's best rate two seeds of three needed over 1.25 times the steps. Turn it on for a
                // hundred nodes or more, with SGD or a moderate rate. See journal/provisional-update.md.
                values.flag("provisional_update").orElse(false));
    }

    private static RateSchedule schedule(OptionValues values) {
        // A warm-up steadies the first iterations, and a decay lowers the rate later. Both are off because their
        // lengths depend on the job's. Add a warm-up when the loss jumps about or becomes NaN, and a decay when you
        // know for how many iterations the rate should fall. See docs/standard-network.md.
        int warmup = iterations(values, "warmup_iterations");
        int decay = iterations(values, "decay_iterations");
        DecayShape shape = values.choice("decay_shape", DecayShape.class).orElse(DecayShape.COSINE);
        double decayTo = values.number("decay_to", share -> share >= 0 && share <= 1, "a share from 0 to 1")
                .orElse(DECAY_TO);
        if (!values.has("decay_iterations") && (values.has("decay_shape") || values.has("decay_to"))) {
            throw invalid("Options 'decay_shape' and 'decay_to' need 'decay_iterations'");
        }
        return decay > 0
                ? new RateSchedule(warmup, decay, shape, decayTo)
                : new RateSchedule(warmup, 0, RateSchedule.CONSTANT.decayShape(), RateSchedule.CONSTANT.decayTo());
    }

    private static int iterations(OptionValues values, String name) {
        return values.number(name, count -> count >= 0 && count == (int) count, "a whole number of at least 0")
                .orElse(0.0)
                .intValue();
    }

    /** Adds the optimizer's options, except those that are switched off. */
    static void addTo(Map<String, Object> values, Optimization options) {
        values.put("optimizer", nameOf(options.optimizer()));
        values.put("weight_decay", options.weightDecay());
        if (options.clipNorm() > 0) {
            values.put("clip_norm", options.clipNorm());
        }
        if (options.provisional()) {
            values.put("provisional_update", true);
        }
        RateSchedule schedule = options.schedule();
        if (schedule.warmupIterations() > 0) {
            values.put("warmup_iterations", (long) schedule.warmupIterations());
        }
        if (schedule.decayIterations() > 0) {
            values.put("decay_iterations", (long) schedule.decayIterations());
            values.put("decay_shape", nameOf(schedule.decayShape()));
            values.put("decay_to", schedule.decayTo());
        }
    }
}

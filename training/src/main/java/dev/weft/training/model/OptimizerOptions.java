package dev.weft.training.model;

import static dev.weft.training.model.ModelException.invalid;
import static dev.weft.training.model.OptionValues.nameOf;

import dev.weft.language.network.Optimization;
import dev.weft.language.network.Optimization.DecayShape;
import dev.weft.language.network.Optimization.RateSchedule;
import dev.weft.language.network.StandardNetwork.Optimizer;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Reads and prints the options that {@code MINIMIZE} applies.
 *
 * <p>The optimizers {@code 'auto'} and {@code 'muon'} bring <em>the recipe</em>: defaults for the rate, its schedule, the base width and the
 * average that were chosen together, in journal/recipe.md. The others have PyTorch's defaults, and nothing more.
 */
final class OptimizerOptions {
    static final String EMBEDDING_EPSILON = "embedding_epsilon";
    static final List<String> ALTERABLE = List.of(
            "weight_decay",
            "clip_norm",
            "warmup_iterations",
            "decay_iterations",
            "decay_shape",
            "decay_to",
            EMBEDDING_EPSILON);
    static final List<String> NAMES = OptionValues.concat(
            List.of("optimizer", "provisional_update", "base_width", "average_iterations", "muon_tile"), ALTERABLE);

    /** AdamW's default decay, which is PyTorch's. Without a decay, AdamW would be Adam. */
    private static final double ADAMW_DECAY = 0.01;
    /** The default of {@code decay_to}. With 0, a model that is trained every night would stop learning without a word. */
    private static final double DECAY_TO = 0.1;

    private static final double PLAIN_RATE = 0.001;
    private static final double RECIPE_RATE = 0.003;
    private static final RateSchedule RECIPE_SCHEDULE = new RateSchedule(10, 1000, DecayShape.ROOT, DECAY_TO);
    private static final int RECIPE_BASE_WIDTH = 128;
    private static final int RECIPE_AVERAGE = 1000;
    /** Muon costs the same whatever the batch. With fewer rows than this, it costs more time than it saves. */
    private static final int MUON_BATCH_MIN = 1024;
    /** Between layers no wider than this there is little to orthogonalise, beside all else that an iteration does. */
    private static final int NARROW = 256;

    private static final int MUON_BATCH_MIN_IF_NARROW = 256;
    /** Tiles of twice the side save about a tenth of the steps, and from this batch on they cost less than that. */
    private static final int LARGE_TILE_BATCH_MIN = 2048;

    /** The values of the option {@code optimizer}. A model keeps the one that AUTO chose for it. */
    private enum Choice {
        AUTO,
        SGD,
        MOMENTUM,
        ADAM,
        ADAMW,
        MUON;

        /** A rate means something only for an optimizer, and a rate that comes alone is Adam's. */
        static Choice in(OptionValues values) {
            return values.choice("optimizer", Choice.class).orElse(values.has("learning_rate") ? ADAM : AUTO);
        }

        boolean bringsRecipe() {
            return this == AUTO || this == MUON;
        }

        Optimizer optimizer(OptionValues values, int batchSize) {
            if (this != AUTO) {
                return Optimizer.valueOf(name());
            }
            boolean narrow = values.widths("hidden").orElse(List.of()).stream().allMatch(width -> width <= NARROW);
            return batchSize < (narrow ? MUON_BATCH_MIN_IF_NARROW : MUON_BATCH_MIN) ? Optimizer.ADAM : Optimizer.MUON;
        }
    }

    private OptimizerOptions() {}

    /** Whether a statement's options leave it to Weft which optimizer the model gets. */
    static boolean leaveTheChoice(Map<String, Object> given) {
        return !given.containsKey("muon_tile")
                && Choice.in(new OptionValues(given, List.copyOf(given.keySet()))) == Choice.AUTO;
    }

    static double learningRate(OptionValues values, boolean minimizes) {
        return values.number("learning_rate", rate -> rate >= 0, "a number of at least 0")
                .orElse(minimizes && Choice.in(values).bringsRecipe() ? RECIPE_RATE : PLAIN_RATE);
    }

    static Optimization from(OptionValues values, int batchSize) {
        boolean recipe = Choice.in(values).bringsRecipe();
        Optimizer optimizer = Choice.in(values).optimizer(values, batchSize);
        int baseWidth = whole(values, "base_width", recipe ? RECIPE_BASE_WIDTH : 0);
        if (baseWidth > 0 && (optimizer == Optimizer.SGD || optimizer == Optimizer.MOMENTUM)) {
            throw invalid("Option 'base_width' needs the optimizer 'adam', 'adamw' or 'muon'");
        }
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
                schedule(values, recipe ? RECIPE_SCHEDULE : RateSchedule.CONSTANT),
                // This lets nodes work on two batches at once. In the simulator it was about 1.05 times as fast on
                // nodes of one core, 1.13 times on 100 nodes of four, and 1.21 to 1.25 times on 400 of four. It is off
                // because at Adam's best rate two seeds of three needed over 1.25 times the steps. Turn it on for a
                // hundred nodes or more, with SGD or a moderate rate. See journal/provisional-update.md.
                values.flag("provisional_update").orElse(false),
                baseWidth,
                whole(values, "average_iterations", recipe ? RECIPE_AVERAGE : 0),
                tile(values, optimizer, batchSize),
                // With Adam's own, the vector of a key without a rare row moves as fast as any, and rare rows are
                // learned by heart. A new model with a rare class gets a larger one. It is off for the others, whose
                // keys it would slow. See journal/rare-rows.md.
                values.number(EMBEDDING_EPSILON, epsilon -> epsilon >= 0, "a number of at least 0")
                        .orElse(0.0));
    }

    private static int tile(OptionValues values, Optimizer optimizer, int batchSize) {
        if (optimizer != Optimizer.MUON && values.has("muon_tile")) {
            throw invalid("Option 'muon_tile' needs optimizer = 'muon'");
        }
        return values.number("muon_tile", side -> side == 32 || side == 64 || side == 128, "32, 64 or 128")
                .map(Double::intValue)
                .orElse(
                        optimizer != Optimizer.MUON
                                ? 0
                                : Optimization.TILE_DEFAULT * (batchSize < LARGE_TILE_BATCH_MIN ? 1 : 2));
    }

    private static RateSchedule schedule(OptionValues values, RateSchedule usual) {
        // A warm-up steadies the first iterations, and a decay lowers the rate later. Without the recipe both are
        // off, as in PyTorch. Add a warm-up when the loss jumps about or becomes NaN, and a decay when you
        // know for how many iterations the rate should fall. See docs/standard-network.md.
        int warmup = whole(values, "warmup_iterations", usual.warmupIterations());
        int decay = whole(values, "decay_iterations", usual.decayIterations());
        DecayShape shape = values.choice("decay_shape", DecayShape.class)
                .orElse(values.has("decay_iterations") ? DecayShape.COSINE : usual.decayShape());
        double decayTo = values.number("decay_to", share -> share >= 0 && share <= 1, "a share from 0 to 1")
                .orElse(DECAY_TO);
        if (!values.has("decay_iterations") && (values.has("decay_shape") || values.has("decay_to"))) {
            throw invalid("Options 'decay_shape' and 'decay_to' need 'decay_iterations'");
        }
        return decay > 0
                ? new RateSchedule(warmup, decay, shape, decayTo)
                : new RateSchedule(warmup, 0, RateSchedule.CONSTANT.decayShape(), RateSchedule.CONSTANT.decayTo());
    }

    private static int whole(OptionValues values, String name, int usual) {
        return values.number(name, count -> count >= 0 && count == (int) count, "a whole number of at least 0")
                .map(Double::intValue)
                .orElse(usual);
    }

    /** Adds the optimizer's options, except those that are switched off and would be so anyway. */
    static void addTo(Map<String, Object> values, Optimization options) {
        values.put("optimizer", nameOf(options.optimizer()));
        values.put("weight_decay", options.weightDecay());
        if (options.clipNorm() > 0) {
            values.put("clip_norm", options.clipNorm());
        }
        if (options.keyedEpsilon() > 0) {
            values.put(EMBEDDING_EPSILON, options.keyedEpsilon());
        }
        if (options.provisional()) {
            values.put("provisional_update", true);
        }
        boolean muon = options.optimizer() == Optimizer.MUON;
        if (muon) {
            values.put("muon_tile", (long) options.tile());
        }
        if (muon || options.baseWidth() > 0) {
            values.put("base_width", (long) options.baseWidth());
        }
        if (muon || options.averages()) {
            values.put("average_iterations", (long) options.averageIterations());
        }
        RateSchedule schedule = options.schedule();
        if (muon || schedule.warmupIterations() > 0) {
            values.put("warmup_iterations", (long) schedule.warmupIterations());
        }
        if (muon || schedule.decayIterations() > 0) {
            values.put("decay_iterations", (long) schedule.decayIterations());
        }
        if (schedule.decayIterations() > 0) {
            values.put("decay_shape", nameOf(schedule.decayShape()));
            values.put("decay_to", schedule.decayTo());
        }
    }

    /** The options that only other optimizers take. */
    static List<String> refusedBy(String optimizer) {
        return switch (optimizer.toLowerCase(Locale.ROOT)) {
            case "muon" -> List.of();
            case "sgd", "momentum" -> List.of("muon_tile", "base_width");
            default -> List.of("muon_tile");
        };
    }
}

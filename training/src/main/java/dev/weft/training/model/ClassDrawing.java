package dev.weft.training.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weft.language.network.ClassShares;
import dev.weft.language.network.StandardNetwork;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.PredictionTarget.ClassSize;
import dev.weft.training.encoding.RareClasses;
import dev.weft.training.source.ClassChances;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;

/**
 * The option {@code class_chances}.
 *
 * @param shares as they were when the model was created. A statement does not give them
 * @param calibrated whether the model was created with a rare class, or a refit has found a rare one
 */
public record ClassDrawing(
        ClassChances chances,
        ClassShares shares,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean calibrated) {
    static final String NAME = "class_chances";

    /** Each class that is named has an order and a window of its own. */
    private static final int NAMED_MAX = 8;

    /** A smaller source has used its rare rows up within a few batches, and one of three lost by it. See journal/drawing-by-class.md. */
    private static final long ROWS_MIN = 10_000;

    /** With fewer rare rows in a batch, the usual recipe predicts their class too low. The same entry has the figures. */
    private static final int RARE_ROWS_ENOUGH = 16;

    /** The rate falls no further below this many, since the thinned batches must still be learned from. */
    private static final double RARE_ROWS_MIN = 0.5;

    /** As the other classes' share nears this, biases at 0 no longer hold training back, and the usual decay serves. */
    private static final double SHARE_NOT_RARE = 0.2;

    /** A class is worth a second forward pass if it has fewer rows in a batch, and is so many times smaller than the average class. */
    private static final int CALIBRATED_BELOW = 4;

    /** About the gradient of so many rare rows. It fades as the class grows beyond that worth. See journal/rare-rows.md. */
    private static final double EPSILON_IN_ROWS = 2.56;

    /** A key may carry all the risk in a few dozen rows, which the epsilon of words would take ten epochs to learn. */
    private static final double KEYS_MOVE_FASTER_BY = 10;

    private static final double WORTH_FOR_FULL_EPSILON = 0.07;

    private static final int DECAY_MIN = 4;

    private static final double CHANCE_MIN = 1e-12;

    static Optional<ClassDrawing> from(OptionValues values) {
        if (!values.has(NAME)) {
            return Optional.empty();
        }
        return Optional.of(new ClassDrawing(
                values.isText(NAME) ? named(values.text(NAME).orElseThrow()) : given(values),
                ClassShares.UNKNOWN,
                false));
    }

    private static ClassChances named(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "auto" -> ClassChances.AUTO;
            case "equal" -> ClassChances.EQUAL;
            default -> throw refusal();
        };
    }

    private static ClassChances given(OptionValues values) {
        SortedMap<String, Double> chances;
        try {
            chances = values.weights(NAME);
        } catch (ModelException _) {
            throw refusal();
        }
        if (chances.size() > NAMED_MAX
                || chances.values().stream().anyMatch(chance -> chance > 1 || chance < CHANCE_MIN)) {
            throw refusal();
        }
        return new ClassChances(false, chances);
    }

    private static ModelException refusal() {
        return ModelException.invalid(
                "Option '%s' must be 'auto', 'equal', or a map from at most %d classes to chances above 0 and up to 1, such as MAP(ARRAY[false], ARRAY[0.05])",
                NAME, NAMED_MAX);
    }

    /** Whether a new model that names no chances is drawn by class. */
    static boolean suits(Encoding encoding) {
        return encoding.target().orElse(null) instanceof PredictionTarget.Classes classes
                && (!RareClasses.boosts(classes).isEmpty()
                        || (encoding.rows() >= ROWS_MIN
                                && !ClassChances.AUTO
                                        .of(classes, classes.fittedWeights())
                                        .isEmpty()));
    }

    /**
     * What changes in the recipe where a batch has few rare rows, once the chances are equal. Muon's steps have one size, so it
     * undercounts those rows. And they make the logits noisy, whose average then gives too low a probability.
     *
     * @param given the options that the model's statement names, which stay
     */
    static Map<String, Object> recipeFor(
            ModelOptions options, PredictionTarget.Classes classes, Map<String, Object> given) {
        Map<String, Object> changes = new HashMap<>();
        if (!options.drawsByClass() || !OptimizerOptions.leaveTheChoice(given)) {
            return changes;
        }
        if (starvesMuon(options, classes)) {
            changes.put("optimizer", "adam");
        }
        DoubleSummaryStatistics rows = rowsInABatch(options, classes);
        double rare = rows.getSum() - rows.getMax();
        if (rows.getCount() > 1 && rare < RARE_ROWS_ENOUGH && !given.containsKey("learning_rate")) {
            double rate = options.learningRate() * Math.sqrt(Math.max(rare, RARE_ROWS_MIN) / RARE_ROWS_ENOUGH);
            changes.put("learning_rate", Math.round(rate * 1e4) / 1e4);
        }
        if (rows.getCount() > 1 && !given.containsKey("learning_rate") && !given.containsKey("decay_iterations")) {
            changes.put("decay_iterations", decayFor(options, classes, rare));
        }
        return changes;
    }

    /**
     * The rate starts to fall once the rare rows are used up, since a network that starts at the shares goes on to learn them by heart.
     * A rate that is lower already falls later, so that all end on one curve.
     */
    private static long decayFor(ModelOptions options, PredictionTarget.Classes classes, double rareInABatch) {
        int usual = options.optimization().orElseThrow().schedule().decayIterations();
        double share = rareInABatch / options.batchSize();
        double rareRows =
                share * classes.fitted().stream().mapToLong(ClassSize::rows).sum();
        double thinned = ClassChances.PASSES_MAX * rareRows / (options.batchSize() / 2.0);
        double byShare = usual * (share / SHARE_NOT_RARE) * (share / SHARE_NOT_RARE);
        double later = RARE_ROWS_ENOUGH / Math.clamp(rareInABatch, RARE_ROWS_MIN, RARE_ROWS_ENOUGH);
        return Math.min(usual, Math.round(later * Math.max(DECAY_MIN, Math.max(thinned, byShare))));
    }

    /** The epsilon under which a key's vector moves by the rare rows that it has, or none. Newcomers are told apart only by the usual one. */
    static Map<String, Object> epsilonFor(
            ModelOptions options, Encoding encoding, PredictionTarget.Classes classes, Map<String, Object> given) {
        double worth = RareClasses.worthOfARow(classes);
        boolean newcomers = encoding.embedded().stream().anyMatch(keys -> keys.maskRate() == keys.nullRate());
        if (worth == 1
                || options.inputs().sparseInputs() == 0
                || (newcomers && encoding.texts().isEmpty())
                || given.containsKey(OptimizerOptions.EMBEDDING_EPSILON)
                || !OptimizerOptions.leaveTheChoice(given)) {
            return Map.of();
        }
        double rarity = Math.min(1, WORTH_FOR_FULL_EPSILON / worth);
        double inRows = encoding.texts().isEmpty() ? EPSILON_IN_ROWS / KEYS_MOVE_FASTER_BY : EPSILON_IN_ROWS;
        double epsilon = rarity * rarity * inRows / options.batchSize();
        return Map.of(OptimizerOptions.EMBEDDING_EPSILON, new BigDecimal(epsilon, new MathContext(2)).doubleValue());
    }

    /** Whether some class is so rare that the average would predict it too low. */
    static boolean needsCalibration(ModelOptions options, Encoding encoding, PredictionTarget.Classes classes) {
        DoubleSummaryStatistics rows = rowsInABatch(options, classes);
        return encoding.rows() >= ROWS_MIN
                && options.optimization().orElseThrow().averages()
                && rows.getMin() < Math.min(CALIBRATED_BELOW, rows.getAverage() / CALIBRATED_BELOW);
    }

    static boolean starvesMuon(ModelOptions options, PredictionTarget.Classes classes) {
        return options.optimization().orElseThrow().optimizer() == Optimizer.MUON
                && rowsInABatch(options, classes).getMin() < RARE_ROWS_ENOUGH;
    }

    /** Of each class that has any, with equal chances. */
    private static DoubleSummaryStatistics rowsInABatch(ModelOptions options, PredictionTarget.Classes classes) {
        double all = classes.fitted().stream().mapToLong(ClassSize::rows).sum();
        return classes.fitted().stream()
                .filter(size -> size.rows() > 0)
                .mapToDouble(size -> size.rows() / all * options.batchSize())
                .summaryStatistics();
    }

    StandardNetwork.Classes inNetwork() {
        return isUnequal() || calibrated
                ? new StandardNetwork.Classes(isUnequal(), shares, calibrated)
                : StandardNetwork.Classes.ALIKE;
    }

    boolean isUnequal() {
        return !chances.equals(ClassChances.EQUAL);
    }

    Object value() {
        return chances.automatic() ? "auto" : isUnequal() ? chances.given() : "equal";
    }
}

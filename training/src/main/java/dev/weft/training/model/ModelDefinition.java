package dev.weft.training.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weft.language.Precision;
import dev.weft.language.network.ClassShares;
import dev.weft.language.syntax.ProgramParser;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.InputOptions;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.source.SourceQuery;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What {@code SHOW CREATE MODEL} prints.
 *
 * @param program the text after {@code USING RECURSIVE}, as it was written or as the options expanded to it
 * @param transform the select list that derives the model's columns from those of its query, in training and in scoring
 * @param evenTies whether all tables that tie for the maximum of a union get equal shares of its gradient. A model that is older
 *     than this rule goes on to share it out in pairs
 * @param precisionByWidth whether nobody has named the precision, so that it is chosen again for other layers
 * @param fixedGrid whether it had 8 bits before format 5, and nobody has named its precision since. Its errors may need the room that they had then
 */
public record ModelDefinition(
        ModelOptions options,
        SourceQuery source,
        String program,
        Optional<String> transform,
        boolean evenTies,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean precisionByWidth,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean fixedGrid) {
    /** A name that no column of a user's has. */
    public static final String HELD_OUT = "$held out 9c4e71b0";

    private static final long ROWS_FOR_A_SECOND_LAYER = 10_000;

    public static ModelDefinition of(Map<String, Object> options, SourceQuery source, Optional<String> ownProgram) {
        Map<String, Object> given = new LinkedHashMap<>(options);
        if (ownProgram.isPresent()) {
            if (ProgramParser.hasMinimize(ownProgram.get())) {
                given.putIfAbsent("optimizer", "adam");
            } else {
                refuseOptimizerOptions(options);
            }
        }
        ModelOptions checked = ModelOptions.from(given, ownProgram.isPresent());
        return new ModelDefinition(
                checked, source, ownProgram.or(checked::expansion).orElseThrow(), Optional.empty(), true, false, false);
    }

    public ModelDefinition transforming(Optional<String> selectList) {
        return new ModelDefinition(options, source, program, selectList, evenTies, precisionByWidth, fixedGrid);
    }

    /**
     * This definition with the keys, texts and series that the encoding has found by itself added to the options, and so to the program.
     */
    public ModelDefinition fittedTo(Encoding encoding) {
        InputOptions given = options.inputs();
        if (encoding.embedded().size() == given.embed().size()
                && encoding.series().size() == given.series().size()) {
            return this;
        }
        return reshaped(Map.copyOf(encoding.optionsForColumns()));
    }

    /** This definition with the default layers for so many rows. A small source overfits a second; see journal/bins-and-rare-keys.md. */
    public ModelDefinition withLayersFor(long rows) {
        return options.network()
                .filter(_ -> rows < ROWS_FOR_A_SECOND_LAYER)
                .map(shape ->
                        withOption("hidden", List.of(shape.hidden().getFirst().longValue())))
                .orElse(this);
    }

    /**
     * A new model's definition, which is drawn by class if its source suits that and nobody has said otherwise.
     *
     * @param given the options that its statement names
     */
    public ModelDefinition drawingFrom(Encoding encoding, Map<String, Object> given) {
        if (options.network().isEmpty()
                || !(encoding.target().orElse(null) instanceof PredictionTarget.Classes classes)) {
            return this;
        }
        boolean suited = options.drawing().isEmpty() && ClassDrawing.suits(encoding);
        ModelDefinition drawn = suited ? reshaped(Map.of(ClassDrawing.NAME, "auto")) : this;
        return drawn.reshaped(ClassDrawing.recipeFor(drawn.options, classes, given))
                .reshaped(ClassDrawing.epsilonFor(options, encoding, classes, given))
                .startingAfresh(encoding);
    }

    /** This definition with the first biases and the calibration of a new model with its options. No statement names those. */
    public ModelDefinition startingAfresh(Encoding encoding) {
        if (options.network().isEmpty()
                || !(encoding.target().orElse(null) instanceof PredictionTarget.Classes classes)) {
            return this;
        }
        if (ClassDrawing.needsCalibration(options, encoding, classes)) {
            return calibratedTo(classes);
        }
        return options.drawing().isEmpty() ? this : startingAtSharesOf(classes, false);
    }

    /** This definition after a refit, which is calibrated if a rare class has come. Its recipe was chosen without that class. */
    public ModelDefinition calibratedForNewRarity(Encoding old, Encoding now) {
        return options.network().isPresent()
                        && old.target().orElse(null) instanceof PredictionTarget.Classes were
                        && now.target().orElse(null) instanceof PredictionTarget.Classes classes
                        && ClassDrawing.needsCalibration(options, now, classes)
                        && (classes.width() > were.width() || !ClassDrawing.needsCalibration(options, old, were))
                ? calibratedTo(classes)
                : this;
    }

    private ModelDefinition calibratedTo(PredictionTarget.Classes classes) {
        return (options.drawing().isPresent() ? this : reshaped(Map.of(ClassDrawing.NAME, "equal")))
                .startingAtSharesOf(classes, true);
    }

    /** The shares are kept by position, so they must be taken anew whenever the classes are fitted or moved. */
    public ModelDefinition startingAtSharesOf(Encoding encoding) {
        if (options.network().isEmpty()
                || options.drawing().isEmpty()
                || !(encoding.target().orElse(null) instanceof PredictionTarget.Classes classes)) {
            return this;
        }
        return startingAtSharesOf(classes, options.isCalibrated());
    }

    private ModelDefinition startingAtSharesOf(PredictionTarget.Classes classes, boolean calibrated) {
        // Biases that start at 0 overrate a rare class for thousands of steps, which makes up for what Muon misses.
        boolean atZero = classes.fitted().isEmpty() || (!calibrated && ClassDrawing.starvesMuon(options, classes));
        ModelOptions started =
                options.startingAt(atZero ? ClassShares.UNKNOWN : ClassShares.of(classes.fittedWeights()), calibrated);
        return new ModelDefinition(
                started, source, started.expansion().orElseThrow(), transform, evenTies, precisionByWidth, fixedGrid);
    }

    private ModelDefinition withOption(String name, Object value) {
        Map<String, Object> values = options.values();
        values.put(name, value);
        return of(values, source, Optional.empty()).transforming(transform);
    }

    public ModelDefinition altered(Map<String, Object> changes) {
        ModelOptions altered = options.altered(changes);
        if (options.optimization().isEmpty()) {
            refuseOptimizerOptions(changes);
        }
        // The text of a network from the first release has its optimizer written into it, and gives the same bits as
        // today's.
        boolean sameNetwork = altered.network().isEmpty()
                || (altered.network().equals(options.network())
                        && altered.optimization().equals(options.optimization())
                        && altered.drawsByClass() == options.drawsByClass());
        return new ModelDefinition(
                altered,
                source,
                sameNetwork ? program : altered.expansion().orElseThrow(),
                transform,
                evenTies,
                precisionByWidth && !changes.containsKey("precision"),
                fixedGrid && !changes.containsKey("precision"));
    }

    /** This definition with other options for its network or its optimizer, which the state of its versions may not suit. */
    public ModelDefinition reshaped(Map<String, Object> changes) {
        if (options.optimization().isEmpty()) {
            refuseOptimizerOptions(changes);
        }
        ModelOptions changed = options.with(changes);
        return new ModelDefinition(
                changed,
                source,
                changed.expansion().orElse(program),
                transform,
                evenTies,
                precisionByWidth && !changes.containsKey("precision"),
                fixedGrid && !changes.containsKey("precision"));
    }

    /** This definition with another query and transform, and with other options for its inputs. */
    public ModelDefinition refitted(SourceQuery query, Optional<String> selectList, Map<String, Object> changes) {
        ModelOptions.requireRefittable(changes.keySet());
        ModelDefinition changed = reshaped(changes);
        return new ModelDefinition(
                changed.options, query, changed.program, selectList, evenTies, precisionByWidth, fixedGrid);
    }

    /** This definition, ready to train on. Before format 5, a standard network's text divided each batch by its own weights. */
    ModelDefinition renewed() {
        String text = options.expansion().filter(_ -> options.weighsRows()).orElse(program);
        return new ModelDefinition(options, source, text, transform, evenTies, precisionByWidth, fixedGrid);
    }

    /** A definition from before format 5, with the grid for errors that it was trained on. */
    ModelDefinition keepingItsGrid() {
        return new ModelDefinition(
                options, source, program, transform, evenTies, precisionByWidth, options.precision() == Precision.INT8);
    }

    ModelDefinition withPrecisionByWidth(String precision) {
        return new ModelDefinition(
                options.altered(Map.of("precision", precision)), source, program, transform, evenTies, true, false);
    }

    /** Whether the two differ only in options that leave the shape and the meaning of the state as they are. */
    boolean canBeAlteredTo(ModelDefinition other) {
        return options.fixedValues().equals(other.options.fixedValues())
                && options.isCalibrated() == other.options.isCalibrated()
                && source.equals(other.source)
                && transform.equals(other.transform)
                && (options.network().isPresent() || program.equals(other.program));
    }

    /** The same model, as if it had been created with a text of its own that means the same as its program. */
    public ModelDefinition writtenAs(String text) {
        return new ModelDefinition(
                options.withoutNetwork(ProgramParser.hasMinimize(text)),
                source,
                text,
                transform,
                evenTies,
                precisionByWidth,
                fixedGrid);
    }

    private static void refuseOptimizerOptions(Map<String, Object> given) {
        for (String name : OptimizerOptions.NAMES) {
            if (given.containsKey(name)) {
                throw ModelException.invalid(
                        "Option '%s' is applied by MINIMIZE, and this program has no such clause", name);
            }
        }
    }

    /** The same definition, whose query runs with another user's rights. */
    public ModelDefinition ownedBy(String user) {
        return new ModelDefinition(
                options, source.runAs(user), program, transform, evenTies, precisionByWidth, fixedGrid);
    }

    /** The query that a job runs: the model's own, without the rows that a holdout's condition picks, and then transformed. */
    public SourceQuery trainingSource() {
        return filtered("IS DISTINCT FROM true");
    }

    /** The query among whose rows the held-out ones are. It reads the same tables as {@link #trainingSource}. */
    public SourceQuery heldOutSource() {
        return filtered("");
    }

    /** The query of all rows, held out or not. */
    public SourceQuery wholeSource() {
        return transformed(Optional.empty());
    }

    /** That query with one more column, {@link #HELD_OUT}, if a condition picks the held-out rows. */
    public Optional<SourceQuery> markedSource() {
        return options.validation()
                .flatMap(ValidationOptions::condition)
                .map(condition -> source.withSql("SELECT %s\n, IF((\n%s\n), 1, 0) AS \"%s\"\nFROM (\n%s\n)"
                        .formatted(transform.orElse("*"), condition, HELD_OUT, source.sql())));
    }

    private SourceQuery filtered(String test) {
        return transformed(options.validation()
                .flatMap(ValidationOptions::condition)
                .map(condition -> " WHERE (\n%s\n) %s".formatted(condition, test)));
    }

    private SourceQuery transformed(Optional<String> filter) {
        if (filter.isEmpty() && transform.isEmpty()) {
            return source;
        }
        return source.withSql(
                "SELECT %s\nFROM (\n%s\n)%s".formatted(transform.orElse("*"), source.sql(), filter.orElse("")));
    }
}

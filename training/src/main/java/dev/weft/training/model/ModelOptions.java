package dev.weft.training.model;

import static dev.weft.training.model.ModelException.invalid;
import static dev.weft.training.model.OptionValues.concat;
import static dev.weft.training.model.OptionValues.nameOf;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Maps;
import dev.weft.language.Precision;
import dev.weft.language.network.ClassShares;
import dev.weft.language.network.NetworkDesign;
import dev.weft.language.network.Optimization;
import dev.weft.language.network.StandardNetwork;
import dev.weft.language.network.StandardNetwork.Activation;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.language.network.StandardNetwork.Task;
import dev.weft.planner.layout.Geometry;
import dev.weft.training.encoding.EncodingOptions;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.InputOptions;
import dev.weft.training.source.ClassChances;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;

/**
 * The options of {@code CREATE MODEL}, with the defaults filled in, so that a later release cannot change a model by
 * changing a default.
 *
 * @param network empty if the model brings its own program
 * @param optimization empty if the program has no MINIMIZE clause
 * @param boundedDates the opposite of {@code extrapolate_dates}, so that it is false for a model that is older than the option
 * @param geometry as {@link Geometry} reads it
 * @param ownQuantile what a program of the model's own estimates, or 0 for the mean. Only the measures of the model use it
 * @param drawing empty if nobody has named chances, and neither chances nor a calibration were chosen for the model, which then has equal ones
 */
public record ModelOptions(
        Optional<String> label,
        Optional<String> id,
        Task task,
        Optional<Network> network,
        Optional<Optimization> optimization,
        double learningRate,
        int batchSize,
        long seed,
        SortedMap<String, Double> classWeights,
        boolean standardize,
        boolean standardizeLabel,
        boolean boundedDates,
        InputOptions inputs,
        Optional<ValidationOptions> validation,
        int keepVersions,
        PublishingOptions publishing,
        String geometry,
        Precision precision,
        Optional<String> sampleWeight,
        double ownQuantile,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<ClassDrawing> drawing) {
    private static final List<String> OF_THE_NETWORK =
            concat(List.of("hidden", "activation", "dropout"), DesignOptions.NAMES);

    /** The options that say how versions are checked, kept and published. */
    private static final List<String> HOUSEKEEPING = List.of(
            "holdout_rows",
            "validate_every",
            "patience",
            "min_delta",
            "restore_best",
            "keep_versions",
            "keep_jobs",
            "publish_margin",
            "max_skipped_share");

    /**
     * The options that can be altered. The others would change the shape or the meaning of the weights, or the
     * encoding.
     */
    private static final List<String> ALTERABLE = concat(
            List.of("learning_rate"),
            OptimizerOptions.ALTERABLE,
            List.of("dropout"),
            HOUSEKEEPING,
            List.of("geometry", "precision", ClassDrawing.NAME));

    /** The options that a refit can change. They say how columns become inputs, and how much each row counts. */
    private static final List<String> REFITTABLE = List.of(
            "embed",
            "text",
            "series",
            "crosses",
            "max_categories",
            "max_terms",
            "max_bins",
            "class_weights",
            "sample_weight");

    private static final List<String> NAMES = concat(
                    List.of(
                            "label",
                            "id",
                            "task",
                            "batch_size",
                            "seed",
                            "class_weights",
                            "sample_weight",
                            "standardize",
                            "standardize_label",
                            "extrapolate_dates",
                            "holdout"),
                    OF_THE_NETWORK,
                    InputOptionValues.NAMES,
                    OptimizerOptions.NAMES,
                    ALTERABLE)
            .stream()
            .distinct()
            .toList();

    /** The options that a search can vary. None of them changes the rows, their order, their encoding or what the loss measures. */
    public static final List<String> SEARCHABLE = concat(
                    List.of("learning_rate", "batch_size", "embedding_size", "precision"),
                    OF_THE_NETWORK,
                    OptimizerOptions.NAMES)
            .stream()
            .filter(name -> !name.equals("quantile"))
            .toList();

    public static final int BATCH_SIZE_MAX = 1 << 20;
    private static final int KEEP_VERSIONS_MAX = 10_000;

    /** The first release stored the optimizer and its decay only here, and had no design. */
    public record Network(
            List<Integer> hidden,
            Activation activation,
            Optimizer optimizer,
            double weightDecay,
            double dropout,
            NetworkDesign design) {
        public Network {
            design = Objects.requireNonNullElse(design, NetworkDesign.PLAIN);
        }
    }

    public ModelOptions {
        inputs = Objects.requireNonNullElse(inputs, InputOptions.NONE);
        precision = Objects.requireNonNullElse(precision, Precision.FLOAT32);
        publishing = Objects.requireNonNullElse(publishing, PublishingOptions.DEFAULTS);
        if (optimization.isEmpty()) {
            optimization = network.map(shape -> Optimization.of(shape.optimizer, shape.weightDecay));
        }
    }

    /** @param ownProgram whether the statement has a {@code USING RECURSIVE} clause */
    public static ModelOptions from(Map<String, Object> given, boolean ownProgram) {
        OptionValues values = new OptionValues(given, NAMES);
        int batchSize = values.count("batch_size", BATCH_SIZE_MAX).orElse(256);
        Task task = values.choice("task", Task.class).orElse(Task.CLASSIFICATION);
        boolean standardize = values.flag("standardize").orElse(true);
        boolean minimizes = !ownProgram || OptimizerOptions.NAMES.stream().anyMatch(values::has);
        Optional<Network> network = ownProgram ? Optional.empty() : Optional.of(network(values, batchSize));
        ModelOptions options = new ModelOptions(
                values.text("label"),
                values.text("id"),
                task,
                network,
                minimizes ? Optional.of(OptimizerOptions.from(values, batchSize)) : Optional.empty(),
                OptimizerOptions.learningRate(values, minimizes),
                batchSize,
                values.integer("seed").orElse(0L),
                // Weights make a rare class count for more. They are off because they need the user's own figures. Set
                // them when a rare class is never predicted. See docs/standard-network.md.
                values.weights("class_weights"),
                standardize,
                task == Task.REGRESSION && values.flag("standardize_label").orElse(standardize),
                // This lets a model follow a trend in time. It is off because the model carries any slope into the
                // future: trained on January to March, it put June's risk of 21.3% at 1.2%, against 21.0% without. Turn
                // it on for a trend that lasts, and check it with a holdout of the latest dates. See
                // journal/published-versions.md.
                !values.flag("extrapolate_dates").orElse(false),
                InputOptionValues.from(values, network, standardize),
                ValidationOptions.from(values, batchSize),
                values.count("keep_versions", KEEP_VERSIONS_MAX).orElse(3),
                PublishingOptions.from(values),
                geometry(values.text("geometry").orElse("")),
                // A new model with wide layers gets 'int8' once its shapes are known. 'mixed' sends 45% of float32's
                // bytes. It is off because 'int8' gains more. Choose it for a model that spreads over several machines
                // and must score in float32. See journal/mixed-precision.md and journal/int8-precision.md.
                values.choice("precision", Precision.class).orElse(Precision.FLOAT32),
                // This makes some rows count for more. It is off because it needs a column of weights. Name one when
                // rows differ in importance. See docs/standard-network.md.
                values.text("sample_weight"),
                ownProgram ? DesignOptions.quantile(values) : 0,
                ClassDrawing.from(values));
        for (String name : OF_THE_NETWORK) {
            if (ownProgram && values.has(name) && !name.equals("quantile")) {
                throw invalid("Option '%s' describes the standard network, which USING RECURSIVE replaces", name);
            }
        }
        if (!ownProgram && options.label.isEmpty()) {
            throw invalid("Option 'label' is missing: it names the column to predict");
        }
        if (!options.classWeights.isEmpty() && (options.task == Task.REGRESSION || options.label.isEmpty())) {
            throw invalid("Option 'class_weights' needs a classification with a label");
        }
        if (options.drawsByClass() && (options.task == Task.REGRESSION || options.label.isEmpty())) {
            throw invalid("Option 'class_chances' needs a classification with a label");
        }
        if (options.sampleWeight.isPresent() && options.label.isEmpty()) {
            throw invalid("Option 'sample_weight' needs a label");
        }
        return options;
    }

    private static String geometry(String text) {
        try {
            return Geometry.parse(text).toString();
        } catch (IllegalArgumentException e) {
            throw invalid("Option %s", e.getMessage());
        }
    }

    private static Network network(OptionValues values, int batchSize) {
        List<Integer> hidden = values.widths("hidden").orElse(List.of(128, 128));
        Optimization optimization = OptimizerOptions.from(values, batchSize);
        return new Network(
                hidden,
                values.choice("activation", Activation.class).orElse(Activation.RELU),
                optimization.optimizer(),
                optimization.weightDecay(),
                // Dropout counters overfitting. It is off because it slows learning where rows are plenty. Set it when
                // the training loss falls while the held-out loss rises. See docs/standard-network.md.
                values.number("dropout", rate -> rate >= 0 && rate < 1, "at least 0 and below 1")
                        .orElse(0.0),
                DesignOptions.from(values, hidden));
    }

    /** The options as a statement would give them, which is the inverse of {@link #from}. */
    public SequencedMap<String, Object> values() {
        SequencedMap<String, Object> values = new LinkedHashMap<>();
        label.ifPresent(column -> values.put("label", column));
        id.ifPresent(column -> values.put("id", column));
        values.put("task", nameOf(task));
        network.ifPresent(shape -> {
            values.put("hidden", shape.hidden.stream().map(Integer::longValue).toList());
            values.put("activation", nameOf(shape.activation));
            DesignOptions.addTo(values, shape.design);
        });
        if (ownQuantile > 0) {
            values.put("quantile", ownQuantile);
        }
        optimization.ifPresent(settings -> OptimizerOptions.addTo(values, settings));
        network.ifPresent(shape -> values.put("dropout", shape.dropout));
        values.put("learning_rate", learningRate);
        values.put("batch_size", (long) batchSize);
        values.put("seed", seed);
        if (!classWeights.isEmpty()) {
            values.put("class_weights", classWeights);
        }
        drawing.ifPresent(byClass -> values.put(ClassDrawing.NAME, byClass.value()));
        sampleWeight.ifPresent(column -> values.put("sample_weight", column));
        values.put("standardize", standardize);
        if (task == Task.REGRESSION) {
            values.put("standardize_label", standardizeLabel);
        }
        values.put("extrapolate_dates", !boundedDates);
        InputOptionValues.addTo(values, this);
        validation.ifPresent(checks -> checks.addTo(values));
        values.put("keep_versions", (long) keepVersions);
        publishing.addTo(values);
        values.put("geometry", geometry);
        values.put("precision", nameOf(precision));
        return values;
    }

    /** These options with some changed, and without those that then no longer apply. */
    ModelOptions with(Map<String, Object> changes) {
        Map<String, Object> values = values();
        if (changes.get("optimizer") instanceof String optimizer) {
            values.keySet().removeAll(OptimizerOptions.refusedBy(optimizer));
        }
        if (Objects.equals(changes.get("residual"), false)) {
            values.remove("block_layers");
        }
        values.putAll(changes);
        return from(values, network.isEmpty())
                .startingAt(drawing.map(ClassDrawing::shares).orElse(ClassShares.UNKNOWN), isCalibrated());
    }

    ModelOptions startingAt(ClassShares shares, boolean calibrated) {
        return new ModelOptions(
                label,
                id,
                task,
                network,
                optimization,
                learningRate,
                batchSize,
                seed,
                classWeights,
                standardize,
                standardizeLabel,
                boundedDates,
                inputs,
                validation,
                keepVersions,
                publishing,
                geometry,
                precision,
                sampleWeight,
                ownQuantile,
                drawing.map(byClass -> new ClassDrawing(byClass.chances(), shares, calibrated)));
    }

    public ClassChances classChances() {
        return drawing.map(ClassDrawing::chances).orElse(ClassChances.EQUAL);
    }

    boolean isCalibrated() {
        return drawing.filter(ClassDrawing::calibrated).isPresent();
    }

    boolean drawsByClass() {
        return drawing.filter(ClassDrawing::isUnequal).isPresent();
    }

    public ModelOptions altered(Map<String, Object> changes) {
        ModelOptions altered = with(changes);
        for (String name : changes.keySet()) {
            if (!ALTERABLE.contains(name)) {
                throw invalid("Option '%s' cannot be altered; these can: %s", name, String.join(", ", ALTERABLE));
            }
        }
        return altered;
    }

    static void requireRefittable(Set<String> names) {
        for (String name : names) {
            if (!REFITTABLE.contains(name)) {
                throw invalid(
                        "REFIT cannot change option '%s', but only these: %s", name, String.join(", ", REFITTABLE));
            }
        }
    }

    Map<String, Object> fixedValues() {
        return Maps.filterKeys(values(), name -> !ALTERABLE.contains(name));
    }

    /** This model's rules for checking, keeping and publishing versions, as far as they apply to a model with the other options. */
    Map<String, Object> housekeepingFor(ModelOptions other) {
        return Maps.filterKeys(
                values(),
                name -> HOUSEKEEPING.contains(name)
                        && (other.validation.isPresent() || !ValidationOptions.SETTINGS.contains(name)));
    }

    /** @param minimizes whether the program that replaces the network has a MINIMIZE clause */
    ModelOptions withoutNetwork(boolean minimizes) {
        return new ModelOptions(
                label,
                id,
                task,
                Optional.empty(),
                optimization.filter(_ -> minimizes),
                learningRate,
                batchSize,
                seed,
                classWeights,
                standardize,
                standardizeLabel,
                boundedDates,
                (minimizes || maskRate() == 0 ? inputs : inputs.masking(maskRate())).withoutEmbeddingSize(),
                validation,
                keepVersions,
                publishing,
                geometry,
                precision,
                sampleWeight,
                quantile(),
                drawing.map(byClass -> new ClassDrawing(byClass.chances(), ClassShares.UNKNOWN, false)));
    }

    /** What a regression estimates, or 0 for the mean. */
    public double quantile() {
        return network.map(shape -> shape.design.quantile()).orElse(ownQuantile);
    }

    public Optional<Holdout> holdout() {
        return validation
                .filter(checks -> checks.condition().isEmpty())
                .map(checks -> new Holdout(checks.holdout(), Holdout.COMMON_SEED));
    }

    public EncodingOptions encoding() {
        return new EncodingOptions(
                label,
                id,
                task == Task.REGRESSION,
                standardize,
                standardizeLabel,
                !boundedDates,
                classWeights,
                inputs,
                network.isPresent() && inputs.maxCategories().isEmpty(),
                sampleWeight,
                maskRate());
    }

    /** A program without MINIMIZE may count or solve exactly, so by default it gets every value as it is. */
    private double maskRate() {
        return inputs.maskRate().orElse(optimization.isPresent() ? InputOptions.MASK_RATE_DEFAULT : 0);
    }

    public boolean weighsRows() {
        return !classWeights.isEmpty() || sampleWeight.isPresent();
    }

    /** The recursive program that the standard network stands for. */
    Optional<String> expansion() {
        return network.map(shape -> StandardNetwork.forwardPass(
                new StandardNetwork.Options(
                        task,
                        shape.hidden,
                        shape.activation,
                        shape.dropout,
                        weighsRows(),
                        shape.design,
                        optimization.orElseThrow(),
                        new StandardNetwork.Embedding(
                                inputs.sparseInputs(), inputs.embeddingSize().orElse(0)),
                        inputs.series().size()),
                drawing.map(ClassDrawing::inNetwork).orElse(StandardNetwork.Classes.ALIKE)));
    }
}

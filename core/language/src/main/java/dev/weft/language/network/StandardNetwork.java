package dev.weft.language.network;

import dev.weft.language.ExtraInputs;
import dev.weft.language.Signature;
import dev.weft.language.syntax.ProgramParser;
import dev.weft.language.syntax.RecursiveDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes a multi-layer perceptron, plain or residual, as a forward pass and a MINIMIZE clause. Nothing that plans or runs
 * programs knows what one is.
 *
 * <p>The state is {@code weights[l]} (inputs by outputs) and {@code biases[l]} (one row), with layers from 1. A layer that is
 * normalised also has {@code norm_gains[l]} and, unless it is by RMS, {@code norm_biases[l]}. {@link Minimization} adds the
 * optimizer's moments.
 */
public final class StandardNetwork {
    public static final String WEIGHTS = "weights";
    public static final String BIASES = "biases";
    public static final String EMBEDDINGS = "embeddings";
    public static final String EMBEDDING_WEIGHTS = "embedding_weights";
    public static final String LEARNING_RATE = "learning_rate";

    private static final double FIRST_BIAS_SCALE = 0.1;

    /** Undoes a row's chance of being drawn. */
    private static final String NATURAL = "row_sums(labels[i] * exp(-log_chances[i]))";

    private static final String GAINS = "norm_gains";
    private static final String SHIFTS = "norm_biases";

    public enum Task {
        CLASSIFICATION,
        REGRESSION
    }

    public enum Activation {
        RELU,
        GELU,
        TANH,
        SIGMOID
    }

    public enum Optimizer {
        SGD,
        MOMENTUM,
        ADAM,
        ADAMW,
        MUON
    }

    /**
     * Each sparse input k has vectors {@code embeddings[k]}, which, side by side, feed the first layer through {@code embedding_weights}.
     *
     * @param size the length of a vector
     */
    public record Embedding(int inputs, int size) {}

    /**
     * The choices that shape a network.
     *
     * @param weighted whether examples count by the weights that the batch carries
     * @param series how many the batch has, each of which gets {@link SeriesLayers}
     */
    public record Options(
            Task task,
            List<Integer> hidden,
            Activation activation,
            double dropout,
            boolean weighted,
            NetworkDesign design,
            Optimization optimization,
            Embedding embedding,
            int series) {
        public Options {
            hidden = List.copyOf(hidden);
        }

        /** The options of a network without sparse inputs or series. */
        public Options(
                Task task,
                List<Integer> hidden,
                Activation activation,
                double dropout,
                boolean weighted,
                NetworkDesign design,
                Optimization optimization) {
            this(task, hidden, activation, dropout, weighted, design, optimization, new Embedding(0, 0), 0);
        }

        /** A plain network, with a constant learning rate and no clipping. */
        public Options(
                Task task,
                List<Integer> hidden,
                Activation activation,
                Optimizer optimizer,
                double weightDecay,
                double dropout,
                boolean weighted) {
            this(
                    task,
                    hidden,
                    activation,
                    dropout,
                    weighted,
                    NetworkDesign.PLAIN,
                    Optimization.of(optimizer, weightDecay));
        }
    }

    /**
     * What a classifier's program knows of its classes.
     *
     * @param drawn whether they may be drawn with unequal chances
     * @param calibrated whether it gets a {@link Calibration}, if it keeps an average
     */
    public record Classes(boolean drawn, ClassShares shares, boolean calibrated) {
        public static final Classes ALIKE = new Classes(false, ClassShares.UNKNOWN, false);
    }

    private final Options options;
    private final NetworkDesign design;
    private final Classes classes;
    private final int layers;
    private final List<String> definitions = new ArrayList<>();
    private final List<String> trained = new ArrayList<>(List.of(WEIGHTS, BIASES));

    private StandardNetwork(Options options, Classes classes) {
        this.classes = classes;
        this.options = options;
        this.design = options.design();
        this.layers = options.hidden().size() + 1;
    }

    /** The text that follows {@code USING RECURSIVE}. The optimizer's options are not in it. */
    public static String forwardPass(Options options) {
        return forwardPass(options, Classes.ALIKE);
    }

    public static String forwardPass(Options options, Classes classes) {
        return new StandardNetwork(options, classes).write();
    }

    /** The forward pass with the optimizer written out, so that it needs no options beside it. */
    public static String text(Options options) {
        var keys = Collections.nCopies(options.embedding().inputs(), new ExtraInputs.Keys(Optional.empty(), 1));
        var anySizes = new Signature(
                2,
                2,
                2,
                0,
                Map.of(LEARNING_RATE, 1.0),
                new ExtraInputs(
                        keys,
                        IntStream.range(0, options.series())
                                .mapToObj(SeriesLayers::anyGroup)
                                .toList()));
        return Minimization.expand(
                ProgramParser.parse(forwardPass(options)),
                options.optimization(),
                anySizes,
                program -> program.printWith(program.definitions().stream()
                        .map(RecursiveDefinition::source)
                        .toList()));
    }

    private String write() {
        initialState();
        embeddingState();
        seriesState();
        forward(options.dropout());
        String prediction = switch (options.task()) {
            case CLASSIFICATION -> crossEntropy();
            case REGRESSION -> regression();
        };
        return String.join(",\n", definitions).indent(4).replaceAll("(?m)^ +$", "") + "MINIMIZE cost[i] OVER "
                + String.join(", ", trained) + (classes.drawn() ? " LOSS natural_cost[i]" : "") + " PREDICT "
                + prediction;
    }

    private void initialState() {
        List<String> hidden = options.hidden().stream().map(String::valueOf).toList();
        String inputs = byLayer(Stream.concat(Stream.of("feature_width"), hidden.stream()));
        String outputs = byLayer(Stream.concat(hidden.stream(), Stream.of("label_width")));
        define("""
                -- Version 0
                weights[0][l:1...$L] AS (
                    SELECT r, c, m FROM TABLE(random_blocks(
                        %s, %s,
                        stream => l, scale => sqrt(%s))))""", inputs, outputs, variance(inputs, outputs));
        boolean drawsBiases = options.embedding().inputs() > 0 && layers > 1;
        if (drawsBiases) {
            // Vectors start at zero. With keys alone and no bias, every ReLU would sit at 0, where it has no slope.
            define(
                    "biases[0][1] AS (\n    SELECT r, c, m FROM TABLE(random_blocks(1, %s, stream => %d, scale => %s)))",
                    hidden.getFirst(), layers + 1, FIRST_BIAS_SCALE);
        }
        Optional<ClassShares> shares =
                Optional.of(classes.shares()).filter(known -> !known.equals(ClassShares.UNKNOWN));
        int firstZero = drawsBiases ? 2 : 1;
        int lastZero = shares.isPresent() ? layers - 1 : layers;
        if (firstZero <= lastZero) {
            define(
                    "biases[0][l:%d...%d] AS (\n    SELECT r, c, m FROM TABLE(zero_blocks(1, %s)))",
                    firstZero, lastZero, outputs);
        }
        shares.ifPresent(known -> {
            definitions.addAll(known.definitions());
            define("biases[0][$L] AS (%s)", known.text("0"));
        });
        if (design.normalization() != NetworkDesign.Normalization.NONE && layers > 1) {
            normalizationState(GAINS, 1);
            if (design.normalization() == NetworkDesign.Normalization.LAYER) {
                normalizationState(SHIFTS, 0);
            }
        }
    }

    /**
     * Defines the embeddings' initial state. Vectors start at zero, so a key that training has not met adds nothing,
     * and a rare one adds little noise.
     */
    private void embeddingState() {
        Embedding embedding = options.embedding();
        if (embedding.inputs() > 0) {
            trained.addAll(List.of(EMBEDDINGS, EMBEDDING_WEIGHTS));
            define(
                    "embeddings[0][k:1...%d] AS (\n    SELECT r, c, m FROM TABLE(zero_blocks(key_space, %d)))",
                    embedding.inputs(), embedding.size());
            define(
                    """
                    embedding_weights[0] AS (
                        SELECT r, c, m FROM TABLE(random_blocks(%d, %s, stream => 0, scale => sqrt(1e0 / %1$d))))""",
                    embedding.inputs() * embedding.size(),
                    layers > 1 ? options.hidden().getFirst() : "label_width");
        }
    }

    private void seriesState() {
        for (int series = 0; series < options.series(); series++) {
            trained.addAll(List.of(SeriesLayers.filters(series), SeriesLayers.weights(series)));
            definitions.add(SeriesLayers.initialState(
                    series,
                    layers > 1 ? options.hidden().getFirst().toString() : "label_width",
                    layers + 2 + 2 * series));
        }
    }

    private void lookups() {
        int inputs = options.embedding().inputs();
        define("""
                found[i:1...][k:1...%d] AS (
                    SELECT x.r, v.c, sum(matmul(x.m, v.m)) AS m
                    FROM keys[i][k] x JOIN embeddings[i-1][k] v ON x.c = v.r GROUP BY x.r, v.c)""", inputs);
        define("from_keys[i:1...] AS (matmul(%s, embedding_weights[i-1]))", sideBySide(1, inputs));
    }

    /**
     * Concatenates the vectors of a range of inputs. It halves the range, so that each vector is copied only a few
     * times, however many there are.
     */
    private static String sideBySide(int first, int last) {
        int middle = (first + last) / 2;
        return first == last
                ? "found[i][%d]".formatted(first)
                : "concat(%s, %s)".formatted(sideBySide(first, middle), sideBySide(middle + 1, last));
    }

    private String variance(String inputs, String outputs) {
        // He's scale keeps the size of a rectified layer's outputs, however deep or wide the network. The other
        // activations, and the last layer, which has none, need half that variance.
        String gain = switch (options.activation()) {
            case RELU, GELU -> layers > 1 ? "if(l < " + layers + ", 2e0, 1e0)" : "1e0";
            case TANH, SIGMOID -> "1e0";
        };
        // Together, all blocks add as much variance to the stream as one would, so that depth needs no lower rate.
        List<Integer> blockEnds = design.blockEnds(options.hidden());
        String shared = blockEnds.size() < 2
                ? ""
                : blockEnds.stream()
                        .map(layer -> "l = " + layer)
                        .collect(Collectors.joining(" OR ", " / if(", ", " + blockEnds.size() + ", 1)"));
        return switch (design.initialWeights()) {
            case AUTO -> gain + " / " + inputs + shared + narrowed();
            case HE -> "2e0 / " + inputs;
            case LECUN -> "1e0 / " + inputs;
            case XAVIER -> "2e0 / (%s + %s)".formatted(inputs, outputs);
        };
    }

    /** A wide last layer starts smaller, so that what the layer before it learns moves the outputs no further than at the base width. */
    private String narrowed() {
        int base = options.optimization().baseWidth();
        return base > 0 && layers > 1 && options.hidden().getLast() > base
                ? " * if(l < $L, 1, %de0 / %d)".formatted(base, options.hidden().getLast())
                : "";
    }

    private void normalizationState(String family, int value) {
        trained.add(family);
        defineByLayer(
                family + "[0]",
                layers - 1,
                layer -> Optional.of(layer)
                        .filter(design::normalizes)
                        .map(_ -> "constant_blocks(1, %d, %d)"
                                .formatted(options.hidden().get(layer - 1), value)));
    }

    private void forward(double dropout) {
        define("""

                -- Forward
                a[i:1...][0] AS (SELECT r, c, m FROM features[i])""");
        define("""
                weighted[i:1...][l:1...$L] AS (
                    SELECT a.r, w.c, sum(matmul(a.m, w.m)) AS m
                    FROM a[i][l-1] a JOIN weights[i-1][l] w ON a.c = w.r GROUP BY a.r, w.c)""");
        List<Integer> blockEnds = design.blockEnds(options.hidden());
        List<String> otherInputs = new ArrayList<>();
        if (options.embedding().inputs() > 0) {
            lookups();
            otherInputs.add("from_keys[i]");
        }
        for (int series = 0; series < options.series(); series++) {
            definitions.add(SeriesLayers.forward(series));
            otherInputs.add(SeriesLayers.output(series));
        }
        defineByLayer(
                "z[i:1...]",
                layers,
                layer -> Optional.of(
                        !otherInputs.isEmpty() && layer == 1
                                ? "weighted[i][l] + %s + biases[i-1][l]".formatted(String.join(" + ", otherInputs))
                                : blockEnds.contains(layer)
                                        ? "z[i][l-%d] + (weighted[i][l] + biases[i-1][l])"
                                                .formatted(design.blockLayers())
                                        : "\n    SELECT s.r, s.c, s.m + b.m AS m FROM weighted[i][l] s JOIN biases[i-1][l] b ON s.c = b.c"));
        defineByLayer(
                "a[i:1...]",
                layers - 1,
                layer -> Optional.of(
                        design.normalizes(layer)
                                ? activated(normalized(), dropout)
                                : "SELECT r, c, %s AS m FROM z[i][l]".formatted(activated("m", dropout))));
    }

    private String normalized() {
        return design.normalization() == NetworkDesign.Normalization.LAYER
                ? "layer_norm(z[i][l]) * %s[i-1][l] + %s[i-1][l]".formatted(GAINS, SHIFTS)
                : "rms_norm(z[i][l]) * %s[i-1][l]".formatted(GAINS);
    }

    private String activated(String value, double dropout) {
        String activation = options.activation().name().toLowerCase(Locale.ROOT) + "(" + value + ")";
        return dropout > 0 ? "dropout(" + activation + ", " + dropout + ", l)" : activation;
    }

    private String crossEntropy() {
        define("\n-- Softmax and mean cross-entropy\nprobabilities[i:1...] AS (softmax(z[i][$L]))");
        if (!classes.drawn()) {
            cost("cost", "cross_entropy(z[i][$L], labels[i])");
        } else {
            cost(
                    "-- The chances change the odds in a batch, so that z learns those in the source\ncost",
                    "cross_entropy(z[i][$L] + log_chances[i], labels[i])");
            cost("natural_cost", "cross_entropy(z[i][$L], labels[i]) * " + NATURAL);
        }
        if (classes.calibrated()
                && !classes.shares().equals(ClassShares.UNKNOWN)
                && options.optimization().averages()) {
            forwardThroughAverages();
            define(
                    "%s",
                    Calibration.definitions(
                            classes.shares(),
                            "average_z[i][$L]",
                            (classes.drawn() ? " * " + NATURAL : "")
                                    + (options.weighted() ? " * relative_weights[i]" : "")));
        }
        return "probabilities[i]";
    }

    /** Defines the forward pass again, as scoring makes it. Embeddings have no average, so their vectors are found once. */
    private void forwardThroughAverages() {
        var again = new StandardNetwork(options, classes);
        again.forward(0);
        List<RecursiveDefinition> pass =
                ProgramParser.parse(String.join(",\n", again.definitions)).definitions().stream()
                        .filter(definition -> !definition.head().family().equals("found"))
                        .toList();
        Map<String, String> names = new HashMap<>();
        trained.forEach(family -> names.put(family, family + Minimization.AVERAGE));
        pass.forEach(definition -> names.put(
                definition.head().family(), "average_" + definition.head().family()));
        String text = pass.stream().map(RecursiveDefinition::source).collect(Collectors.joining(","));
        definitions.add(ProgramParser.renamed(text, names).replace("-- Forward", "-- Forward through the averages"));
    }

    private String regression() {
        define("""

                -- %s
                miss[i:1...] AS (SELECT r, c, z.m - y.m AS m FROM z[i][$L] z JOIN labels[i] y USING (r, c))""", design.quantile() > 0 ? "The quantile loss" : "Mean squared error");
        cost(
                "cost",
                design.quantile() > 0
                        ? "maximum(-%1$s * miss[i], (1 - %1$s) * miss[i])".formatted(design.quantile())
                        : "miss[i] * miss[i]");
        return "z[i][" + layers + "]";
    }

    /** Defines the loss. Divided by the batch's own weights, a heavy row could never count for more than one batch. */
    private void cost(String name, String losses) {
        define("%s[i:1...] AS (mean(%s%s))", name, losses, options.weighted() ? " * relative_weights[i]" : "");
    }

    /** Defines a table for each layer that has a body. Neighbouring layers with the same body share one definition. */
    private void defineByLayer(String head, int last, IntFunction<Optional<String>> bodies) {
        int first = 1;
        for (int layer = 1; layer <= last; layer++) {
            Optional<String> body = bodies.apply(layer);
            if (layer == last || !bodies.apply(layer + 1).equals(body)) {
                if (body.isPresent()) {
                    define("%s[l:%d...%d] AS (%s)", head, first, layer, body.get());
                }
                first = layer + 1;
            }
        }
    }

    private static String byLayer(Stream<String> widths) {
        return widths.collect(Collectors.joining(", ", "ARRAY[", "][l]"));
    }

    /** Adds a definition, in which {@code $L} stands for the number of the last layer. */
    private void define(String format, Object... arguments) {
        definitions.add(format.formatted(arguments).replace("$L", String.valueOf(layers)));
    }
}

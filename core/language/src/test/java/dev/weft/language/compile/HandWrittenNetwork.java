package dev.weft.language.compile;

import dev.weft.language.network.StandardNetwork.Options;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The plain network as the first release wrote it, backward pass and all. Models that were created then still run this text. */
final class HandWrittenNetwork {
    private static final String WEIGHTS = "weights";
    private static final String BIASES = "biases";

    private final Options options;
    private final int layers;
    private final List<String> definitions = new ArrayList<>();

    private HandWrittenNetwork(Options options) {
        this.options = options;
        this.layers = options.hidden().size() + 1;
    }

    /** The text that follows {@code USING RECURSIVE}, through {@code LOSS} and {@code PREDICT}. */
    static String text(Options options) {
        return new HandWrittenNetwork(options).write();
    }

    /** The family that holds the optimizer's first or second moment of {@link #WEIGHTS} or {@link #BIASES}. */
    static String moment(String parameter, int moment) {
        return parameter + "_moment" + moment;
    }

    private String write() {
        initialState();
        forward();
        String prediction = switch (options.task()) {
            case CLASSIFICATION -> crossEntropy();
            case REGRESSION -> squaredError();
        };
        backward();
        update(WEIGHTS);
        update(BIASES);
        return String.join(",\n", definitions).indent(4).replaceAll("(?m)^ +$", "") + "LOSS cost[i] PREDICT "
                + prediction;
    }

    private void initialState() {
        List<String> hidden = options.hidden().stream().map(String::valueOf).toList();
        String inputs = byLayer(Stream.concat(Stream.of("feature_width"), hidden.stream()));
        String outputs = byLayer(Stream.concat(hidden.stream(), Stream.of("label_width")));
        // He's scale keeps the size of a rectified layer's outputs, however deep or wide the network. The other
        // activations, and the last layer, which has none, need half that variance.
        String gain = switch (options.activation()) {
            case RELU, GELU -> layers > 1 ? "if(l < " + layers + ", 2e0, 1e0)" : "1e0";
            case TANH, SIGMOID -> "1e0";
        };
        define("""
                -- Version 0
                weights[0][l:1...$L] AS (
                    SELECT r, c, m FROM TABLE(random_blocks(
                        %s, %s,
                        stream => l, scale => sqrt(%s / %s))))""", inputs, outputs, gain, inputs);
        String zeros = "%s[0][l:1...$L] AS (\n    SELECT r, c, m FROM TABLE(zero_blocks(%s, %s)))";
        define(zeros, BIASES, "1", outputs);
        int moments = switch (options.optimization().optimizer()) {
            case SGD -> 0;
            case MOMENTUM -> 1;
            default -> 2;
        };
        for (int moment = 1; moment <= moments; moment++) {
            define(zeros, moment(WEIGHTS, moment), inputs, outputs);
            define(zeros, moment(BIASES, moment), "1", outputs);
        }
    }

    private void forward() {
        define("""

                -- Forward
                a[i:1...][0] AS (SELECT r, c, m FROM features[i])""");
        define("""
                weighted[i:1...][l:1...$L] AS (
                    SELECT a.r, w.c, sum(matmul(a.m, w.m)) AS m
                    FROM a[i][l-1] a JOIN weights[i-1][l] w ON a.c = w.r GROUP BY a.r, w.c)""");
        define("""
                z[i:1...][l:1...$L] AS (
                    SELECT s.r, s.c, s.m + b.m AS m FROM weighted[i][l] s JOIN biases[i-1][l] b ON s.c = b.c)""");
        if (layers > 1) {
            define("a[i:1...][l:1...$H] AS (SELECT r, c, %s AS m FROM z[i][l])", dropped(activated("m")));
        }
    }

    private String crossEntropy() {
        define("""

                -- Softmax and mean cross-entropy. Taking each row's peak away keeps exp from overflowing.
                peak[i:1...] AS (SELECT r, 0 AS c, max(row_maxima(m)) AS m FROM z[i][$L] GROUP BY r)""");
        define("shifted[i:1...] AS (SELECT z.r, z.c, z.m - p.m AS m FROM z[i][$L] z JOIN peak[i] p ON z.r = p.r)");
        define("mass[i:1...] AS (SELECT r, 0 AS c, sum(row_sums(exp(m))) AS m FROM shifted[i] GROUP BY r)");
        define("""
                probabilities[i:1...] AS (
                    SELECT s.r, s.c, exp(s.m) / t.m AS m FROM shifted[i] s JOIN mass[i] t ON s.r = t.r)""");
        boolean weighted = options.weighted();
        if (weighted) {
            define("share[i:1...] AS (SELECT r, c, m / batch_size AS m FROM relative_weights[i])");
        }
        String join = weighted ? "\n        JOIN share[i] w ON w.r = y.r" : "";
        define(
                """
                cost[i:1...] AS (
                    SELECT %s
                    FROM labels[i] y JOIN shifted[i] s ON y.r = s.r AND y.c = s.c JOIN mass[i] t ON y.r = t.r%s)""",
                weighted
                        ? "sum(total(y.m * (ln(t.m) - s.m) * w.m)) / batch_size"
                        : "sum(total(y.m * (ln(t.m) - s.m))) / batch_size",
                join.replace("share", "relative_weights"));
        define("""

                -- Backward
                e[i:1...][$L] AS (
                    SELECT y.r, y.c, (p.m - y.m) %s AS m
                    FROM labels[i] y JOIN probabilities[i] p ON y.r = p.r AND y.c = p.c%s)""", weighted ? "* w.m" : "/ batch_size", join);
        return "probabilities[i]";
    }

    private String squaredError() {
        define("""

                -- Mean squared error
                miss[i:1...] AS (SELECT r, c, z.m - y.m AS m FROM z[i][$L] z JOIN labels[i] y USING (r, c))""");
        define("cost[i:1...] AS (SELECT sum(total(m * m)) / (batch_size * label_width) FROM miss[i])");
        define("""

                -- Backward
                e[i:1...][$L] AS (SELECT r, c, 2 * m / (batch_size * label_width) AS m FROM miss[i])""");
        return "z[i][" + layers + "]";
    }

    private void backward() {
        if (layers > 1) {
            define("""
                    back[i:1...][l:1...$H] AS (
                        SELECT e.r, w.r AS c, sum(matmul(e.m, transpose(w.m))) AS m
                        FROM e[i][l+1] e JOIN weights[i-1][l+1] w ON e.c = w.c GROUP BY e.r, w.r)""");
            hiddenErrors();
        }
        define("""
                weights_gradient[i:1...][l:1...$L] AS (
                    SELECT a.c AS r, e.c, sum(matmul(transpose(a.m), e.m)) AS m
                    FROM a[i][l-1] a JOIN e[i][l] e ON a.r = e.r GROUP BY a.c, e.c)""");
        define(
                "biases_gradient[i:1...][l:1...$L] AS (SELECT 0 AS r, c, sum(col_sums(m)) AS m FROM e[i][l] GROUP BY c)");
    }

    /** Where it can, the slope comes from the activation, which the gradient needs anyway, so that z can be freed. */
    private void hiddenErrors() {
        boolean dropout = options.dropout() > 0;
        String y = dropout ? activated("z.m") : "a.m";
        String error = switch (options.activation()) {
            case RELU -> dropout ? "b.m / (1 - " + options.dropout() + ") * step(a.m)" : "b.m * step(a.m)";
            case GELU -> dropped("b.m") + " * gelu_slope(z.m)";
            case TANH -> "%s * (1 - %s * %s)".formatted(dropped("b.m"), y, y);
            case SIGMOID -> "%s * (%s * (1 - %s))".formatted(dropped("b.m"), y, y);
        };
        String partner = error.contains("z.m") ? "z" : "a";
        define("""
                e[i:1...][l:1...$H] AS (
                    SELECT r, c, %s AS m FROM back[i][l] b JOIN %s[i][l] %s USING (r, c))""", error, partner, partner);
    }

    private void update(String parameter) {
        String gradient = parameter + "_gradient";
        String comment = "\n-- Update of the " + parameter + "\n";
        if (options.optimization().weightDecay() != 0) {
            define(comment + """
                    %1$s_decayed[i:1...][l:1...$L] AS (
                        SELECT r, c, g.m + %2$s * p.m AS m
                        FROM %1$s_gradient[i][l] g JOIN %1$s[i-1][l] p USING (r, c))""", parameter, options.optimization().weightDecay());
            gradient = parameter + "_decayed";
            comment = "";
        }
        String recurrence = """
                %1$s[i:1...][l:1...$L] AS (
                    SELECT r, c, %3$s AS m
                    FROM %1$s[i-1][l] p JOIN %2$s[i][l] g USING (r, c))""";
        String first = moment(parameter, 1);
        switch (options.optimization().optimizer()) {
            case SGD -> define(comment + recurrence, parameter, gradient, "p.m - learning_rate * g.m");
            case MOMENTUM -> {
                define(comment + recurrence, first, gradient, "0.9 * p.m + g.m");
                define(recurrence, parameter, first, "p.m - learning_rate * g.m");
            }
            default -> {
                define(comment + recurrence, first, gradient, "0.9 * p.m + 0.1 * g.m");
                define(recurrence, moment(parameter, 2), gradient, "0.999 * p.m + 0.001 * g.m * g.m");
                define("""
                        %1$s[i:1...][l:1...$L] AS (
                            SELECT r, c, p.m - learning_rate / (1 - pow(0.9, i))
                                * (u.m / (sqrt(v.m) / sqrt(1 - pow(0.999, i)) + 1e-8)) AS m
                            FROM %1$s[i-1][l] p JOIN %1$s_moment1[i][l] u USING (r, c)
                                JOIN %1$s_moment2[i][l] v USING (r, c))""", parameter);
            }
        }
    }

    private String activated(String block) {
        String function = switch (options.activation()) {
            case RELU -> "relu";
            case GELU -> "gelu";
            case TANH -> "tanh";
            case SIGMOID -> "sigmoid";
        };
        return function + "(" + block + ")";
    }

    private String dropped(String block) {
        return options.dropout() > 0 ? "dropout(" + block + ", " + options.dropout() + ", l)" : block;
    }

    private static String byLayer(Stream<String> widths) {
        return widths.collect(Collectors.joining(", ", "ARRAY[", "][l]"));
    }

    /** {@code $L} stands for the last layer and {@code $H} for the last hidden one. */
    private void define(String format, Object... arguments) {
        definitions.add(format.formatted(arguments)
                .replace("$L", String.valueOf(layers))
                .replace("$H", String.valueOf(layers - 1)));
    }
}

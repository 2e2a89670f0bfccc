package dev.weft.language.compile;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A random forward pass that uses every operator and function. Each version after the first holds the gradient of the one
 * before, so one step of the program gives all of its gradients.
 */
final class RandomForwardPass {
    static final int BATCH = 4;
    static final int FEATURES = 3;
    static final int LABELS = 2;
    static final int SPARSE_INPUTS = 2;

    private static final List<Integer> WIDTHS = List.of(1, 2, 3, 5);

    private static final List<String> UNARY = List.of(
            "-(%s)",
            "abs(%s)",
            "relu(%s)",
            "sigmoid(%s)",
            "tanh(%s)",
            "gelu(tanh(%s))",
            "gelu_slope(tanh(%s))",
            "exp(tanh(%s))",
            "sqrt(1 + pow(%s, 2))",
            "ln(2 + tanh(%s))",
            "pow(tanh(%s), 3)",
            "pow(1 + sigmoid(%s), -1.5)",
            "pow(%s, 1)",
            "%s / 3",
            "%s * (2.0 / i)",
            "dropout(%s, 0.3, 5)",
            "dropout(relu(%s), 0.25, 6)",
            "softmax(%s)",
            "log_softmax(%s)",
            "layer_norm(%s)",
            "rms_norm(%s)",
            "l2_normalize(0.3 + %s)");
    private static final List<String> BINARY = List.of(
            "%s + %s",
            "%s - %s",
            "%s * %s",
            "%s / (2 + tanh(%s))",
            "maximum(%s, %s)",
            "minimum(%s, %s)",
            "%1$s * step(%2$s) + %2$s",
            "%1$s * sign(%2$s) - %2$s");

    private record Table(String reference, int rows, int cols) {}

    private final Random random;
    private final List<String> definitions = new ArrayList<>();
    private final List<Table> tables = new ArrayList<>(List.of(new Table("features[i]", BATCH, FEATURES)));
    private final List<String> firstLayer = new ArrayList<>();
    private int parameters;

    private RandomForwardPass(long seed) {
        random = new Random(seed);
    }

    /** @param secondOrder whether the loss includes the length of a gradient */
    static String text(long seed, boolean secondOrder) {
        return new RandomForwardPass(seed).write(secondOrder);
    }

    /** The same, but the first layer also reads vectors of keys, and the later ones may. Two inputs may share their vectors. */
    static String withSparseInputs(long seed, boolean secondOrder) {
        RandomForwardPass pass = new RandomForwardPass(seed);
        pass.lookUpVectors();
        return pass.write(secondOrder);
    }

    private void lookUpVectors() {
        boolean shared = random.nextBoolean();
        int width = pick(WIDTHS);
        for (int input = 1; input <= SPARSE_INPUTS; input++) {
            String family = shared ? "e1" : "e" + input;
            if (input == 1 || !shared) {
                definitions.add("%s[0] AS (zero_blocks(key_space, %d))".formatted(family, width));
                definitions.add("%1$s[i:1...] AS (GRADIENT(cost[i], %1$s[i-1]))".formatted(family));
            }
            Table found = define("matmul(keys[i][%d], %s[i-1])".formatted(input, family), BATCH, width);
            firstLayer.add(
                    "matmul(%s, %s)".formatted(pick(UNARY).formatted(found.reference), parameter(width, LABELS)));
        }
    }

    private String write(boolean secondOrder) {
        firstLayer.add("matmul(features[i], " + parameter(FEATURES, LABELS) + ")");
        Table last = define(String.join(" + ", firstLayer), BATCH, LABELS);
        List<String> losses = new ArrayList<>(List.of("mean(cross_entropy(" + last.reference + ", labels[i]))"));
        for (int count = 3 + random.nextInt(6); count > 0; count--) {
            last = grow(random.nextInt(3) == 0 ? pick(tables) : last);
            losses.add(pick(List.of("mean(%s)", "total(%s) / 7", "mean(tanh(%s))", "norm(1 + sigmoid(%s))"))
                    .formatted(last.reference));
        }
        definitions.add("fit[i:1...] AS (" + String.join(" + ", losses) + ")");
        definitions.add(
                secondOrder
                        ? "cost[i:1...] AS (fit[i] + mean(tanh(GRADIENT(fit[i], p0[i-1]))))"
                        : "cost[i:1...] AS (fit[i])");
        IntStream.range(0, parameters)
                .forEach(number -> definitions.add(
                        "p%1$d[i:1...] AS (SELECT r, c, m FROM GRADIENT(cost[i], p%1$d[i-1]))".formatted(number)));
        return String.join(",\n", definitions) + " LOSS cost[i]";
    }

    private Table grow(Table x) {
        String name = x.reference;
        int width = pick(WIDTHS);
        return switch (random.nextInt(13)) {
            case 0, 1, 2 -> define(pick(UNARY).formatted("(" + pick(UNARY).formatted(name) + ")"), x.rows, x.cols);
            case 3, 4 -> {
                String other = operand(random.nextBoolean() ? x.rows : 1, random.nextBoolean() ? x.cols : 1);
                yield define(
                        random.nextBoolean()
                                ? pick(BINARY).formatted(name, other)
                                : pick(BINARY).formatted(other, name),
                        x.rows,
                        x.cols);
            }
            case 5 -> define("tanh(matmul(%s, %s))".formatted(name, operand(x.cols, width)), x.rows, width);
            case 6 -> define("""
                    SELECT a.r, w.r AS c, sum(matmul(a.m, transpose(w.m))) AS m
                    FROM %s a JOIN %s w ON a.c = w.c GROUP BY a.r, w.r""".formatted(name, existing(width, x.cols)), x.rows, width);
            case 7 -> define("transpose(" + name + ")", x.cols, x.rows);
            case 8 ->
                random.nextBoolean()
                        ? define(pick(List.of("row_sums(", "row_maxima(")) + name + ")", x.rows, 1)
                        : define(pick(List.of("col_sums(", "col_maxima(")) + name + ")", 1, x.cols);
            case 9 -> {
                String family = "u" + tables.size();
                definitions.add("%s[i:1...][k:1...3] AS (tanh(%s * (k - 1.5)))".formatted(family, name));
                yield define(
                        pick(List.of("sum(%s[i][1...3])", "SELECT r, c, max(m) FROM %s[i][1...3] GROUP BY r, c"))
                                .formatted(family),
                        x.rows,
                        x.cols);
            }
            case 10 -> {
                int first = random.nextInt(x.cols);
                int count = 1 + random.nextInt(x.cols - first);
                yield define("columns(%s, %d, %d)".formatted(name, first + 1, count), x.rows, count);
            }
            case 11 ->
                define("concat(%s, %s, %1$s)".formatted(name, operand(x.rows, width)), x.rows, 2 * x.cols + width);
            default -> define("cross_entropy(%s, sigmoid(%s))".formatted(name, existing(x.rows, x.cols)), x.rows, 1);
        };
    }

    /** A table of that shape, or the transpose of one. Reading one a second time ties the weights. */
    private String operand(int rows, int cols) {
        return random.nextInt(3) == 0 ? "transpose(" + existing(cols, rows) + ")" : existing(rows, cols);
    }

    private String existing(int rows, int cols) {
        List<Table> alike = tables.stream()
                .filter(table -> table.rows == rows && table.cols == cols)
                .collect(Collectors.toList());
        return alike.isEmpty() || random.nextInt(4) == 0 ? parameter(rows, cols) : pick(alike).reference;
    }

    private String parameter(int rows, int cols) {
        String family = "p" + parameters++;
        definitions.add("%s[0] AS (random_blocks(%d, %d, stream => %d))".formatted(family, rows, cols, parameters));
        tables.add(new Table(family + "[i-1]", rows, cols));
        return family + "[i-1]";
    }

    private Table define(String body, int rows, int cols) {
        String family = "x" + tables.size();
        definitions.add("%s[i:1...] AS (%s)".formatted(family, body));
        tables.add(new Table(family + "[i]", rows, cols));
        return tables.getLast();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}

package dev.weft.language.compile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.language.ExtraInputs;
import dev.weft.language.Interpreter;
import dev.weft.language.KeyedState;
import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.language.ProgramException;
import dev.weft.language.Shape;
import dev.weft.language.Signature;
import dev.weft.language.Slot;
import dev.weft.language.Step;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.sparse.SparseRows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A damaged program is either refused with one line, or it runs. */
final class FuzzTest {
    private static final int INPUTS = 100_000;
    private static final Pattern TOKEN = Pattern.compile("\\.\\.\\.|\\d+\\.\\d+|\\w+|'\\w*'|=>|\\S");
    private static final List<String> ODD_TOKENS = List.of(
            "\n",
            "--",
            "/*",
            "*/",
            "'",
            "\"",
            "\uD83D\uDE00",
            "\0",
            "é",
            "1e999",
            "9223372036854775808",
            "2147483647",
            "NULL",
            "DISTINCT",
            "OVER",
            "NATURAL",
            "CASE",
            "WITH",
            "VALUES",
            "UNNEST",
            "LATERAL",
            "?",
            ";",
            "::",
            "1_0.5",
            "0x10",
            "TRUE");
    private static final List<String> VALID = List.of(
            "f[i:0...1] AS (SELECT i), f[i:2...] AS (SELECT sum(m * k) FROM f[k:i-2...i-1]) LOSS f[i]",
            """
            w[0] AS (SELECT * FROM TABLE(random_blocks(3, 3, stream => 1))),
            w[i:1...] AS (SELECT a.c AS r, b.c, sum(matmul(transpose(a.m), b.m + v.m)) m
                FROM w[i-1] a JOIN w[0] b ON a.r = b.r JOIN w[i-1] v ON b.c = v.c AND v.r = b.r GROUP BY a.c, b.c)""",
            """
            x[i:1...][l:1...2] AS (SELECT r, c, dropout(relu(m), 0.5, l) / ARRAY[2, 3][l] FROM features[i]),
            p[i:1...] AS (SELECT r, max(row_maxima(m)) FROM x[i][1...2] GROUP BY r) PREDICT p[i]""",
            """
            k AS (SELECT * FROM TABLE(constant_blocks(1, 3, 2))), s[0] AS (SELECT * FROM k),
            s[i:1...] AS (SELECT c, sum(col_sums(pow(m, 2))) FROM (SELECT * FROM features[i] UNION ALL SELECT * FROM s[i-1]) GROUP BY c)""",
            """
            w[0][l:1...2] AS (random_blocks(3, 2, stream => l)), b[0] AS (zero_blocks(1, 2)),
            z[i:1...] AS (layer_norm(matmul(features[i], sum(w[i-1][1...2])) + b[i-1])),
            cost[i:1...] AS (mean(cross_entropy(columns(concat(z[i], relu(z[i])), 2, 2), labels[i])))
            MINIMIZE cost[i] OVER w, b PREDICT z[i]""",
            """
            w[0] AS (constant_blocks(3, 1, 2)), cost[i:1...] AS (norm(softmax(features[i] / transpose(w[i-1])))),
            w[i:1...] AS (SELECT r, c, w.m - g.m FROM w[i-1] w JOIN TABLE(GRADIENT(cost[i], w[i-1])) g USING (r, c))""");

    private static final int KEYED_INPUTS = Integer.getInteger("fuzz.keyed", 30_000);
    private static final List<String> KEYED = List.of("""
        v[0] AS (random_blocks(key_space, label_width)), w[0] AS (zero_blocks(feature_width, label_width)),
        z[i:1...] AS (matmul(buyer[i], v[i-1]) + matmul(features[i], w[i-1])), e[i:1...] AS (mean(z[i] * labels[i]))
        MINIMIZE e[i] OVER v, w PREDICT z[i]""", """
        v[0] AS (zero_blocks(key_space, 2)), s[0] AS (row_sums(v[0])), g[i:1...] AS (matmul(transpose(keys[i][2]), labels[i])),
        s[i:1...] AS (s[i-1] + row_sums(g[i])), v[i:1...2] AS (v[i-1] - g[i] / s[i]), v[i:3...] AS (v[i-1] * total(labels[i]) + g[i]),
        p[i:1...] AS (matmul(buyer[i], v[i-1]) + matmul(buyer[i], v[0])) PREDICT p[i]""", """
        x[i:1...] AS (buyer[i]), t[i:1...] AS (transpose(x[i])), u[0] AS (zero_blocks(key_space, 3)),
        u[i:1...] AS (dropout(matmul(t[i], features[i]), 0.5, 1) + col_sums(features[i])), e[i:1...] AS (total(matmul(x[i], u[i-1])))
        LOSS e[i]""");

    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void noInputCrashesOrHangs() throws IOException {
        List<List<String>> wrong =
                MistakesTest.programs().stream().map(FuzzTest::tokens).toList();
        List<List<String>> right = VALID.stream().map(FuzzTest::tokens).toList();
        List<List<String>> large =
                List.of(tokens(Examples.named("tied_autoencoder")), tokens(Examples.named("power_iteration")));
        assertThat(VALID).allMatch(FuzzTest::runs);

        long ran = IntStream.range(0, INPUTS)
                .parallel()
                .filter(seed -> {
                    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
                    List<String> original = pick(random, seed % 100 == 0 ? large : seed % 3 == 0 ? wrong : right);
                    return runs(damage(random, original, pick(random, wrong)));
                })
                .count();
        assertThat(ran).as("inputs that got past the binder").isGreaterThan(INPUTS / 50);
    }

    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void noUseOfKeysCrashesOrHangs() {
        var inputs = new ExtraInputs(
                List.of(new ExtraInputs.Keys(Optional.of("buyer"), 9), new ExtraInputs.Keys(Optional.empty(), 9)),
                List.of());
        Signature signature = new Signature(8, 3, 2, 7, Map.of("learning_rate", 0.1), inputs);
        assertThat(KEYED).allMatch(text -> runs(text, signature));
        List<List<String>> right = KEYED.stream().map(FuzzTest::tokens).toList();

        long ran = IntStream.range(0, KEYED_INPUTS)
                .parallel()
                .filter(seed -> {
                    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
                    return runs(damage(random, pick(random, right), pick(random, right)), signature);
                })
                .count();
        assertThat(ran).as("inputs that got past the binder").isGreaterThan(KEYED_INPUTS / 50);
    }

    private static String damage(Random random, List<String> original, List<String> donor) {
        List<String> tokens = new ArrayList<>(original);
        for (int edits = 1 + random.nextInt(2); edits > 0; edits--) {
            int at = random.nextInt(tokens.size());
            switch (random.nextInt(10)) {
                case 0 -> tokens.remove(at);
                case 1 -> tokens.add(at, pick(random, ODD_TOKENS));
                case 2 -> tokens.set(at, pick(random, ODD_TOKENS));
                case 3 -> {
                    int from = random.nextInt(donor.size());
                    tokens.addAll(at, donor.subList(from, Math.min(donor.size(), from + 1 + random.nextInt(6))));
                }
                // A token of the same kind mostly keeps the syntax, and so reaches the binder.
                default -> {
                    String kind = kind(tokens.get(at));
                    List<String> pool = random.nextBoolean() ? original : donor;
                    List<String> alike = pool.stream()
                            .filter(token -> kind(token).equals(kind))
                            .toList();
                    tokens.set(at, pick(random, alike.isEmpty() ? ODD_TOKENS : alike));
                }
            }
        }
        return String.join(" ", tokens);
    }

    private static String kind(String token) {
        char first = token.charAt(0);
        if (Character.isLowerCase(first)) {
            return token.length() == 1 ? "letter" : "word";
        }
        return Character.isDigit(first)
                ? "number"
                : Character.isUpperCase(first) ? "keyword" : "+-*/=<".contains(token) ? "operator" : "mark";
    }

    private static boolean runs(String text) {
        return runs(text, MistakesTest.SIGNATURE);
    }

    private static boolean runs(String text, Signature signature) {
        try {
            Program program;
            try {
                program = ProgramCompiler.bind(text, signature);
            } catch (ProgramException e) {
                assertThat(e.getMessage()).doesNotContain("\n");
                return false;
            }
            // What was accepted must also print as joins that are accepted.
            String derived = ProgramCompiler.derived(text, signature, ProgramCompiler.PLAIN_DESCENT);
            assertThat(ProgramCompiler.bind(derived, signature).step(1).state().keySet())
                    .isEqualTo(program.step(1).state().keySet());
            Map<Slot, Matrix> state = Map.of();
            KeyedState keyed = new KeyedState(program.keyedTables());
            for (int iteration = 0; iteration < 4 && isSmall(program.step(iteration)); iteration++) {
                state = run(program.step(iteration), iteration, state, keyed);
                for (Step scoring : program.scoring(iteration, 8).filter(FuzzTest::isSmall).stream()
                        .toList()) {
                    run(scoring, iteration + 1, state, keyed);
                }
            }
            return true;
        } catch (RuntimeException | Error e) {
            throw new AssertionError("failed on: " + text, e);
        }
    }

    private static Map<Slot, Matrix> run(Step step, int iteration, Map<Slot, Matrix> state, KeyedState keyed) {

        SparseRows keys = new SparseRows(new int[] {0, 1, 1, 1, 1, 1, 1, 1, 2}, new long[] {5, 6}, new float[] {1, 1});
        return new Interpreter(
                        state::get,
                        part -> Matrix.zeros(
                                8, part == Operator.BatchPart.FEATURES ? 3 : part == Operator.BatchPart.LABELS ? 2 : 1),
                        keyed,
                        _ -> keys)
                .run(step, iteration)
                .state();
    }

    private static boolean isSmall(Step step) {
        return step.operators().stream()
                .allMatch(operator -> operator.shape().whole().elements() < 10_000
                        || operator.shape().keyed()
                        || operator.shape().cols() == Shape.KEY_SPACE);
    }

    private static List<String> tokens(String text) {
        return TOKEN.matcher(text.replaceAll("--.*", ""))
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private static <T> T pick(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}

package dev.weft.language.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.Slot;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LanguageTest {
    private static final double[][] X = {{1, 2, 3}, {4, 5, -6}};
    private static final double[][] Y = {{10}, {20}};

    /** x is the 2 x 3 matrix above, y the column, and n[k] the number k. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT * FROM x[i]                                                              | 1 2 3; 4 5 -6
            SELECT m AS anything, c, r FROM x[i]                                            | 1 2 3; 4 5 -6
            SELECT c AS r, r AS c, transpose(m) FROM x[i]                                   | 1 4; 2 5; 3 -6
            SELECT r, c, -m + 7 / 2 + 7 % 4 * 0.5 FROM x[i]                                 | 3.5 2.5 1.5; 0.5 -0.5 10.5
            SELECT r, c, maximum(minimum(m, 4), 2) FROM x[i]                                | 2 2 3; 4 4 2
            SELECT r, c, pow(m, 3) FROM x[i]                                                | 1 8 27; 64 125 -216
            SELECT r, c, step(m - 2) * m FROM x[i]                                          | 0 0 3; 4 5 0
            SELECT x.r, x.c, x.m + y.m FROM x[i] JOIN y[i] ON x.r = y.r                     | 11 12 13; 24 25 14
            SELECT x.r, x.c, x.m + y.m FROM x[i], y[i] WHERE y.r = x.r AND y.c = 0          | 11 12 13; 24 25 14
            SELECT x.r, x.c, x.m * n.m FROM x[i] CROSS JOIN n[i][2]                         | 2 4 6; 8 10 -12
            SELECT r, sum(row_sums(m)) FROM x[i] GROUP BY r                                 | 6; 3
            SELECT r, 0 AS c, max(row_maxima(m)) FROM x[i] GROUP BY 1, 2                    | 3; 5
            SELECT c, sum(col_sums(m)) FROM x[i] GROUP BY c                                 | 5 7 -3
            SELECT c, max(col_maxima(m)) FROM x[i] GROUP BY c                               | 4 5 3
            SELECT c AS r, sum(row_sums(transpose(m))) FROM x[i] GROUP BY c                 | 5; 7; -3
            SELECT sum(total(m)) + sum(pow(norm(m), 2)) FROM x[i]                           | 100
            SELECT max(row_maxima(m)) FROM (SELECT c, max(col_maxima(m)) m FROM x[i] GROUP BY c) | 5
            SELECT a.r, b.r c, sum(matmul(a.m, transpose(b.m))) FROM x[i] a JOIN x[i] b ON a.c = b.c GROUP BY a.r, b.r | 14 -4; -4 77
            SELECT x.c r, y.c, sum(matmul(transpose(x.m), y.m)) FROM x[i] JOIN y[i] USING (r) GROUP BY x.c, y.c | 90; 120; -90
            SELECT y.r, s.c, y.m * s.m FROM y[i], (SELECT c, sum(col_sums(m)) m FROM x[i] GROUP BY c) s | 50 70 -30; 100 140 -60
            SELECT r, c, a - b FROM (SELECT r, c, 3 * m a, m b FROM x[i])                   | 2 4 6; 8 10 -12
            SELECT sum(m) FROM n[i][1...4]                                                  | 10
            SELECT max(m * (3 - k)) FROM n[i][k:1...4]                                      | 2
            SELECT sum(m) FROM n[i][k:1...4] WHERE k <> 2 AND NOT (k = 1 OR k > 3)          | 3
            SELECT sum(a.m * b.m) FROM n[i][k:1...3] a JOIN n[i][k:2...9] b USING (k)       | 13
            SELECT x.r, x.c, sum(x.m * n.m) FROM x[i], n[i][1...2] GROUP BY x.r, x.c        | 3 6 9; 12 15 -18
            SELECT r, c, max(m) FROM (SELECT * FROM x[i] UNION ALL SELECT r, c, -m FROM x[i] UNION ALL SELECT r, c, m * 0 + 2 FROM x[i]) GROUP BY r, c | 2 2 3; 4 5 6
            SELECT r, c, m FROM TABLE(constant_blocks(1, label_width + 1, value => ARRAY[3, 4.5][2])) | 4.5 4.5
            SELECT CASE WHEN i > 1 THEN 1 WHEN i = 1 THEN rate * batch_size ELSE 3 END      | 0.5
            """)
    void computes(String query, String expected) {
        Run run = new Run(bind("""
                x[i:1...] AS (SELECT * FROM features[i]),
                y[i:1...] AS (SELECT * FROM labels[i]),
                n[i:1...][k:1...] AS (SELECT k),
                result[i:1...] AS (%s),
                keep[i:2...] AS (SELECT * FROM result[i-1])""".formatted(query)));
        run.step(new Run.Batch(X, Y, null));
        double[][] rows = Stream.of(expected.split(";"))
                .map(row -> Stream.of(row.strip().split(" "))
                        .mapToDouble(Double::parseDouble)
                        .toArray())
                .toArray(double[][]::new);
        Run.assertClose(query, run.get("result"), rows, 0);
    }

    @Test
    void olderIterationsBecomeSlotsOfTheirOwn() {
        Run run = new Run(bind("""
                f[i:0...1] AS (SELECT i),
                f[i:2...] AS (SELECT sum(m) FROM f[i-2...i-1])"""));
        assertThat(run.skip(10).get("f")[0][0]).isEqualTo(55);
        assertThat(run.get("f$lag1")[0][0]).isEqualTo(34);
    }

    @Test
    void aFixedIterationIsKeptOnlyWhileSomethingWillReadIt() {
        Program program = bind("""
                start[0] AS (SELECT 100),
                n[0] AS (SELECT 1),
                n[i:1...5] AS (SELECT 2 * m FROM n[i-1]),
                n[i:6...8] AS (SELECT a.m + b.m FROM n[i-1] a, n[2] b),
                n[i:9...] AS (SELECT a.m + b.m FROM n[i-1] a, start[0] b)""");
        assertThat(slots(program, 1)).containsExactly("n", "start");
        assertThat(slots(program, 2)).containsExactly("n", "n$at2", "start");
        assertThat(slots(program, 7)).containsExactly("n", "n$at2", "start");
        assertThat(slots(program, 8)).containsExactly("n", "start");
        assertThat(program.steadyFrom()).isEqualTo(9);
        assertThat(new Run(program).skip(10).get("n")[0][0]).isEqualTo(32 + 3 * 4 + 2 * 100);
    }

    @Test
    void aLongWarmUpIsOneStep() {
        Program program = bind("""
                n[0] AS (SELECT 0.0),
                n[i:1...1000000000] AS (SELECT m + i FROM n[i-1]),
                n[i:1000000001...] AS (SELECT m / 2 FROM n[i-1])""");
        assertThat(program.step(1)).isSameAs(program.step(1_000_000_000)).isNotEqualTo(program.step(1_000_000_001));
    }

    @Test
    void laterPatternsMayDependOnEarlierIndices() {
        Run run = new Run(bind("""
                pascal[0][n:0...][0] AS (SELECT 1),
                pascal[0][n:1...][k:n...n] AS (SELECT 1),
                pascal[0][n:2...][k:1...n-1] AS (SELECT sum(m) FROM pascal[0][n-1][k-1...k]),
                keep[i:1...] AS (SELECT m FROM pascal[0][20][10])"""));
        assertThat(run.get("pascal", 20, 10)[0][0]).isEqualTo(184_756);
    }

    @Test
    void aChainOfAHundredThousandTablesNeedsNoStack() {
        Program program = bind("""
                n[0][1] AS (SELECT 0.0),
                n[i:1...][l:1...99999] AS (SELECT m + 1 FROM n[i][l+1]),
                n[i:1...][100000] AS (SELECT m + 1 FROM n[i-1][1])""");
        assertThat(program.step(1).operators()).hasSize(100_001);
        assertThat(new Run(program).skip(1).get("n", 1)[0][0]).isEqualTo(100_000);
    }

    @Test
    void aNetworkWrittenWithExamplesAsColumnsKeepsTheBatchOnRows() {
        Program program = bind("""
                w[0] AS (SELECT * FROM TABLE(constant_blocks(4, feature_width, 1))),
                x[i:1...] AS (SELECT c AS r, r AS c, transpose(m) FROM features[i]),
                h[i:1...] AS (SELECT w.r, x.c, relu(sum(matmul(w.m, x.m))) FROM w[0] JOIN x[i] ON w.c = x.r GROUP BY w.r, x.c),
                p[i:1...] AS (SELECT c AS r, sum(row_sums(transpose(m))) FROM h[i] GROUP BY c)
                PREDICT p[i]""");
        assertThat(program.scoring(0, 5).orElseThrow().operators()).noneMatch(Operator.Transpose.class::isInstance);
        assertThat(new Run(program).predict(X)).isDeepEqualTo(new double[][] {{24}, {12}});
    }

    @ParameterizedTest
    @ValueSource(strings = {"features[i]", "transpose(features[i])"})
    void theGradientOfAMeanIsTheSameBesideAnyOtherRows(String table) {
        Run run = new Run(
                bind("slope[i:1...] AS (GRADIENT(mean(pow(%s, 2)), features[i])) PREDICT slope[i]".formatted(table)));

        assertThat(run.predict(new double[][] {X[0]})[0]).isEqualTo(run.predict(X)[0]);
    }

    @Test
    void randomBlocksDependOnSeedAndStreamAndDropoutOnTheIterationToo() {
        String text = """
                w[i:0...][s:1...2] AS (SELECT * FROM TABLE(random_blocks(100, 100, stream => s, scale => 3))),
                d[i:0...] AS (SELECT r, c, dropout(m, 0.25, 1) FROM TABLE(constant_blocks(100, 100, 3))),
                keep[i:1...] AS (SELECT r, c, sum(w.m + d.m) FROM w[i-1][1...2] JOIN d[i-1] USING (r, c) GROUP BY r, c)""";
        Run run = new Run(bind(text));
        double[] weights = flat(run.get("w", 1));
        double[] dropped = flat(run.get("d"));
        assertThat(Arrays.stream(weights).map(x -> x * x).average().orElseThrow())
                .isCloseTo(9, within(0.5));
        assertThat(Arrays.stream(dropped).distinct()).containsExactlyInAnyOrder(0.0, 4.0);
        assertThat(Arrays.stream(dropped).average().orElseThrow()).isCloseTo(3, within(0.1));

        assertThat(flat(run.get("w", 2))).isNotEqualTo(weights);
        assertThat(flat(new Run(ProgramCompiler.bind(text, new Signature(2, 3, 1, 8, Map.of()))).get("w", 1)))
                .isNotEqualTo(weights);
        assertThat(flat(run.skip(1).get("w", 1))).isEqualTo(weights);
        assertThat(flat(run.get("d"))).isNotEqualTo(dropped);
    }

    private static Program bind(String text) {
        return ProgramCompiler.bind(text, new Signature(2, 3, 1, 7, Map.of("rate", 0.25)));
    }

    private static List<String> slots(Program program, long version) {
        return program.step(version).state().keySet().stream()
                .map(Slot::toString)
                .toList();
    }

    private static double[] flat(double[][] rows) {
        return Arrays.stream(rows).flatMapToDouble(Arrays::stream).toArray();
    }
}

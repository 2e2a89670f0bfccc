package dev.weft.acceptance.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.language.Interpreter;
import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.Slot;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.tensor.Matrix;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Programs unlike any network give the interpreter's losses on a cluster, bit for bit, across a restart of the job. */
final class UnusualProgramsTest {
    private static final int ROWS = 200;

    @Test
    void stateThatAgesComesAndGoes() {
        check("ages", 3, 12, """
                f[i:0...2] AS (SELECT * FROM TABLE(random_blocks(130, 140, stream => i))),
                f[i:3...8] AS (SELECT r, c, sum(m) / i FROM f[i-3...i-1] GROUP BY r, c),
                f[i:9...] AS (SELECT r, c, a.m + b.m FROM f[i-1] a JOIN f[4] b USING (r, c)),
                cost[i:1...] AS (SELECT sum(total(m)) FROM f[i]) LOSS cost[i]""");
    }

    @Test
    void invariantsSwapsAndTransposes() {
        check("swaps", 3, 11, """
                w[0] AS (SELECT * FROM TABLE(random_blocks(260, 260, scale => 0.05))),
                gram[i:1...] AS (SELECT a.r, b.c, sum(matmul(a.m, b.m)) FROM w[0] a JOIN w[0] b ON a.c = b.r GROUP BY a.r, b.c),
                x[0] AS (SELECT * FROM w[0]), y[0] AS (SELECT r, c, -m FROM w[0]),
                x[i:1...] AS (SELECT * FROM y[i-1]),
                y[i:1...] AS (SELECT g.r, g.c, tanh(g.m + transpose(x.m)) FROM gram[i] g JOIN x[i-1] ON g.r = x.c AND g.c = x.r),
                cost[i:1...] AS (SELECT max(row_maxima(m)) FROM (SELECT c, sum(col_sums(m)) m FROM y[i] GROUP BY c))
                LOSS cost[i]""");
    }

    @Test
    void aBatchThatIsStateAndMeetsItself() {
        check("recurrent", 3, 7, """
                h[0] AS (SELECT * FROM TABLE(random_blocks(batch_size, 1))),
                x[i:1...] AS (SELECT r, c, x.m * h.m FROM features[i] x JOIN h[i-1] USING (r, c)),
                pairs[i:1...] AS (
                    SELECT a.r, b.r c, sum(matmul(a.m, transpose(b.m))) FROM x[i] a JOIN x[i] b ON a.c = b.c GROUP BY a.r, b.r),
                h[i:1...] AS (SELECT r, 1 + tanh(sum(row_sums(dropout(m, 0.2, 1))) / 100) FROM pairs[i] GROUP BY r),
                cost[i:1...] AS (SELECT sum(total(m)) FROM h[i]) LOSS cost[i]""");
    }

    @Test
    void aHundredThousandOperatorsInFramesThatNeverRepeat() {
        check("braid", 2, 1, """
                w[0] AS (SELECT * FROM TABLE(random_blocks(3, 3, scale => 0.5))),
                h[i:1...][l:-1...0] AS (SELECT r, c, m + l FROM w[i-1]),
                p[i:1...][l:1...51000] AS (
                    SELECT h.r, w.c, sum(matmul(h.m, w.m)) FROM h[i][l-1] h JOIN w[i-1] w ON h.c = w.r GROUP BY h.r, w.c),
                h[i:1...][l:1...51000] AS (SELECT r, c, far.m + tanh(p.m) / (l + 1) FROM p[i][l] JOIN h[i][l-2] far USING (r, c)),
                cost[i:1...] AS (SELECT sum(total(m)) FROM h[i][51000]),
                w[i:1...] AS (SELECT w.r, w.c, w.m + s.m / 100 FROM w[i-1], cost[i] s) LOSS cost[i]""");
    }

    private static void check(String model, int nodes, int iterations, String text) {
        try (Sql sql = LocalCluster.shared().connect()) {
            sql.run(
                    "CREATE MODEL %s WITH (batch_size = %d, seed = 7, standardize = false) AS SELECT 0.5e0 AS x FROM tpch.tiny.nation USING RECURSIVE %s"
                            .formatted(model, ROWS, text));
            for (int version : List.of(iterations / 2, iterations)) {
                sql.run("TRAIN MODEL %s TO VERSION %d WITH (nodes = %d)".formatted(model, version, nodes));
            }
            assertThat(sql.column("SELECT CAST(loss AS REAL) FROM " + model
                            + ".history WHERE iteration > 0 ORDER BY iteration"))
                    .isEqualTo(losses(text, iterations));
        }
    }

    private static List<Float> losses(String text, int iterations) {
        Program program = ProgramCompiler.bind(text, new Signature(ROWS, 1, 0, 7, Map.of()));
        Matrix features = Matrix.zeros(ROWS, 1);
        for (int row = 0; row < ROWS; row++) {
            features.set(row, 0, 0.5f);
        }
        List<Float> losses = new ArrayList<>();
        Map<Slot, Matrix> state = Map.of();
        for (int iteration = 0; iteration <= iterations; iteration++) {
            Interpreter.Outcome outcome =
                    Interpreter.run(program.step(iteration), iteration, state::get, _ -> features);
            outcome.result().ifPresent(loss -> losses.add(loss.get(0, 0)));
            state = outcome.state();
        }
        assertThat(losses).doesNotHaveDuplicates().allMatch(Float::isFinite);
        return losses;
    }
}

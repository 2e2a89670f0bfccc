package dev.weft.planner.frame;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.language.network.StandardNetwork.Activation;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.planner.frame.cut.ByteCutter;
import dev.weft.planner.frame.cut.Cutter;
import dev.weft.planner.frame.cut.GreedyCutter;
import dev.weft.planner.frame.cut.IterationCutter;
import dev.weft.tensor.Formula;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class FramesTest {
    private static final String INVARIANT = """
            w[0] AS (SELECT * FROM TABLE(random_blocks(3, 3))),
            gram[i:1...] AS (SELECT a.r, b.c, sum(matmul(a.m, b.m)) FROM w[0] a JOIN w[0] b ON a.c = b.r GROUP BY a.r, b.c),
            mask AS (SELECT r, c, step(m) FROM TABLE(random_blocks(3, 3, stream => 1))),
            v[0] AS (SELECT * FROM w[0]),
            v[i:1...6] AS (SELECT r, c, v.m / i + g.m * k.m FROM v[i-1] JOIN gram[i] g USING (r, c) JOIN mask k USING (r, c)),
            v[i:7...] AS (SELECT r, c, tanh(v.m) + k.m FROM v[i-1] JOIN mask k USING (r, c))""";

    static List<Program> programs() {
        List<Program> programs = new ArrayList<>(List.of(
                Samples.network(Activation.RELU, Optimizer.SGD, 0),
                Samples.network(Activation.RELU, Optimizer.ADAM, 0.3),
                Samples.network(Activation.GELU, Optimizer.MOMENTUM, 0.3),
                Samples.network(Activation.TANH, Optimizer.ADAM, 0),
                Samples.braid(12),
                Samples.bind(INVARIANT),
                Samples.bind("nothing[i:1...] AS (SELECT 1)"),
                Samples.bind("""
                        x[0] AS (SELECT 1), y[0] AS (SELECT 2), same[i:0...] AS (SELECT 1),
                        x[i:1...] AS (SELECT * FROM y[i-1]), y[i:1...] AS (SELECT * FROM x[i-1]),
                        twin[i:0...] AS (SELECT * FROM same[i]), keep[i:1...] AS (SELECT a.m + b.m FROM same[i-1] a, twin[i-1] b)
                        LOSS x[i-1]"""),
                Samples.bind("""
                        f[i:0...2] AS (SELECT i + 1), f[i:3...8] AS (SELECT sum(m) / i FROM f[i-3...i-1]),
                        f[i:9...] AS (SELECT a.m + b.m FROM f[i-1] a, f[4] b) LOSS f[i]"""),
                // The new state is ready long before the last use of the old, and a batch is state too.
                Samples.bind("""
                        w[0] AS (SELECT * FROM TABLE(random_blocks(3, 3))),
                        w[i:1...] AS (SELECT c AS r, r AS c, transpose(m) + 0.1 FROM w[i-1]),
                        h[i:0...1][6] AS (SELECT * FROM TABLE(zero_blocks(5, 3))),
                        h[i:2...][0] AS (SELECT r, c, x.m + h.m FROM features[i-1] x JOIN h[i-1][6] USING (r, c)),
                        h[i:2...][l:1...6] AS (
                            SELECT h.r, w.c, tanh(sum(matmul(h.m + x.m, w.m - v.m / 2)))
                            FROM h[i][l-1] JOIN features[i] x ON h.r = x.r AND h.c = x.c
                                JOIN w[i] v ON h.c = v.r JOIN w[i-1] ON v.r = w.r AND v.c = w.c GROUP BY h.r, w.c)""")));
        Random random = new Random(1);
        Stream.generate(() -> Samples.random(random, 12)).limit(10).forEach(programs::add);
        return programs;
    }

    @ParameterizedTest(name = "program {index}")
    @MethodSource("programs")
    void framesGiveTheBitsOfStepsWhereverTheyAreCutOrStart(Program program) {
        for (Cutter cutter : List.of(
                ByteCutter.DEFAULT,
                new ByteCutter(1, 1),
                new ByteCutter(7, 3),
                new IterationCutter(),
                new GreedyCutter(2, 5, 3),
                new GreedyCutter(10, 40, 4))) {
            for (int first : List.of(0, 3, 6)) {
                FrameCheck.assertSameBits(program, cutter, first, 13);
            }
        }
    }

    @Test
    void iterationZeroStandsAloneAndThenOneFrameRepeats() {
        Iterator<Frame> frames = Frames.from(Samples.largeNetwork(Optimizer.ADAM), 0);
        assertThat(frames.next().completes()).isEqualTo(1);
        Frame steady = frames.next();
        assertThat(steady.completes()).isEqualTo(4);
        assertThat(Stream.generate(frames::next).limit(10_000)).allMatch(frame -> frame == steady);
        assertThat(steady.drops()).isEmpty();
        assertThat(steady.exports().keySet())
                .hasSize(12 * 6)
                .noneMatch(slot -> slot.family().startsWith("$"));
    }

    @Test
    void aLayerIsThreeProductsAndOnePassAfterEach() {
        Frame frame = Frames.oneIterationEach(Samples.bind("""
                w[0][l:1...2] AS (SELECT * FROM TABLE(random_blocks(3, 3))),
                b[0] AS (SELECT * FROM TABLE(zero_blocks(1, 3))),
                rate[i:1...] AS (SELECT 0.1 / i),
                s[i:1...] AS (SELECT x.r, w.c, sum(matmul(x.m, w.m)) FROM features[i] x JOIN w[i-1][1] ON x.c = w.r GROUP BY x.r, w.c),
                z[i:1...] AS (SELECT s.r, s.c, s.m + b.m FROM s[i] JOIN b[0] ON s.c = b.c),
                a[i:1...] AS (SELECT r, c, relu(m) FROM z[i]),
                back[i:1...] AS (SELECT a.r, w.c, sum(matmul(a.m, w.m)) FROM a[i] JOIN w[0][2] ON a.c = w.r GROUP BY a.r, w.c),
                e[i:1...] AS (SELECT r, c, back.m * step(z.m) FROM back[i] JOIN z[i] USING (r, c)),
                g[i:1...] AS (SELECT x.c r, e.c, sum(matmul(transpose(x.m), e.m)) FROM features[i] x JOIN e[i] USING (r) GROUP BY x.c, e.c),
                move[i:1...] AS (SELECT g.r, g.c, rate.m * g.m FROM g[i], rate[i]),
                w[i:1...][1] AS (SELECT r, c, w.m - move.m FROM w[i-1][1] JOIN move[i] USING (r, c))"""), 1).next();

        assertThat(describe(frame))
                .containsExactly(
                        "0 FEATURES",
                        "1 w[1]",
                        "2 product [0, 1]",
                        "3 b",
                        "4 RELU(ADD(#0, #1)) [2, 3]",
                        "5 w$at0[2]",
                        "6 product [4, 5]",
                        "7 GATE(#0, #1) [6, 4]",
                        "8 product [0, 7]",
                        "9 SUBTRACT(#0, MULTIPLY(number, #1)) [1, 8]");
    }

    @Test
    void invariantWorkIsDoneOncePerRunAndAgainAfterARestart() {
        Program program = Samples.bind(INVARIANT);
        for (int first : List.of(1, 3)) {
            List<Frame> frames = Stream.generate(Frames.oneIterationEach(program, first)::next)
                    .limit(7 - first)
                    .toList();
            assertThat(frames.getFirst().operators()).anyMatch(Operator.Product.class::isInstance);
            assertThat(frames.subList(1, frames.size()))
                    .allSatisfy(frame -> assertThat(describe(frame))
                            .filteredOn(line -> line.contains("#") || line.contains("product"))
                            .hasSize(1));
            assertThat(frames.getLast().drops()).anyMatch(slot -> slot.family().equals("$hoisted"));
        }
    }

    @Test
    void workThatTheNextIterationRepeatsIsShared() {
        Frame frame = Frames.from(Samples.bind("""
                w[0] AS (SELECT * FROM TABLE(random_blocks(1, 3))),
                w[i:1...] AS (SELECT r, c, m / 2 FROM w[i-1]),
                size[i:1...][age:0...1] AS (SELECT sum(total(m)) FROM w[i-age]),
                cost[i:1...] AS (SELECT sum(m) FROM size[i][0...1]) LOSS cost[i]"""), 1).next();
        assertThat(frame.completes()).isEqualTo(4);
        assertThat(frame.operators())
                .filteredOn(Operator.Reduce.class::isInstance)
                .hasSize(5);
    }

    private static List<String> describe(Frame frame) {
        List<String> lines = new ArrayList<>();
        for (Operator operator : frame.operators()) {
            lines.add(lines.size() + " "
                    + switch (operator) {
                        case Operator.Read read -> read.slot();
                        case Operator.Batch batch -> batch.part();
                        case Operator.Lookup lookup -> lookup.slot();
                        case Operator.Product _ -> "product " + operator.inputs();
                        case Operator.Apply apply -> describe(apply.formula()) + " " + operator.inputs();
                        case Operator.Reduce _, Operator.Orthogonalize _, Operator.Transpose _, Operator.Columns _ ->
                            operator;
                    });
        }
        return lines;
    }

    private static String describe(Formula formula) {
        return switch (formula) {
            case Formula.Input(int index) -> "#" + index;
            case Formula.Unary(var function, var operand) -> function + "(" + describe(operand) + ")";
            case Formula.Binary(var function, var left, var right) ->
                function + "(" + describe(left) + ", " + describe(right) + ")";
            case Formula.Constant _, Formula.Parameter _, Formula.Random _ -> "number";
        };
    }
}

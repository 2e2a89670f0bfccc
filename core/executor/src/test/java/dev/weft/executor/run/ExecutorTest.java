package dev.weft.executor.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weft.cluster.base.ClusterException;
import dev.weft.executor.Retiling;
import dev.weft.executor.RunProfile;
import dev.weft.language.ExtraInputs;
import dev.weft.language.Operator;
import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.language.network.NetworkDesign;
import dev.weft.language.network.NetworkDesign.InitialWeights;
import dev.weft.language.network.NetworkDesign.Normalization;
import dev.weft.language.network.Optimization;
import dev.weft.language.network.Optimization.DecayShape;
import dev.weft.language.network.Optimization.RateSchedule;
import dev.weft.language.network.StandardNetwork;
import dev.weft.language.network.StandardNetwork.Activation;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.language.network.StandardNetwork.Options;
import dev.weft.language.network.StandardNetwork.Task;
import dev.weft.planner.Plan;
import dev.weft.planner.Planner;
import dev.weft.planner.frame.Frame;
import dev.weft.planner.layout.ArithmeticProfile;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.Layout;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import dev.weft.planner.layout.MemoryPolicy;
import dev.weft.planner.layout.TileRebalancer;
import dev.weft.planner.schedule.FrameScheduler;
import dev.weft.tensor.Summation;
import dev.weft.tensor.wire.MatrixCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However a program is laid out, every version and every loss has the bits that the reference interpreter gives. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ExecutorTest {
    private static final int LAST_VERSION = 6;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("executor.seeds", 40));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void anyNetworkOnAnyLayoutGivesTheReferenceBits(int seed) throws IOException {
        Random random = new Random(seed * 7919L);
        Task task = pick(random, Task.values());
        List<Integer> hidden = Stream.generate(() -> pick(random, 1, 7, 31, 64, 97, 128, 211))
                .limit(random.nextInt(5))
                .toList();
        boolean classes = task == Task.CLASSIFICATION;
        Options options = new Options(
                task,
                hidden,
                pick(random, Activation.RELU, Activation.RELU, Activation.GELU, Activation.TANH),
                pick(random, Optimizer.values()),
                pick(random, 0.0, 0.01),
                pick(random, 0.0, 0.2),
                classes && random.nextBoolean());
        int batch = pick(random, 1, 5, 64, 300, 1100);
        Program program =
                bind(StandardNetwork.text(options), batch, pick(random, 1, 13, 70), classes ? pick(random, 2, 19) : 1);
        check(program, random);
    }

    static IntStream fewerSeeds() {
        return seeds().limit(seeds().count() / 3);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("fewerSeeds")
    void residualNetworksWithClippingGiveTheReferenceBits(int seed) throws IOException {
        Random random = new Random(seed * 49_979_687L);
        int stream = pick(random, 2, 31, 128, 211);
        Options options = new Options(
                pick(random, Task.values()),
                List.of(stream, pick(random, 7, 97, stream), stream, stream, stream),
                pick(random, Activation.RELU, Activation.GELU),
                pick(random, 0.0, 0.2),
                random.nextBoolean(),
                new NetworkDesign(pick(random, 1, 2), pick(random, Normalization.values()), InitialWeights.AUTO, 0),
                new Optimization(
                        pick(random, Optimizer.values()),
                        0.01,
                        pick(random, 0.0, 0.1),
                        new RateSchedule(2, 3, DecayShape.COSINE, 0.1)));
        Program program = bind(
                StandardNetwork.text(options),
                pick(random, 1, 64, 300, 1100),
                pick(random, 13, 70),
                1 + (options.task() == Task.CLASSIFICATION ? 4 : 0));
        check(program, random);
        if (stream >= Summation.SEGMENT) {
            check(Precision.MIXED.applyTo(program), random);
            check(Precision.INT8.applyTo(program), random);
        }
    }

    /** Two iterations are under way at once, and the later one's work can go first. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("fewerSeeds")
    void theProvisionalUpdateGivesTheReferenceBits(int seed) throws IOException {
        Random random = new Random(seed * 86_028_121L);
        int width = pick(random, 9, 130, 260);
        Options options = new Options(
                Task.CLASSIFICATION,
                List.of(width, pick(random, 7, width), width),
                Activation.RELU,
                pick(random, 0.0, 0.2),
                false,
                new NetworkDesign(pick(random, 0, 2), pick(random, Normalization.values()), InitialWeights.AUTO, 0),
                new Optimization(pick(random, Optimizer.values()), 0.01, pick(random, 0.0, 0.1), RateSchedule.CONSTANT)
                        .withProvisionalUpdate());
        Program program = bind(StandardNetwork.text(options), pick(random, 1, 64, 300, 1100), pick(random, 13, 70), 5);
        assertThat(ArithmeticProfile.of(program).slack()).isEqualTo(1);
        check(program, random);
    }

    /** Slices of the features, of activations and of weights, and a loss that compares every two rows of the batch. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("fewerSeeds")
    void slicedAndJoinedColumnsGiveTheReferenceBits(int seed) throws IOException {
        Random random = new Random(seed * 67_867_967L);
        int width = pick(random, 3, 90, 400);
        int cut = 1 + random.nextInt(width - 1);
        String text = """
                w[0][1] AS (random_blocks(20, %1$d, stream => 1, scale => 0.2)),
                w[0][2] AS (random_blocks(%1$d + 13, %1$d, stream => 2, scale => 0.1)),
                h[i:1...] AS (tanh(matmul(concat(columns(features[i], 4, 7), features[i]), w[i-1][1]))),
                mixed[i:1...] AS (concat(columns(h[i], %2$d + 1, %1$d - %2$d), features[i], columns(h[i], 1, %2$d))),
                u[i:1...] AS (l2_normalize(matmul(mixed[i], columns(w[i-1][2], %1$d - %2$d + 1, %2$d)))),
                cost[i:1...] AS (mean(log_softmax(matmul(u[i], transpose(columns(h[i], 1, %2$d))))) + mean(mixed[i]))
                MINIMIZE cost[i] OVER w""".formatted(width, cut);
        check(bind(text, pick(random, 1, 64, 300, 700), 13, 0), random);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void productsWithoutABatchGiveTheReferenceBits(int seed) throws IOException {
        Random random = new Random(seed * 104_729L);
        String text = """
                x[0] AS (SELECT r, c, m FROM TABLE(random_blocks(%1$d, %2$d, stream => 0, scale => 1))),
                u[0] AS (SELECT r, c, m FROM TABLE(random_blocks(%1$d, %3$d, stream => 1, scale => 0.1))),
                v[0] AS (SELECT r, c, m FROM TABLE(random_blocks(%2$d, %3$d, stream => 2, scale => 0.1))),
                p[i:1...] AS (SELECT u.r, v.r AS c, sum(matmul(u.m, transpose(v.m))) AS m
                              FROM u[i-1] u JOIN v[i-1] v ON u.c = v.c GROUP BY u.r, v.r),
                e[i:1...] AS (SELECT r, c, p.m - x.m AS m FROM p[i] p JOIN x[0] x USING (r, c)),
                du[i:1...] AS (SELECT e.r, v.c, sum(matmul(e.m, v.m)) AS m
                               FROM e[i] e JOIN v[i-1] v ON e.c = v.r GROUP BY e.r, v.c),
                dv[i:1...] AS (SELECT e.c AS r, u.c, sum(matmul(transpose(e.m), u.m)) AS m
                               FROM e[i] e JOIN u[i-1] u ON e.r = u.r GROUP BY e.c, u.c),
                u[i:1...] AS (SELECT r, c, u.m - 0.001 * d.m AS m FROM u[i-1] u JOIN du[i] d USING (r, c)),
                v[i:1...] AS (SELECT r, c, v.m - 0.001 * d.m AS m FROM v[i-1] v JOIN dv[i] d USING (r, c)),
                cost[i:1...] AS (SELECT sum(pow(norm(m), 2)) FROM e[i])
                LOSS cost[i]
                """.formatted(pick(random, 3, 150, 333), pick(random, 1, 90, 257), pick(random, 1, 8, 100));
        check(bind(text, 8, 1, 0), random);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void anyProgramOnAnyLayoutGivesTheReferenceBits(int seed) throws IOException {
        Random random = new Random(seed * 15_485_863L);
        check(new RandomProgram(random).bind(), random);
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void leavingOutTheZerosOfTheFeaturesChangesNoBit(int seed) throws IOException {
        Random random = new Random(seed * 49_979_687L);
        List<Integer> hidden = pick(random, List.<Integer>of(), List.of(7), List.of(150, 31));
        var options = new Options(Task.CLASSIFICATION, hidden, Activation.RELU, Optimizer.ADAM, 0, 0, false);
        var signature = new Signature(
                pick(random, 1, 64, 700),
                pick(random, 90, 600),
                3,
                7,
                Map.of("learning_rate", 0.01),
                new ExtraInputs(List.of(), List.of(), 6));
        assertThat(check(ProgramCompiler.bind(StandardNetwork.text(options), signature), random).sparseReads)
                .hasPositiveValue();
    }

    /** The features are wide enough to be cut between nodes, at the points of rounding and between them. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void leavingOutTheZerosChangesNoBitInMixedPrecisionEither(int seed) throws IOException {
        Random random = new Random(seed * 67_867_967L);
        var options = new Options(
                Task.CLASSIFICATION, List.of(pick(random, 128, 150)), Activation.RELU, Optimizer.ADAM, 0, 0, false);
        var signature = new Signature(
                pick(random, 5, 64),
                pick(random, 256, 600, 1500),
                3,
                7,
                Map.of("learning_rate", 0.01),
                new ExtraInputs(List.of(), List.of(), 6));
        Program mixed = Precision.MIXED.applyTo(ProgramCompiler.bind(StandardNetwork.text(options), signature));
        assertThat(check(mixed, random).sparseReads).hasPositiveValue();
    }

    /** Two inputs share a table that starts at random, a named group is dense, and each vector has a rate of its own. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
    void keyedTablesOnAnyLayoutGiveTheReferenceBits(int seed) throws IOException {
        Random random = new Random(seed * 32_452_843L);
        check(keyedProgram(pick(random, 1, 5, 32, 40), pick(random, 1, 64, 300, 700), expectedKeys(seed)), random);
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void aNetworkWithEmbeddingsOnAnyLayoutGivesTheReferenceBits(int seed) throws IOException {
        Random random = new Random(seed * 49_979_687L);
        int inputs = 1 + seed % 3;
        Options options = new Options(
                Task.CLASSIFICATION,
                List.of(pick(random, 31, 211), 64).subList(0, random.nextInt(3)),
                Activation.RELU,
                0.1,
                false,
                NetworkDesign.PLAIN,
                Optimization.of(pick(random, Optimizer.values()), 0.01),
                new StandardNetwork.Embedding(inputs, pick(random, 3, 16)),
                0);
        var keys = new ExtraInputs(
                Collections.nCopies(inputs, new ExtraInputs.Keys(Optional.empty(), 100, expectedKeys(seed))),
                List.of());
        check(
                ProgramCompiler.bind(
                        StandardNetwork.text(options),
                        new Signature(
                                pick(random, 5, 300), pick(random, 3, 70), 4, 7, Map.of("learning_rate", 0.01), keys)),
                random);
    }

    @Test
    void keyedTablesThatOutgrowTheirMemoryGoOnInAFile(@TempDir Path scratch) throws IOException {
        Program program = keyedProgram(1000, 32, 1);
        Rehearsal rehearsal = new Rehearsal(program, 100);
        long budget = 8 << 20;
        assertThat(rehearsal.expected(99).fingerprints().get("100 keys of [squares, v]") * 4000)
                .isGreaterThan(budget);
        assertThat(rehearsal.run(anyLayout(program, new Random(0), 1, 16), -1, 1, _ -> budget, scratch))
                .isEqualTo(rehearsal.expected(-1));
    }

    /** The planner expects one key in an example, so it gives one node the whole batch, with over a million. */
    @Test
    void bagsThatAreReadInPiecesGiveTheReferenceBits() throws IOException {
        Program program = keyedProgram(2, KeyedRehearsal.FIRST_LARGE_BAG + 1200, 1);
        Rehearsal rehearsal = new Rehearsal(program, 2);

        Layout layout = Planner.plan(
                        program,
                        Geometry.parse("nodes = 1"),
                        List.of(new Machine(1e11, 1, 1L << 30)),
                        LinkCosts.LOOPBACK)
                .layout();

        assertThat(rehearsal.run(layout, -1, 1)).isEqualTo(rehearsal.expected(-1));
    }

    /** A planner that expects many keys in an example divides the examples among the nodes, which must change no bit. */
    private static int expectedKeys(int seed) {
        return seed % 2 == 0 ? 1 : 2000;
    }

    private static Program keyedProgram(int width, int batch, int termsPerExample) {
        String text = """
            v[0] AS (SELECT r, c, m FROM TABLE(random_blocks(key_space, %1$d, stream => 1, scale => 0.1))),
            squares[0] AS (SELECT r, c, m FROM TABLE(zero_blocks(key_space, 1))),
            u[0] AS (SELECT r, c, m FROM TABLE(zero_blocks(key_space, %1$d))),
            w[0] AS (SELECT r, c, m FROM TABLE(random_blocks(size_width, %1$d, stream => 2, scale => 0.1))),
            f[i:1...][k:1...2] AS (SELECT x.r, v.c, sum(matmul(x.m, v.m)) AS m
                                   FROM keys[i][k] x JOIN v[i-1] v ON x.c = v.r GROUP BY x.r, v.c),
            f[i:1...][3] AS (SELECT x.r, u.c, sum(matmul(x.m, u.m)) AS m
                             FROM terms[i] x JOIN u[i-1] u ON x.c = u.r GROUP BY x.r, u.c),
            f[i:1...][4] AS (SELECT x.r, w.c, sum(matmul(x.m, w.m)) AS m
                             FROM size[i] x JOIN w[i-1] w ON x.c = w.r GROUP BY x.r, w.c),
            e[i:1...] AS (SELECT r, c, tanh(sum(m)) AS m FROM f[i][k:1...4] GROUP BY r, c),
            cost[i:1...] AS (SELECT sum(total(m * m)) / batch_size FROM e[i]),
            g[i:1...][k:1...2] AS (SELECT x.c AS r, e.c, sum(matmul(transpose(x.m), e.m)) AS m
                                   FROM keys[i][k] x JOIN e[i] e ON x.r = e.r GROUP BY x.c, e.c),
            shared[i:1...] AS (SELECT r, c, sum(m) AS m FROM g[i][k:1...2] GROUP BY r, c),
            squares[i:1...] AS (SELECT r, s.c, s.m + t.m AS m FROM squares[i-1] s
                                JOIN (SELECT r, sum(row_sums(m * m)) AS m FROM shared[i] GROUP BY r) t USING (r)),
            v[i:1...] AS (SELECT v.r, v.c, v.m - 0.1 * g.m / sqrt(s.m + 1e-6) AS m
                          FROM v[i-1] v JOIN shared[i] g ON v.r = g.r AND v.c = g.c JOIN squares[i] s ON v.r = s.r),
            u[i:1...] AS (SELECT u.r, u.c, u.m - g.m / (i + 1 + t.m) AS m
                          FROM u[i-1] u JOIN g[i][2] g ON u.r = g.r AND u.c = g.c CROSS JOIN cost[i] t),
            dw[i:1...] AS (SELECT x.c AS r, e.c, sum(matmul(transpose(x.m), e.m)) AS m
                           FROM size[i] x JOIN e[i] e ON x.r = e.r GROUP BY x.c, e.c),
            w[i:1...] AS (SELECT r, c, w.m - 0.001 * d.m AS m FROM w[i-1] w JOIN dw[i] d USING (r, c))
            LOSS cost[i]""".formatted(width);
        var inputs = new ExtraInputs(
                List.of(
                        new ExtraInputs.Keys(Optional.empty(), 100),
                        new ExtraInputs.Keys(Optional.of("terms"), 100, termsPerExample)),
                List.of(new ExtraInputs.Group("size", 2, 3)));
        return ProgramCompiler.bind(text, new Signature(batch, 2, 0, 7, Map.of(), inputs));
    }

    @Test
    void aHundredThousandOperatorsInFramesThatNeverRepeatGiveTheReferenceBits() throws IOException {
        String text = """
                w[0] AS (SELECT * FROM TABLE(random_blocks(3, 3, scale => 0.5))),
                h[i:1...][l:-1...0] AS (SELECT r, c, m + l FROM features[i]),
                h[i:1...][l:1...52000] AS (
                    SELECT r, c, tanh(p.m + far.m / (l + 1)) FROM p[i][l] p JOIN h[i][l-2] far USING (r, c)),
                p[i:1...][l:1...52000] AS (
                    SELECT h.r, w.c, sum(matmul(h.m, w.m)) FROM h[i][l-1] h JOIN w[i-1] w ON h.c = w.r GROUP BY h.r, w.c),
                cost[i:1...] AS (SELECT sum(total(m * m)) FROM h[i][52000]),
                w[i:1...] AS (SELECT w.r, w.c, w.m + s.m / 100 FROM w[i-1] w, cost[i] s)
                LOSS cost[i]""";
        Program program = bind(text, 4, 3, 0);
        List<Machine> machines = Collections.nCopies(2, new Machine(1e11, 1, 1L << 30));
        Plan plan = Planner.plan(program, Geometry.parse("nodes = 2, layout = data"), machines, LinkCosts.LOOPBACK);
        Rehearsal rehearsal = new Rehearsal(program, 2);
        assertThat(rehearsal.run(plan.layout(), -1, 1)).isEqualTo(rehearsal.expected(-1));
    }

    @Test
    void theBytesAtTheSocketsAreThosePredicted() throws IOException {
        Options options = new Options(
                Task.CLASSIFICATION, Collections.nCopies(4, 512), Activation.RELU, Optimizer.SGD, 0, 0, false);
        Program program = bind(StandardNetwork.text(options), 512, 64, 10);
        List<Machine> machines = Collections.nCopies(12, new Machine(1e11, 1, 1L << 30));
        Plan plan =
                Planner.plan(program, Geometry.parse("nodes = 12, layout = pipeline"), machines, LinkCosts.LOOPBACK);
        Rehearsal rehearsal = new Rehearsal(program, 3);
        assertThat(rehearsal.run(plan.layout(), 0, 1)).isEqualTo(rehearsal.expected(0));
        assertThat(rehearsal.bytesSent() / 3).isCloseTo(plan.estimate().networkBytes(), withinPercentage(10));
    }

    /** The layouts cut the sums at the points of rounding and anywhere between them. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("fewerSeeds")
    void mixedPrecisionOnAnyLayoutGivesTheReferenceBits(int seed) throws IOException {
        Random random = new Random(seed * 1_299_709L);
        List<Integer> hidden = Stream.generate(() -> pick(random, 128, 211, 256, 401))
                .limit(random.nextInt(2, 4))
                .toList();
        Activation activation = pick(random, Activation.RELU, Activation.RELU, Activation.GELU);
        Options options = new Options(
                Task.CLASSIFICATION,
                hidden,
                activation,
                pick(random, Optimizer.values()),
                0,
                pick(random, 0.0, 0.2),
                false);
        Program exact = bind(StandardNetwork.text(options), pick(random, 5, 64, 300), pick(random, 13, 150), 10);
        Program mixed = Precision.MIXED.applyTo(exact);

        assertThat(new Rehearsal(mixed, 1).expected(0)).isNotEqualTo(new Rehearsal(exact, 1).expected(0));
        check(mixed, random);
        check(Precision.MIXED.applyTo(new RandomProgram(random).bind()), random);
    }

    /** The wide layer's sums are two chains, forward and back. The layouts cut them at the meeting point and anywhere else. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void chainsThatMeetOnAnyLayoutGiveTheReferenceBits(int seed) throws IOException {
        Random random = new Random(seed * 2_750_159L);
        List<Integer> hidden = List.of(pick(random, 128, 150), pick(random, 4097, 4352, 4500), pick(random, 128, 211));
        Activation activation = pick(random, Activation.RELU, Activation.RELU, Activation.GELU);
        var options = new Options(Task.CLASSIFICATION, hidden, activation, Optimizer.SGD, 0, 0, false);
        Program program = Precision.MIXED.applyTo(bind(StandardNetwork.text(options), pick(random, 5, 70), 13, 10));

        assertThat(program.step(1).operators())
                .filteredOn(operator -> operator instanceof Operator.Product product
                        && product.summation().meeting() < hidden.get(1))
                .hasSize(2);
        check(program, random);
    }

    /** Widths and batches end inside a segment, and the layouts ask for blocks and micro-batches that would cut one. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("fewerSeeds")
    void integerProductsOnAnyLayoutGiveTheReferenceBits(int seed) throws IOException {
        Random random = new Random(seed * 3_497_861L);
        int stream = pick(random, 256, 300, 530);
        Options options = new Options(
                Task.CLASSIFICATION,
                List.of(stream, pick(random, 128, 257, 600), stream),
                pick(random, Activation.RELU, pick(random, Activation.values())),
                pick(random, 0.0, 0.2),
                false,
                new NetworkDesign(pick(random, 0, 2), pick(random, Normalization.values()), InitialWeights.AUTO, 0),
                Optimization.of(pick(random, Optimizer.SGD, Optimizer.ADAM), 0));
        Program exact = bind(
                StandardNetwork.text(options), pick(random, 5, 130, 530), pick(random, 13, 270), pick(random, 10, 140));
        Program program = Precision.INT8.applyTo(exact);

        assertThat(program.step(1).operators())
                .anyMatch(operator -> operator instanceof Operator.Product product
                        && product.summation().quantizes());
        check(program, random);
        check(Precision.INT8.applyTo(new RandomProgram(random).bind()), random);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void orthogonalTilesOfIntegersHaveTheSameBitsOnAnyLayout(int seed) throws IOException {
        Options options = new Options(
                Task.CLASSIFICATION,
                List.of(300, 140, 257),
                Activation.RELU,
                0,
                false,
                NetworkDesign.PLAIN,
                new Optimization(Optimizer.MUON, 0, 0, Optimization.RateSchedule.CONSTANT, false, 0, 0, 128));
        Program program = Precision.INT8.applyTo(bind(StandardNetwork.text(options), 70, 13, 10));

        assertThat(program.step(1).operators())
                .anyMatch(operator -> operator instanceof Operator.Orthogonalize tiles && tiles.integers());
        check(program, new Random(seed));
    }

    @Test
    void mixedPrecisionSendsLessThanHalfOfTheBytes() throws IOException {
        Options options = new Options(
                Task.CLASSIFICATION, Collections.nCopies(3, 1536), Activation.RELU, Optimizer.SGD, 0, 0, false);
        Program exact = bind(StandardNetwork.text(options), 128, 64, 10);
        List<Machine> machines = Collections.nCopies(12, new Machine(1e11, 1, 1L << 30));
        Map<Precision, Long> bytes = new EnumMap<>(Precision.class);
        for (Precision precision : Precision.values()) {
            Program program = precision.applyTo(exact);
            Plan plan =
                    Planner.plan(program, Geometry.parse("nodes = 12, layout = pipeline"), machines, LinkCosts.NETWORK);
            Rehearsal rehearsal = new Rehearsal(program, 2);

            assertThat(rehearsal.run(plan.layout(), 0, 1)).isEqualTo(rehearsal.expected(0));

            bytes.put(precision, rehearsal.bytesSent() / 2);
            assertThat(bytes.get(precision)).isCloseTo(plan.estimate().networkBytes(), withinPercentage(10));
        }
        assertThat(bytes.get(Precision.MIXED)).isLessThan(bytes.get(Precision.FLOAT32) / 2);
    }

    /** Five nodes cut the inner index of the wide layers, so that a strip also continues another node's sums. */
    @ParameterizedTest
    @EnumSource(Precision.class)
    void productsThatThreadsShareGiveTheReferenceBits(Precision precision) throws IOException {
        Options options =
                new Options(Task.CLASSIFICATION, List.of(1301, 1409), Activation.RELU, Optimizer.SGD, 0, 0, false);
        Program program = precision.applyTo(bind(StandardNetwork.text(options), 200, 13, 10));
        List<Machine> machines = Collections.nCopies(5, new Machine(1e11, 3, 1L << 30));
        Geometry geometry = Geometry.parse("nodes = 5, layout = pipeline, micro_batch = 128");
        Layout layout =
                Planner.plan(program, geometry, machines, LinkCosts.LOOPBACK).layout();
        Frame iteration = Planner.steadyIteration(program);
        assertThat(new FrameScheduler(layout, iteration, _ -> true)
                        .next(iteration)
                        .tasks())
                .anyMatch(task -> task.stripCount(layout, 3) > 1 && task.work().continues());

        Rehearsal rehearsal = new Rehearsal(program, 2);
        assertThat(rehearsal.run(layout, 0, 1)).isEqualTo(rehearsal.expected(0));
        double flopsOfOneThread =
                rehearsal.profiles().stream().mapToDouble(RunProfile::flops).sum();
        assertThat(rehearsal.run(layout, 0, 3)).isEqualTo(rehearsal.expected(0));
        assertThat(rehearsal.profiles().stream().mapToDouble(RunProfile::flops).sum())
                .isCloseTo(flopsOfOneThread, withinPercentage(0.1));
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {0, 1, 2, 3})
    void aForwardPassOutlastsAnUnreadableInputEndsWithAKillAndHasTheSameBitsAfterIt(int seed) throws IOException {
        Random random = new Random(seed * 2_750_159L);
        Rehearsal rehearsal = new Rehearsal(network(130, 260), LAST_VERSION);
        Layout layout = anyLayout(rehearsal.program, random, 4, 16);
        ForwardRehearsal forward = rehearsal.forward(500);
        rehearsal.meanwhile = runs -> {
            forward.beforeReading = () -> {
                throw new IllegalStateException("unreadable");
            };
            assertThatThrownBy(() -> forward.predict(runs, layout, 1)).hasMessage("unreadable");
            forward.beforeReading = () -> {};
            assertThat(forward.predict(runs, layout, 2)).isEqualTo(forward.expected);
        };
        assertThat(rehearsal.run(layout, -1, 2)).isEqualTo(rehearsal.expected(-1));

        rehearsal.meanwhile = runs -> {
            // As after any fault, the driver then closes the other runs.
            forward.beforeReading = () -> runs.forEach(Run::close);
            forward.predict(runs, layout, 1);
        };
        assertThatThrownBy(() -> rehearsal.run(layout, 2, 2)).hasCauseInstanceOf(ClusterException.class);

        Layout after = anyLayout(rehearsal.program, random, 3, 16);
        rehearsal.predictMeanwhile(500, List.of(after));
        assertThat(rehearsal.run(after, 2, 1)).isEqualTo(rehearsal.expected(2));
    }

    /** A published version may be from before a widening, so that the layout has no place for its weights. */
    @Test
    void aVersionOfAnotherProgramIsPredictedOnTheSameNodes() throws IOException {
        Rehearsal rehearsal = new Rehearsal(network(260, 260), 2);
        Layout layout = anyLayout(rehearsal.program, new Random(1), 4, 7);
        ForwardRehearsal earlier = new Rehearsal(Precision.INT8.applyTo(network(600, 700)), 1).forward(300);
        rehearsal.meanwhile =
                runs -> assertThat(earlier.predict(runs, layout, 1)).isEqualTo(earlier.expected);
        assertThat(rehearsal.run(layout, -1, 2)).isEqualTo(rehearsal.expected(-1));
    }

    private static Program network(Integer... hidden) {
        var options = new Options(Task.CLASSIFICATION, List.of(hidden), Activation.RELU, Optimizer.ADAM, 0, 0, false);
        return bind(StandardNetwork.text(options), 64, 13, 5);
    }

    static Rehearsal check(Program program, Random random) throws IOException {
        Rehearsal rehearsal = new Rehearsal(program, LAST_VERSION);
        for (long fromVersion : List.of(-1L, 1L + random.nextInt(3))) {
            Layout layout = anyLayout(program, random);
            assertThat(rehearsal.run(layout, fromVersion, pick(random, 1, 3)))
                    .as("%s", layout)
                    .isEqualTo(rehearsal.expected(fromVersion));
        }
        checkRetilings(program, random);
        return rehearsal;
    }

    /** Frames hold up to four iterations, so these take effect at one or two borders between frames. */
    private static void checkRetilings(Program program, Random random) throws IOException {
        Rehearsal rehearsal = new Rehearsal(program, 11);
        Layout first = anyLayout(program, random);
        List<TileRebalancer.Cost> costs = Stream.generate(
                        () -> new TileRebalancer.Cost(random.nextDouble(1, 4), random.nextDouble()))
                .limit(first.nodeCount())
                .toList();
        Layout unrelated = Stream.generate(() -> anyLayout(program, random, first.nodeCount(), first.block()))
                .limit(5)
                .filter(other -> other.nodeCount() == first.nodeCount())
                .findFirst()
                .orElse(first);
        List<Retiling> changes = new ArrayList<>(List.of(
                new Retiling(3, TileRebalancer.evenOut(first, costs)), new Retiling(random.nextInt(4, 9), unrelated)));
        // Nodes then join twice, whether or not a frame would begin there by itself.
        Random joins = new Random(first.homes().size()
                + 31L * first.nodeCount()
                + changes.getLast().from());
        for (int more = 1; more <= 2 && program.keyedTables().isEmpty(); more++) {
            Layout before = changes.getLast().layout();
            Layout after = anyLayout(program, joins, before.nodeCount() + more, first.block());
            if (after.nodeCount() > before.nodeCount()) {
                changes.add(Rehearsal.joining(
                        Math.max(Retiling.earliestJoining(2), changes.getLast().from() + more), before, after));
            }
        }
        if (ArithmeticProfile.of(program).takesTurns()) {
            rehearsal.dealAtRandom(changes.getLast().layout().nodeCount(), joins);
        }
        Retiling[] retilings = changes.toArray(Retiling[]::new);
        long fromVersion = random.nextInt(-1, 2);
        rehearsal.predictMeanwhile(
                pick(joins, 1, 65, 777), List.of(changes.getFirst().layout(), unrelated));
        assertThat(rehearsal.run(first, fromVersion, pick(random, 1, 3), retilings))
                .as("%s, then %s", first, List.of(retilings))
                .isEqualTo(rehearsal.expected(fromVersion));
    }

    static Layout anyLayout(Program program, Random random) {
        return anyLayout(program, random, pick(random, 1, 2, 3, 4, 6, 8, 13), pick(random, 4, 7, 16, 128));
    }

    static Layout anyLayout(Program program, Random random, int nodes, int block) {
        List<Machine> machines = Stream.generate(() -> new Machine(random.nextDouble(1e11, 2e11), 1, 1L << 30))
                .limit(nodes)
                .toList();
        Geometry geometry =
                new Geometry(block, nodes, pick(random, Geometry.Strategy.values()), pick(random, 0, 16, 50), true);
        Layout planned =
                Planner.plan(program, geometry, machines, LinkCosts.LOOPBACK).layout();
        return new Layout(
                planned.strategy(),
                planned.machines(),
                planned.replicas(),
                planned.homes(),
                planned.block(),
                planned.grain(),
                planned.microBatch(),
                planned.groupRowsMax(),
                pick(random, 64, 1024),
                random.nextInt(4) == 0 ? new MemoryPolicy(0, true, true, List.of()) : MemoryPolicy.NONE,
                pick(random, MatrixCodec.Effort.values()),
                planned.slack());
    }

    static Program bind(String text, int batch, int features, int labels) {
        return ProgramCompiler.bind(text, new Signature(batch, features, labels, 7, Map.of("learning_rate", 0.01)));
    }

    @SafeVarargs
    static <T> T pick(Random random, T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}

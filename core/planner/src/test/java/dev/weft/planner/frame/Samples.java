package dev.weft.planner.frame;

import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.language.network.StandardNetwork;
import dev.weft.language.network.StandardNetwork.Activation;
import dev.weft.language.network.StandardNetwork.Optimizer;
import dev.weft.language.network.StandardNetwork.Options;
import dev.weft.language.network.StandardNetwork.Task;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Programs to unroll and cut. */
final class Samples {
    private static final int[] WIDTHS = {1, 2, 3, 8, 21, 64};

    private Samples() {}

    static Program bind(String text) {
        return ProgramCompiler.bind(text, new Signature(5, 3, 2, 7, Map.of("learning_rate", 0.05)));
    }

    static Program network(Activation activation, Optimizer optimizer, double dropout) {
        return bind(StandardNetwork.text(new Options(
                Task.CLASSIFICATION, List.of(7, 4), activation, optimizer, dropout / 10, dropout, dropout > 0)));
    }

    /** Twelve layers and six billion parameters. */
    static Program largeNetwork(Optimizer optimizer) {
        Options options = new Options(
                Task.CLASSIFICATION, Collections.nCopies(11, 24_000), Activation.RELU, optimizer, 0, 0, false);
        return ProgramCompiler.bind(
                StandardNetwork.text(options), new Signature(8192, 10_000, 1_000, 7, Map.of("learning_rate", 0.01)));
    }

    /** Two braided chains with skips. Every level has constants of its own, so no two frames are alike. */
    static Program braid(int levels) {
        return bind("""
                w[0] AS (SELECT * FROM TABLE(random_blocks(3, 3, scale => 0.5))),
                h[i:1...][l:-1...0] AS (SELECT r, c, m + l FROM features[i]),
                h[i:1...][l:1...%1$d] AS (
                    SELECT r, c, tanh(p.m + far.m / (l + 1)) FROM p[i][l] p JOIN h[i][l-2] far USING (r, c)),
                p[i:1...][l:1...%1$d] AS (
                    SELECT h.r, w.c, sum(matmul(h.m, w.m)) FROM h[i][l-1] h JOIN w[i-1] w ON h.c = w.r GROUP BY h.r, w.c),
                cost[i:1...] AS (SELECT sum(total(m * m)) FROM h[i][%1$d]),
                w[i:1...] AS (SELECT w.r, w.c, w.m + s.m / 100 FROM w[i-1] w, cost[i] s)
                LOSS cost[i]""".formatted(levels));
    }

    /** Products and element-wise work on matrices of very different sizes, wired at random, all of it needed. */
    static Program random(Random random, int tables) {
        List<String> definitions = new ArrayList<>(List.of("t[i:1...][0] AS (SELECT * FROM features[i])"));
        List<Integer> widths = new ArrayList<>(List.of(3));
        List<Integer> unread = new ArrayList<>();
        for (int table = 1; table <= tables; table++) {
            int left = random.nextInt(table);
            int right = random.nextInt(table);
            if (!unread.isEmpty() && random.nextInt(4) > 0) {
                left = unread.get(random.nextInt(unread.size()));
            }
            unread.removeAll(List.of(left, right));
            unread.add(table);
            widths.add(WIDTHS[random.nextInt(WIDTHS.length)]);
            definitions.add(join(table, left, right, widths));
        }
        String all = String.join(
                " UNION ALL ",
                unread.stream()
                        .map("SELECT sum(total(m)) AS m FROM t[i][%d]"::formatted)
                        .toList());
        return bind(
                String.join(",\n", definitions) + ",\ncost[i:1...] AS (SELECT sum(m) FROM (" + all + ")) LOSS cost[i]");
    }

    /** Joins two tables of one width, or else projects the first to a new width, with the other's help if it can. */
    private static String join(int table, int left, int right, List<Integer> widths) {
        int leftWidth = widths.get(left);
        int rightWidth = widths.get(right);
        if (left != right && (leftWidth == rightWidth || rightWidth == 1)) {
            widths.set(table, leftWidth);
            return "t[i:1...][%d] AS (SELECT a.r, a.c, tanh(a.m - b.m * %1$d) FROM t[i][%d] a JOIN t[i][%d] b ON a.r = b.r%s)"
                    .formatted(table, left, right, leftWidth == rightWidth ? " AND a.c = b.c" : "");
        }
        if (left != right) {
            widths.set(table, rightWidth);
        }
        String projection = """
                w[0][%1$d] AS (SELECT * FROM TABLE(random_blocks(%3$d, %4$d, stream => %1$d, scale => 0.3))),
                p[i:1...][%1$d] AS (
                    SELECT a.r, w.c, sum(matmul(a.m, w.m)) FROM t[i][%2$d] a JOIN w[0][%1$d] w ON a.c = w.r GROUP BY a.r, w.c),
                """.formatted(table, left, leftWidth, widths.get(table));
        return projection
                + (left == right
                        ? "t[i:1...][%d] AS (SELECT * FROM p[i][%1$d])".formatted(table)
                        : "t[i:1...][%d] AS (SELECT r, c, p.m * b.m FROM p[i][%1$d] JOIN t[i][%d] b USING (r, c))"
                                .formatted(table, right));
    }
}

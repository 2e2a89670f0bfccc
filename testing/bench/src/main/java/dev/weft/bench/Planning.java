package dev.weft.bench;

import dev.weft.bench.workload.Workload;
import dev.weft.harness.Command;
import dev.weft.language.Precision;
import dev.weft.language.Program;
import dev.weft.language.Signature;
import dev.weft.language.compile.ProgramCompiler;
import dev.weft.planner.explain.Explanation;
import dev.weft.planner.layout.Geometry;
import dev.weft.planner.layout.LinkCosts;
import dev.weft.planner.layout.Machine;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;

/** Times binding, cutting, layout and every node's schedule, each case in a new JVM with a small heap. */
@CommandLine.Command(name = "plan", description = "Times the planner on the full-size job and on a huge program.")
public final class Planning implements Runnable {
    private static final Machine WORKER = new Machine(185e9, 1, Workload.TRAINING_BYTES_PER_CORE);

    /** Every level has its own constant, so no two frames are alike. */
    private static final String BRAID = """
            w[0] AS (SELECT * FROM TABLE(random_blocks(3, 3, scale => 0.5))),
            h[i:1...][l:-1...0] AS (SELECT r, c, m + l FROM features[i]),
            h[i:1...][l:1...52000] AS (
                SELECT r, c, tanh(p.m + far.m / (l + 1)) FROM p[i][l] p JOIN h[i][l-2] far USING (r, c)),
            p[i:1...][l:1...52000] AS (
                SELECT h.r, w.c, sum(matmul(h.m, w.m)) FROM h[i][l-1] h JOIN w[i-1] w ON h.c = w.r GROUP BY h.r, w.c),
            cost[i:1...] AS (SELECT sum(total(m * m)) FROM h[i][52000]),
            w[i:1...] AS (SELECT w.r, w.c, w.m + s.m / 100 FROM w[i-1] w, cost[i] s)
            LOSS cost[i]""";

    @Override
    public void run() {
        for (String nodes : List.of("400", "1000")) {
            measure("512m", "network", nodes, "30");
            measure("512m", "network", nodes, "10000");
            measure("512m", "residual", nodes, "30");
            measure("512m", "mixed-residual", nodes, "30");
        }
        measure("1g", "braid", "4", "1");
    }

    private static void measure(String heap, String program, String nodes, String iterations) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String classPath = System.getProperty("java.class.path");
        Command child = Command.run(
                java,
                "-Xmx" + heap,
                "-XX:+UseParallelGC",
                "-cp",
                classPath,
                Planning.class.getName(),
                program,
                nodes,
                iterations);
        System.out.printf(
                "%s on %s nodes, in a heap of %s%n  %s%n",
                program, nodes, heap, child.orThrow().out().strip());
    }

    public static void main(String[] arguments) {
        long start = System.nanoTime();
        List<Integer> hidden = Workload.hidden(Workload.FULL.width());
        Program program = switch (arguments[0]) {
            case "braid" -> ProgramCompiler.bind(BRAID, new Signature(4, 3, 0, 1, Map.of()));
            case "residual" -> Workload.FULL.program(hidden, Workload.RESIDUAL);
            case "mixed-residual" -> Precision.MIXED.applyTo(Workload.FULL.program(hidden, Workload.RESIDUAL));
            default -> Workload.FULL.program(hidden);
        };
        long bindingMillis = (System.nanoTime() - start) / 1_000_000;
        List<Machine> machines = Collections.nCopies(Integer.parseInt(arguments[1]), WORKER);
        Explanation explanation =
                Explanation.of(program, 1, Long.parseLong(arguments[2]), Geometry.DEFAULT, machines, LinkCosts.NETWORK);
        Map<String, Object> figures = explanation.figures((System.nanoTime() - start) / 1_000_000);
        figures.put("of_which_parsing_and_binding_ms", bindingMillis);
        System.out.println(figures);
    }
}

package dev.weft.bench;

import dev.weft.bench.results.ResultFile;
import dev.weft.bench.workload.Resources;
import dev.weft.harness.Command;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Compares the standard network with LightGBM's defaults, on any tables: by AUC for a boolean label, and otherwise by RMSE. */
@CommandLine.Command(name = "trees", description = "Compares the default model with LightGBM's, on your files.")
final class BesideTrees implements Runnable {
    private static final double LEVEL_AUC = 0.005;
    private static final double LEVEL_SHARE_OF_RMSE = 0.05;

    @CommandLine.Spec
    CommandLine.Model.CommandSpec command = CommandLine.Model.CommandSpec.create();

    @CommandLine.Parameters(
            arity = "2..*",
            description = "Pairs of Parquet files: the rows to learn from, and then those to test on.")
    List<Path> files = new ArrayList<>();

    @Option(names = "--label", description = "A boolean or a number (default: ${DEFAULT-VALUE}).")
    String label = "label";

    @Option(names = "--epochs", description = "How long Weft trains at most (default: ${DEFAULT-VALUE}).")
    int epochs = 1;

    @Option(names = "--with", description = "Further options of CREATE MODEL, such as 'holdout = 0.1, patience = 3'.")
    String options = "";

    @Option(names = "--seeds", description = "How many models each learner makes (default: ${DEFAULT-VALUE}).")
    int seeds = 3;

    @Option(
            names = "--search",
            description = "Let Weft search for so many seconds, which needs a holdout, and tune LightGBM.")
    int searchSeconds;

    @CommandLine.Mixin
    ResultFile resultFile = new ResultFile();

    private final Map<String, Object> figures = new LinkedHashMap<>();

    @Override
    public void run() {
        if (files.size() % 2 != 0 || seeds < 1) {
            throw new CommandLine.ParameterException(
                    command.commandLine(), "Give the files in pairs, and at least one seed");
        }
        try (LocalCluster cluster = LocalCluster.of(2).memory("3G").start();
                Sql sql = cluster.connect()) {
            for (int first = 0; first < files.size(); first += 2) {
                cluster.weft("load", "learned", files.get(first).toString()).orThrow();
                cluster.weft("load", "tested", files.get(first + 1).toString()).orThrow();
                compare(sql, files.get(first), files.get(first + 1));
                List.of("MODEL network", "TABLE learned", "TABLE tested").forEach(what -> sql.execute("DROP " + what));
            }
        }
        resultFile.write("trees", command.commandLine(), figures);
    }

    private void compare(Sql sql, Path learned, Path tested) {
        boolean classifies =
                sql.longValue("SELECT count_if(typeof(\"%s\") = 'boolean') FROM tested".formatted(label)) > 0;
        String title = learned.getFileName() + (classifies ? ", AUC" : ", RMSE");
        System.out.println(title);
        double ours = meanOverSeeds(title, "Weft", seed -> network(sql, classifies, seed));
        try {
            double theirs = meanOverSeeds(title, "LightGBM", seed -> trees(learned, tested, seed));
            double lead = classifies ? (ours - theirs) / LEVEL_AUC : (1 - ours / theirs) / LEVEL_SHARE_OF_RMSE;
            System.out.println(lead > 1 ? "  Weft wins" : lead >= -1 ? "  They are level" : "  The trees win");
        } catch (Peer.Failure e) {
            System.out.println("  LightGBM did not run. python3 needs lightgbm, pandas and pyarrow: " + e.getMessage());
        }
    }

    private double network(Sql sql, boolean classifies, int seed) {
        sql.execute("DROP MODEL IF EXISTS network");
        sql.execute("CREATE MODEL network WITH (label = '%s', seed = %d%s%s) AS SELECT * FROM learned"
                .formatted(
                        label,
                        seed,
                        classifies ? "" : ", task = 'regression'",
                        options.isBlank() ? "" : ", " + options));
        sql.execute(
                searchSeconds > 0
                        ? "TRAIN MODEL network FOR INTERVAL '%d' SECOND SEARCH".formatted(searchSeconds)
                        : "TRAIN MODEL network FOR %d EPOCHS".formatted(epochs));
        return sql.doubleValue("SELECT %s FROM TABLE(evaluate(model => 'network', input => TABLE(tested)))"
                .formatted(classifies ? "auc" : "rmse"));
    }

    private double trees(Path learned, Path tested, int seed) {
        String script = Resources.file("peers/trees.py").toString();
        return Double.parseDouble(Peer.lastLine(Command.run(
                "env",
                "python3",
                script,
                learned.toString(),
                tested.toString(),
                label,
                String.valueOf(seed),
                searchSeconds > 0 ? "tuned" : "default")));
    }

    private double meanOverSeeds(String title, String learner, IntToDoubleFunction measure) {
        long start = System.nanoTime();
        double[] each = IntStream.range(0, seeds).mapToDouble(measure).toArray();
        DoubleSummaryStatistics all = Arrays.stream(each).summaryStatistics();
        figures.put(title + ", " + learner, each);
        System.out.printf(
                Locale.ROOT,
                "  %-8s %.4g (%.4g to %.4g), in %.1f s each%n",
                learner,
                all.getAverage(),
                all.getMin(),
                all.getMax(),
                (System.nanoTime() - start) / 1e9 / seeds);
        return all.getAverage();
    }
}

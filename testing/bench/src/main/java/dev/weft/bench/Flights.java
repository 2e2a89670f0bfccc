package dev.weft.bench;

import dev.weft.bench.SinglePeer.Code;
import dev.weft.bench.SinglePeer.Columns;
import dev.weft.bench.results.ResultFile;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Predicts which of three million real flights are late, with the last month held out, beside scikit-learn. */
@CommandLine.Command(name = "flights", description = "Compares AUC and time on real flights with scikit-learn.")
final class Flights implements Runnable {
    private static final List<Integer> HIDDEN = List.of(256, 128);
    private static final int BATCH = 1024;
    private static final String EARLIER = " WHERE date < TIMESTAMP '2001-06-01'";
    private static final String LAST_MONTH = " WHERE date >= TIMESTAMP '2001-06-01'";

    @CommandLine.Spec
    CommandLine.Model.CommandSpec command;

    @CommandLine.Parameters(description = "data/flights-3m.parquet, from npm's vega-datasets.")
    Path file;

    @Option(names = "--epochs", description = "For both networks (default: ${DEFAULT-VALUE}).")
    int epochs = 2;

    @Option(
            names = "--nodes",
            description = "They share the cores that this program may use (default: ${DEFAULT-VALUE}).")
    int nodes = 2;

    @CommandLine.Mixin
    ResultFile resultFile;

    private final Map<String, Object> figures = new LinkedHashMap<>(Map.of("precision", "float32"));

    @Override
    public void run() {
        SinglePeer peer;
        try (LocalCluster cluster = LocalCluster.of(nodes).memory("4G").start();
                Sql sql = cluster.connect()) {
            cluster.weft("load", "flights", file.toString()).orThrow();
            train(sql);
            peer = peer(sql);
        }
        try (peer) {
            for (String learner : List.of("perceptron", "trees")) {
                SinglePeer.Report report = peer.run(
                        "scikit.py",
                        Peak.allowedCores(),
                        HIDDEN,
                        BATCH,
                        List.of("--learner=" + learner, "--epochs=" + epochs));
                record(
                        "scikit-learn's " + learner,
                        "_" + learner,
                        report.seconds(),
                        report.auc().orElseThrow(),
                        report.loss());
            }
        } catch (Peer.Failure e) {
            System.out.println("scikit-learn did not run: " + e.getMessage());
        }
        resultFile.write("flights", command.commandLine(), figures);
    }

    private void train(Sql sql) {
        sql.execute("""
                CREATE VIEW examples AS
                SELECT date, hour(date) + minute(date) / 60e0 AS hour, day_of_week(date) AS weekday, distance, origin, destination,
                    origin || '-' || destination AS route, delay > 15 AS late
                FROM flights""");
        long start = System.nanoTime();
        sql.execute(
                "CREATE MODEL late WITH (label = 'late', hidden = ARRAY%s, batch_size = %d, seed = 1) AS SELECT * FROM examples%s"
                        .formatted(HIDDEN, BATCH, EARLIER));
        sql.execute("TRAIN MODEL late FOR %d EPOCHS".formatted(epochs));
        double seconds = (System.nanoTime() - start) / 1e9;
        List<Object> scores = sql.rows(
                        "SELECT auc, log_loss FROM TABLE(evaluate(model => 'late', input => TABLE(SELECT * FROM examples%s)))"
                                .formatted(LAST_MONTH))
                .getFirst();
        record("Weft, CREATE MODEL and TRAIN", "", seconds, (double) scores.getFirst(), (double) scores.getLast());
    }

    /** The peers get the same columns, with the date as daily and weekly waves. */
    private static SinglePeer peer(Sql sql) {
        sql.execute("""
                CREATE TABLE coded AS
                SELECT *, dense_rank() OVER (ORDER BY origin) - 1 AS origin_code, dense_rank() OVER (ORDER BY destination) - 1 AS destination_code,
                    dense_rank() OVER (ORDER BY route) - 1 AS route_code
                FROM (SELECT DISTINCT origin, destination, route FROM examples)""");
        List<String> numbers = new ArrayList<>(List.of("distance", "hour", "weekday"));
        numbers.addAll(SinglePeer.waves("to_unixtime(date) / 86400", 1, 7));
        var columns = new Columns(
                new Code("late", 2),
                numbers,
                List.of(code(sql, "origin_code"), code(sql, "destination_code")),
                List.of(),
                List.of(code(sql, "route_code")));
        String rows = "examples JOIN coded USING (route)";
        return new SinglePeer(sql, columns, rows + EARLIER, Optional.of(rows + LAST_MONTH));
    }

    private static Code code(Sql sql, String column) {
        return new Code(column, sql.longValue("SELECT max(%s) + 1 FROM coded".formatted(column)));
    }

    private void record(String system, String suffix, double seconds, double auc, double loss) {
        figures.put("seconds" + suffix, seconds);
        figures.put("auc" + suffix, auc);
        figures.put("log_loss" + suffix, loss);
        System.out.printf(Locale.ROOT, "%s: %.1f s, AUC %.4f, log loss %.4f%n", system, seconds, auc, loss);
    }
}

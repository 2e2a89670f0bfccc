package dev.weft.bench.everyday;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.ArrayList;
import java.util.List;

/** How long a cluster and a command take to start. */
final class Starts {
    private Starts() {}

    /** Each round starts a new cluster. The first is not counted, as in the other rows. */
    static Row cluster(LocalCluster.Builder clusters, int rounds) {
        var answers = new Answers();
        List<Double> seconds = new ArrayList<>();
        for (int round = 0; round <= rounds; round++) {
            long start = System.nanoTime();
            try (LocalCluster cluster = clusters.start();
                    Sql sql = cluster.connect()) {
                seconds.add((System.nanoTime() - start) / 1e9);
                answers.compare("first query", sql.value("SELECT count(*) FROM tpch.tiny.orders"), 15_000);
            }
        }
        return Row.alone(
                "`weft local start`", new Times(seconds.subList(1, seconds.size()), List.of()).toString(), answers);
    }

    static Row command(Site site) {
        var answers = new Answers();
        Times times = site.time(round -> answers.compare(
                "SELECT " + round,
                site.weft("sql", "--format", "csv", "-e", "SELECT " + round)
                        .out()
                        .lines()
                        .toList()
                        .getLast(),
                round));
        return Row.alone("`weft sql -e 'SELECT 1'`", new Times(times.seconds(), List.of()).toString(), answers);
    }
}

package dev.weft.bench.results;

import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Writes the page that lists every recorded run. */
final class ResultTables {
    private record Column(String title, Function<RecordedRun, String> value) {}

    private static final List<Column> COLUMNS = List.of(
            new Column(
                    "Run",
                    run -> "[%s](%s)"
                            .formatted(run.text("ended_at").replace("T", " ").replace("Z", ""), run.file())),
            new Column("Commit", run -> run.text("commit")),
            new Column("Precision", run -> run.text("precision")),
            figure("Seconds", "seconds", "%.0f", 1),
            figure("Whole, samples/s", "samples_per_second_whole", "%,.0f", 1),
            figure("Share", "share_whole", "%.1f%%", 100),
            figure("Steady, samples/s", "samples_per_second_steady", "%,.0f", 1),
            figure("Share", "share_steady", "%.1f%%", 100),
            figure("Arithmetic, s", "arithmetic_seconds", "%.2f", 1),
            figure("Links", "links_seconds", "%.2f", 1),
            figure("Slowest node", "slowest_node_seconds", "%.2f", 1),
            figure("Round trip", "round_trip_seconds", "%.2f", 1),
            figure("GB an iteration", "bytes_per_iteration", "%.2f", 1e-9),
            new Column("Options", run -> run.variant().isEmpty() ? run.text("faults") : "`" + run.variant() + "`"));

    private ResultTables() {}

    static String page(List<RecordedRun> runs, List<List<Series>> clusters) {
        StringBuilder page = new StringBuilder("""
                # Recorded runs

                Each file here is one run, with its commit, command, seed, machines and every figure. `weft bench ... --results docs/results` writes such a file,
                and `weft bench report docs/results` makes this page and its picture from them, so do not edit either by hand.
                [The benchmarks](../benchmarks.md) explain the figures, and [real machines](../real-machines.md) discusses the runs on clusters.

                ![Goodput on each cluster](scaling.svg)
                """);
        page.append(
                "\n| Machines | Program | Samples a second, in each run | Median over that before |\n|---|---|---|--:|\n");
        clusters.forEach(cluster -> cluster.forEach(series -> page.append(comparison(series, cluster.getFirst()))));
        runs.stream()
                .filter(RecordedRun::isMainJob)
                .collect(Collectors.groupingBy(
                        run -> "`%s` on %s".formatted(run.text("workload"), run.text("machines")),
                        TreeMap::new,
                        Collectors.toList()))
                .forEach((title, alike) -> {
                    page.append("\n## ")
                            .append(title)
                            .append("\n\n")
                            .append(row(Column::title))
                            .append(row(_ -> "---"));
                    alike.forEach(run -> page.append(row(column -> column.value.apply(run))));
                });
        page.append("\n## Other benchmarks\n\n| Run | Commit | Command | Machines |\n|---|---|---|---|\n");
        runs.stream()
                .filter(run -> !run.isMainJob())
                .forEach(run -> page.append("| %s | %s | `%s` | %s |\n"
                        .formatted(
                                COLUMNS.getFirst().value.apply(run),
                                run.text("commit"),
                                run.text("command"),
                                run.text("machines"))));
        return page.toString();
    }

    private static String row(Function<Column, String> cell) {
        return COLUMNS.stream().map(cell).collect(Collectors.joining(" | ", "| ", " |\n"));
    }

    private static Column figure(String title, String name, String format, double scale) {
        return new Column(
                title, run -> run.has(name) ? String.format(Locale.ROOT, format, scale * run.number(name)) : "");
    }

    private static String comparison(Series series, Series first) {
        String rates = series.runs().stream()
                .map(run -> String.format(Locale.ROOT, "%,.0f", run.samplesPerSecond()))
                .collect(Collectors.joining("; "));
        double ratio = series.median().samplesPerSecond() / first.median().samplesPerSecond();
        return "| %s | %s | %s | %s |\n"
                .formatted(
                        series.median().cluster(),
                        series.name(),
                        rates,
                        first.isBaseline() && series != first ? String.format(Locale.ROOT, "%.2f", ratio) : "");
    }
}

package dev.weft.bench.results;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Writes the page that lists every recorded run. */
final class ResultTables {
    private record Column<T>(String title, Function<T, String> value) {}

    /** One program's runs on a cluster, and those of the program that it is compared with there. */
    private record Comparison(Series series, Series first) {
        String rates() {
            return series.runs().stream()
                    .map(run -> String.format(Locale.ROOT, "%,.0f", run.samplesPerSecond()))
                    .collect(Collectors.joining("; "));
        }

        String ratios() {
            return series.runs().stream()
                    .filter(_ -> first.isBaseline() && series != first)
                    .flatMap(run -> first.ratioOf(run).stream())
                    .map(ratio -> String.format(Locale.ROOT, "%.2f", ratio))
                    .collect(Collectors.joining("; "));
        }
    }

    private static final String INTRODUCTION = """
            # Recorded runs

            Each file here is one run, with its commit, command, seed, machines and every figure. `weft bench ... --results journal/runs` writes such a file,
            and `weft bench report journal/runs` makes this page and its picture from them, so do not edit either by hand.
            [The benchmarks](../../docs/benchmarks.md) explain the figures, and [real machines](../runs-on-real-machines.md) discusses the runs on clusters.

            ![Goodput on each cluster](scaling.svg)
            """;

    private static final Column<RecordedRun> RUN = new Column<>(
            "Run",
            run -> "[%s](%s)".formatted(run.text("ended_at").replace("T", " ").replace("Z", ""), run.file()));

    private static final List<Column<Comparison>> COMPARISONS = List.of(
            new Column<>("Machines", row -> row.series.median().cluster()),
            new Column<>("Program", row -> row.series.name()),
            new Column<>("Commit", row -> row.series.median().text("commit")),
            new Column<>("Samples a second, in each run", Comparison::rates),
            new Column<>("Over that before, on the same machines", Comparison::ratios));

    private static final List<Column<RecordedRun>> MAIN_JOBS = List.of(
            RUN,
            text("Commit", "commit"),
            text("Precision", "precision"),
            figure("Seconds", "seconds", "%.0f", 1),
            figure("Whole, samples/s", "samples_per_second_whole", "%,.0f", 1),
            figure("Share", "share_whole", "%.1f%%", 100),
            figure("Of the 8-bit peak", "share_int8_whole", "%.1f%%", 100),
            figure("Steady, samples/s", "samples_per_second_steady", "%,.0f", 1),
            figure("Share", "share_steady", "%.1f%%", 100),
            figure("Arithmetic, s", "arithmetic_seconds", "%.2f", 1),
            figure("Links", "links_seconds", "%.2f", 1),
            figure("Slowest node", "slowest_node_seconds", "%.2f", 1),
            figure("Round trip", "round_trip_seconds", "%.2f", 1),
            figure("GB an iteration", "bytes_per_iteration", "%.2f", 1e-9),
            new Column<>("Options", run -> run.variant().isEmpty() ? run.text("faults") : "`" + run.variant() + "`"));

    private static final List<Column<RecordedRun>> OTHERS = List.of(
            RUN,
            text("Commit", "commit"),
            new Column<>("Command", run -> "`" + run.text("command") + "`"),
            text("Machines", "machines"));

    private ResultTables() {}

    static String page(List<RecordedRun> runs, List<List<Series>> clusters) {
        List<String> parts = new ArrayList<>(List.of(INTRODUCTION, table(COMPARISONS, comparisons(clusters))));
        mainJobsByTitle(runs).forEach((title, alike) -> parts.add(section(title, MAIN_JOBS, alike)));
        parts.add(section(
                "Other benchmarks",
                OTHERS,
                runs.stream().filter(run -> !run.isMainJob()).toList()));
        return String.join("\n", parts);
    }

    private static List<Comparison> comparisons(List<List<Series>> clusters) {
        return clusters.stream()
                .flatMap(cluster -> cluster.stream().map(series -> new Comparison(series, cluster.getFirst())))
                .toList();
    }

    private static Map<String, List<RecordedRun>> mainJobsByTitle(List<RecordedRun> runs) {
        return runs.stream()
                .filter(RecordedRun::isMainJob)
                .collect(Collectors.groupingBy(
                        run -> "`%s` on %s".formatted(run.text("workload"), run.text("machines")),
                        TreeMap::new,
                        Collectors.toList()));
    }

    private static <T> String section(String title, List<Column<T>> columns, List<T> rows) {
        return "## " + title + "\n\n" + table(columns, rows);
    }

    private static <T> String table(List<Column<T>> columns, List<T> rows) {
        return line(columns, Column::title)
                + line(columns, _ -> "---")
                + rows.stream()
                        .map(row -> line(columns, column -> column.value.apply(row)))
                        .collect(Collectors.joining());
    }

    private static <T> String line(List<Column<T>> columns, Function<Column<T>, String> cell) {
        return columns.stream().map(cell).collect(Collectors.joining(" | ", "| ", " |\n"));
    }

    private static Column<RecordedRun> text(String title, String name) {
        return new Column<>(title, run -> run.text(name));
    }

    private static Column<RecordedRun> figure(String title, String name, String format, double scale) {
        return new Column<>(
                title, run -> run.has(name) ? String.format(Locale.ROOT, format, scale * run.number(name)) : "");
    }
}

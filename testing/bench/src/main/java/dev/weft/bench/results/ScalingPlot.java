package dev.weft.bench.results;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Draws the goodput of the headline runs, with a row of bars for each cluster and a dot for each run. */
final class ScalingPlot {
    private static final int LEFT = 290;
    private static final int BAR_WIDTH_MAX = 400;
    private static final int BAR_HEIGHT = 20;
    private static final List<String> COLOURS = List.of("#b8bec7", "#7aa7d9", "#1f5fa8");

    private final StringBuilder svg = new StringBuilder();
    private final double most;
    private int y = 40;

    private ScalingPlot(double most) {
        this.most = most;
    }

    /** @param baseline the commit that the others are compared with */
    static String of(List<RecordedRun> all, String baseline) {
        List<RecordedRun> runs = all.stream()
                .filter(RecordedRun::isHeadline)
                .sorted(Comparator.comparingDouble(run -> run.number("workers")))
                .toList();
        ScalingPlot plot = new ScalingPlot(
                runs.stream().mapToDouble(ScalingPlot::teraflops).max().orElse(1));
        plot.text(
                10,
                20,
                "start",
                "Goodput of the whole TRAIN statement, in TFLOP/s. A bar is the median, and a dot is a run.");
        runs.stream()
                .collect(Collectors.groupingBy(run -> run.text("machines"), LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .sorted(Comparator.comparingDouble(cluster -> cluster.getFirst().number("workers") * 1e6
                        + cluster.getFirst().number("peak_gigaflops")))
                .forEach(cluster -> plot.cluster(cluster, baseline));
        return "<svg xmlns='http://www.w3.org/2000/svg' width='860' height='%d' font-family='sans-serif' font-size='13'>\n<rect width='100%%' height='100%%' fill='white'/>\n%s</svg>\n"
                .formatted(plot.y, plot.svg);
    }

    private void cluster(List<RecordedRun> runs, String baseline) {
        text(
                10,
                y + 14,
                "start",
                runs.getFirst().text("machines").replaceAll(" and \\d+ GiB.*|virtual |AMD EPYC ", ""));
        text(
                10,
                y + 34,
                "start",
                String.format(
                        Locale.ROOT, "%,.0f million parameters", runs.getFirst().number("parameters") / 1e6));
        int top = y;
        List<String> series = List.of("before", "float32", "mixed");
        for (String name : series) {
            bar(
                    name,
                    COLOURS.get(series.indexOf(name)),
                    runs.stream()
                            .filter(run ->
                                    name.equals(run.text("commit").equals(baseline) ? "before" : run.text("precision")))
                            .sorted(Comparator.comparingDouble(ScalingPlot::teraflops))
                            .toList());
        }
        y = Math.max(y, top + 2 * BAR_HEIGHT) + 16;
    }

    private void bar(String name, String colour, List<RecordedRun> ascending) {
        if (ascending.isEmpty()) {
            return;
        }
        RecordedRun median = ascending.get((ascending.size() - 1) / 2);
        text(LEFT - 6, y + 14, "end", name);
        svg.append("<rect x='%d' y='%d' width='%d' height='%d' fill='%s'/>\n"
                .formatted(LEFT, y, width(median), BAR_HEIGHT - 2, colour));
        ascending.forEach(run ->
                svg.append("<circle cx='%d' cy='%d' r='2.5'/>\n".formatted(LEFT + width(run), y + BAR_HEIGHT / 2 - 1)));
        text(
                LEFT + width(ascending.getLast()) + 10,
                y + 14,
                "start",
                String.format(
                        Locale.ROOT, "%.1f, or %.0f%% of peak", teraflops(median), 100 * median.number("share_whole")));
        y += BAR_HEIGHT;
    }

    private int width(RecordedRun run) {
        return (int) (BAR_WIDTH_MAX * teraflops(run) / most);
    }

    private void text(int x, int baseline, String anchor, String words) {
        svg.append("<text x='%d' y='%d' text-anchor='%s'>%s</text>\n".formatted(x, baseline, anchor, words));
    }

    private static double teraflops(RecordedRun run) {
        return 6e-12 * run.number("parameters") * run.number("samples_per_second_whole");
    }
}

package dev.weft.bench.results;

import java.util.List;
import java.util.Locale;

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

    static String of(List<List<Series>> clusters) {
        ScalingPlot plot = new ScalingPlot(clusters.stream()
                .flatMap(List::stream)
                .mapToDouble(series -> teraflops(series.runs().getLast()))
                .max()
                .orElse(1));
        plot.text(
                10,
                20,
                "start",
                "Goodput of the whole TRAIN statement, in TFLOP/s. A bar is the median, and a dot is a run.");
        clusters.forEach(plot::cluster);
        return "<svg xmlns='http://www.w3.org/2000/svg' width='860' height='%d' font-family='sans-serif' font-size='13'>\n<rect width='100%%' height='100%%' fill='white'/>\n%s</svg>\n"
                .formatted(plot.y, plot.svg);
    }

    private void cluster(List<Series> cluster) {
        RecordedRun any = cluster.getFirst().median();
        text(10, y + 14, "start", any.cluster());
        text(
                10,
                y + 34,
                "start",
                String.format(Locale.ROOT, "%,.0f million parameters", any.number("parameters") / 1e6));
        int top = y;
        cluster.forEach(this::bar);
        y = Math.max(y, top + 2 * BAR_HEIGHT) + 16;
    }

    private void bar(Series series) {
        List<RecordedRun> ascending = series.runs();
        RecordedRun median = series.median();
        String colour = COLOURS.get(Series.NAMES.indexOf(series.name()));
        text(LEFT - 6, y + 14, "end", series.name());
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
        return 6e-12 * run.number("parameters") * run.samplesPerSecond();
    }
}

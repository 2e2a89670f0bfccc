package dev.weft.training.input.spool;

import dev.weft.training.input.order.SegmentRange;
import dev.weft.training.input.order.Shuffle;
import dev.weft.training.input.order.Window;
import dev.weft.training.input.scan.KeyCounts;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.source.FeedSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Decides which windows a scan spools, from the figures that a source is taken to have. A window that misses costs a scan, and changes no batch. */
record DrawPlanner(FeedSpec spec, SourceScan.Payload payload, SourceFigures figures, Blend blend) {
    /** How much of a guessed number of rows may be wrong without costing a scan. */
    private static final double GUESS_ERROR = 0.01;

    /** The share of a class changes more than the size of a source. */
    private static final double GUESS_ERROR_OF_A_CLASS = 0.05;

    private static final int SEGMENTS_MAX = 4096;

    DrawPlanner(FeedSpec spec, SourceScan.Payload payload, SourceFigures figures) {
        this(spec, payload, figures, Blend.of(spec, figures.fedWeights(), figures));
    }

    private List<Shuffle> shuffles() {
        return Arrays.stream(blend.strata().sums(figures.rows()))
                .mapToObj(rows -> Shuffle.of(spec.seed(), rows, spec.encoding()))
                .toList();
    }

    List<Integer> sizesOfKeyCounters() {
        return KeyCounts.sizesFor(
                spec.encoding(), Shuffle.of(spec.seed(), figures.allRows(), spec.encoding()), blend.strata());
    }

    /** Whether some example in these windows may have its rare keys hidden. */
    boolean needsKeys(List<Window> windows) {
        Window first = windows.getFirst();
        return payload == SourceScan.Payload.EXAMPLE
                && sizesOfKeyCounters().stream().anyMatch(size -> size > 0)
                && (spec.inPortions()
                        || windows.size() > 1
                        || !first.segments().servesOnlyTheFirstPass(first.shuffle()));
    }

    /** Keys are counted in all rows, so a model that is drawn by its ids puts that off until some are hidden. */
    boolean canDoWithoutKeys(long until) {
        return spec.encoding().isDrawnById() && until <= hidesFrom(figures, blend);
    }

    /** Portions repeat a row within a pass. Hiding only their keys would give their labels away. */
    static long hidesFrom(SourceFigures figures, Blend blend) {
        return figures.allExamples() > figures.allRows() ? 0 : blend.firstRepeat();
    }

    /** Whether a draw that rested on other figures has divided the rows as these do. */
    boolean agreesWith(SourceScan.Examples drawn) {
        return drawn.strata().equals(blend.strata())
                && drawn.windows().stream().map(Window::shuffle).toList().equals(shuffles());
    }

    /**
     * The windows for some positions of the model's order, or for as many of the first as a spool can name.
     *
     * @param marginFactor by which the margins for chance are widened
     */
    List<Window> windows(long from, long length, int lengthMin, boolean guessed, long marginFactor) {
        List<Shuffle> shuffles = shuffles();
        long[] examples = blend.examples();
        long[] starts = blend.mix().drawnBefore(from);
        long full = blend.mix()
                .firstWhere((stratum, given) -> given - starts[stratum]
                                >= Math.max(
                                                1,
                                                examples[stratum]
                                                        / shuffles.get(stratum).segments())
                                        * SEGMENTS_MAX
                        && !shuffles.get(stratum).singleSegment());
        long lengthMax = Math.max(lengthMin, Math.min(2 * figures.allExamples(), full - from));
        long[] ends = blend.mix().drawnBefore(from + Math.min(length, lengthMax));
        List<Window> windows = new ArrayList<>();
        for (int stratum = 0; stratum < starts.length; stratum++) {
            long end = Math.max(ends[stratum], starts[stratum] + 1);
            // A segment's place is a sum of independent draws; this is six standard deviations of it.
            long margin = marginFactor * (long) (3 * Math.sqrt((double) examples[stratum]));
            if (guessed) {
                double error = starts.length == 1 ? GUESS_ERROR : GUESS_ERROR_OF_A_CLASS;
                margin += (long) Math.min(error * end, Math.max((double) (end - starts[stratum]), 1e5));
            }
            Shuffle shuffle = shuffles.get(stratum);
            windows.add(new Window(
                    shuffle,
                    SegmentRange.around(shuffle, Math.max(1, examples[stratum]), starts[stratum], end, margin)));
        }
        return windows;
    }

    /** @param examplesSeen the most that an earlier scan has taken the source to have */
    SourceScan.Examples examples(List<Window> windows, long examplesSeen, boolean hasKeys) {
        long[] rows = blend.strata().sums(figures.rows());
        double drawn = IntStream.range(0, rows.length)
                .mapToDouble(at -> rows[at] * windows.get(at).share())
                .sum();
        long alike = Arrays.stream(rows)
                .map(some -> Shuffle.rowsMaxAlike(some, spec.encoding()))
                .sum();
        return new SourceScan.Examples(
                payload,
                blend.strata(),
                windows,
                figures.allRows() == 0 ? 1 : drawn / figures.allRows(),
                figures.portions(),
                Math.max(examplesSeen, spec.inPortions() ? 2 * alike : alike),
                !hasKeys && needsKeys(windows) ? sizesOfKeyCounters() : List.of());
    }
}

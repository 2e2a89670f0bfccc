package dev.weft.training.input.scan;

import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.input.order.IdRange;
import dev.weft.training.input.order.Window;
import dev.weft.training.input.scan.WantedRows.Band;
import dev.weft.training.input.scan.WantedRows.Side;
import dev.weft.training.model.ModelDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What a pass needs of a model whose rows are {@linkplain Encoding#isDrawnById drawn by their ids}. Its figures come from <em>pilots</em>, which are
 * fixed samples of the ids: one of all rows, and one of each class. So nothing in it depends on any other row than those, and those that it
 * keeps. See journal/drawing-before-the-join.md.
 */
public final class DrawById {
    /** A pilot had from one to two times so many rows when the model was fitted, or else all of its class. That gives a size to 0.4%. */
    private static final int PILOT_ROWS = IdRange.SAMPLE_ROWS / 4;

    /** A huge source has larger pilots, since a window is found by its size. */
    private static final int PILOT_BITS_MAX = 12;

    /** A pilot tells a share of the rows to within a fifth of this. */
    private static final double SHARE_SHOWN_BY_A_PILOT = 0.01;

    private final Encoding encoding;
    private final Encoding.IdSample sample;
    private final Optional<PredictionTarget.Classes> classes;
    private final long[] fittedRows;
    private final IdRange[] pilots;

    private DrawById(Encoding encoding, Encoding.IdSample sample) {
        this.encoding = encoding;
        this.sample = sample;
        classes = encoding.target()
                .filter(PredictionTarget.Classes.class::isInstance)
                .map(PredictionTarget.Classes.class::cast);
        fittedRows = classes.map(all -> all.values().stream()
                        .mapToLong(name -> sample.rowsOfClasses().getOrDefault(name, 0L))
                        .toArray())
                .orElse(new long[] {encoding.rows()});
        pilots = Arrays.stream(fittedRows).mapToObj(DrawById::pilotOf).toArray(IdRange[]::new);
    }

    public static Optional<DrawById> of(Encoding encoding) {
        return encoding.id().flatMap(Encoding.Id::sample).map(sample -> new DrawById(encoding, sample));
    }

    private static IdRange pilotOf(long rows) {
        return IdRange.sample(Math.min(PILOT_BITS_MAX, IdRange.bitsFor(rows, PILOT_ROWS)));
    }

    /** For how many rows one of a class counts. */
    long timesOf(int label, long id) {
        return pilots[label].contains(id) ? pilots[label].oneIn() : 0;
    }

    /** The rows in which a job looks for missing labels, unknown values and drift. A limit that is half as high takes four times as many, and one of 0 takes all. */
    public static IdRange countedIn(Encoding encoding, Optional<Double> skippedShareMax) {
        double strictness = Math.min(1, skippedShareMax.orElse(1.0) / SHARE_SHOWN_BY_A_PILOT);
        long rows = Math.min(encoding.rows(), (long) PILOT_ROWS << PILOT_BITS_MAX);
        return encoding.isDrawnById() ? pilotOf((long) (rows * strictness * strictness)) : IdRange.sample(0);
    }

    /** The sample to which the encoding was fitted. */
    public WantedRows fittedRows() {
        return WantedRows.with(
                encoding.id().orElseThrow().column(), IdRange.sample(Long.numberOfTrailingZeros(sample.oneIn())));
    }

    /** A low guess at the held-out rows of each class. Where they are under half as many, they take a pass of their own. */
    List<Long> heldOutGuess() {
        double share = encoding.holdout().map(Holdout::share).orElse(sample.leftOutShare() / 2);
        return Arrays.stream(fittedRows).mapToObj(rows -> (long) (share * rows)).toList();
    }

    /** Is empty if the draw needs all rows. */
    Optional<WantedRows> wantedBy(SourceScan.Draw draw) {
        SourceScan.Examples examples = draw.examples();
        if (examples.keyCounters().stream().anyMatch(size -> size > 0)
                || !draw.heldOut().stream().allMatch(SourceScan.Hold.class::isInstance)) {
            return Optional.empty();
        }
        List<Band> bands = new ArrayList<>(byClass(Side.BOTH, label -> pilots[label]));
        draw.counted().map(Band::of).ifPresent(bands::add);
        if (!examples.windows().isEmpty()) {
            List<IdRange> ofStrata =
                    examples.windows().stream().map(Window::ids).toList();
            bands.addAll(byClass(
                    Side.TRAINED, label -> ofStrata.get(examples.strata().of(label))));
        }
        draw.heldOut().ifPresent(hold -> bands.addAll(byClass(Side.HELD_OUT, ((SourceScan.Hold) hold)::idsOf)));
        return Optional.of(new WantedRows(
                encoding.id().orElseThrow().column(),
                classes,
                Optional.of(ModelDefinition.HELD_OUT).filter(_ -> draw.split() == SourceScan.Split.BY_COLUMN),
                bands));
    }

    /** One band for all classes that have the same range. */
    private List<Band> byClass(Side side, IntFunction<IdRange> ranges) {
        return IntStream.range(0, pilots.length)
                .boxed()
                .collect(Collectors.groupingBy(ranges::apply))
                .entrySet()
                .stream()
                .map(same -> new Band(
                        same.getKey(),
                        classes.isPresent() ? Set.copyOf(same.getValue()) : Set.of(),
                        same.getValue().stream()
                                        .mapToDouble(label -> fittedRows[label])
                                        .sum()
                                / encoding.rows(),
                        side))
                .toList();
    }
}

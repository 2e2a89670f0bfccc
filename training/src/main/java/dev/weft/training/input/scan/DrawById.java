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
import java.util.function.ToDoubleFunction;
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

    /** A row of over so many times the fit's mean weight is in a pilot with a greater chance, and counts for fewer. */
    private static final int MEANS_OF_A_PLACE = 4;

    /** Rows are chosen by weights that have not been rounded to floats yet. */
    private static final double ROOM_FOR_ROUNDING = 0.999;

    /** A pilot that has shrunk more, in rows or in their weights, would miss the size of its source by several percent. */
    private static final int SHRINKING_MAX = 64;

    /**
     * The sides of which all rows are counted, since their pilots have shrunk too far.
     *
     * @param ids whether all rows are read even so, to see if their ids are even
     */
    public record Census(boolean trained, boolean heldOut, boolean ids) {
        public static final Census NONE = new Census(false, false, false);
        static final Census OF_IDS = new Census(false, false, true);
    }

    private final Encoding encoding;
    private final Encoding.IdSample sample;
    private final Optional<PredictionTarget.Classes> classes;
    private final long[] fittedRows;
    private final IdRange[] pilots;
    private final double weightOfAPlace;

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
        weightOfAPlace = encoding.meanWeightOfDrawnIds()
                .map(mean -> MEANS_OF_A_PLACE * mean)
                .orElse(Double.POSITIVE_INFINITY);
    }

    public static Optional<DrawById> of(Encoding encoding) {
        return encoding.id().flatMap(Encoding.Id::sample).map(sample -> new DrawById(encoding, sample));
    }

    private static IdRange pilotOf(long rows) {
        return IdRange.sample(Math.min(PILOT_BITS_MAX, IdRange.bitsFor(rows, PILOT_ROWS)));
    }

    /**
     * What a draw that has found these counts needs. Each side goes by its own pilots alone, so all draws of a snapshot that see it count it alike.
     * One that only scores uses no counts.
     */
    Census censusFor(SourceScan.Draw draw, DrawCounts found) {
        if (draw.census().trained() || draw.census().heldOut() || draw.onlyScores()) {
            return draw.census();
        }
        boolean byShare = encoding.holdout().isPresent();
        boolean fewRows = Arrays.stream(found.rows()).sum() < encoding.trainingRows() / SHRINKING_MAX;
        boolean lightRows = encoding.meanWeightOfDrawnIds()
                .filter(mean -> found.meanOwnWeight() < mean / SHRINKING_MAX)
                .isPresent();
        boolean fewHeldOut = Arrays.stream(found.heldOut()).sum()
                < heldOutGuess().stream().mapToLong(Long::longValue).sum() / SHRINKING_MAX;
        return new Census(
                (fewRows || lightRows) && (byShare || draw.split() != SourceScan.Split.ALL),
                fewHeldOut && (byShare || draw.split() != SourceScan.Split.NONE),
                draw.census().ids());
    }

    /** For how many rows one counts. */
    long timesOf(Lot lot, long id, Census census) {
        if (lot.side() == Lot.Side.HELD_OUT ? census.heldOut() : census.trained()) {
            return 1;
        }
        IdRange pilot = pilots[lot.label()];
        double places = lot.side() == Lot.Side.HELD_OUT ? 1 : lot.weight() / weightOfAPlace;
        return pilot.contains(id, places) ? pilot.oneIn(places) : 0;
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
        if (!draw.census().equals(Census.NONE)
                || examples.keyCounters().stream().anyMatch(size -> size > 0)
                || draw.onlyScores()) {
            return Optional.empty();
        }
        List<Band> bands = new ArrayList<>(byClass(Side.BOTH, label -> pilots[label], _ -> weightOfAPlace));
        draw.counted().map(Band::of).ifPresent(bands::add);
        if (!examples.windows().isEmpty()) {
            List<IdRange> ofStrata =
                    examples.windows().stream().map(Window::ids).toList();
            double[] classWeights = examples.portions().asFed(DrawCounts.classWeightsOf(encoding));
            bands.addAll(byClass(
                    Side.TRAINED,
                    label -> ofStrata.get(examples.strata().of(label)),
                    label -> examples.portions().weightMax() / classWeights[label]));
        }
        draw.heldOut()
                .ifPresent(hold -> bands.addAll(
                        byClass(Side.HELD_OUT, ((SourceScan.Hold) hold)::idsOf, _ -> Double.POSITIVE_INFINITY)));
        return Optional.of(new WantedRows(
                encoding.id().orElseThrow().column(),
                classes,
                Optional.of(ModelDefinition.HELD_OUT).filter(_ -> draw.split() == SourceScan.Split.BY_COLUMN),
                encoding.sampleWeight(),
                bands));
    }

    /** One band for all classes that have the same range, with the most places that any of them gives a row. */
    private List<Band> byClass(Side side, IntFunction<IdRange> ranges, ToDoubleFunction<Integer> weightsOfAPlace) {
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
                        side,
                        0,
                        inUnitsOfTheColumn(same.getValue().stream()
                                .mapToDouble(weightsOfAPlace)
                                .min()
                                .orElseThrow())))
                .toList();
    }

    private double inUnitsOfTheColumn(double weight) {
        return Math.min(Double.MAX_VALUE, Math.scalb(ROOM_FOR_ROUNDING * weight, encoding.weightExponent()));
    }
}

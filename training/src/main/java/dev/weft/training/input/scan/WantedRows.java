package dev.weft.training.input.scan;

import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.input.order.IdRange;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows without which a scan would come out differently: those in any of some bands. They are told by their id, and more narrowly by their
 * class and their side, so they can be chosen before the source's joins. See journal/drawing-before-the-join.md.
 *
 * @param condition the column that is 1 for the held-out rows
 * @param weight the column of weights, if they matter to a band
 */
public record WantedRows(
        String id,
        Optional<PredictionTarget.Classes> label,
        Optional<String> condition,
        Optional<String> weight,
        List<Band> bands) {
    /** Stands for the labels that are not among the classes. */
    public static final int OTHER_CLASS = -1;

    /** Stands for a missing label. */
    private static final int NO_CLASS = -2;

    /** The share of the rows that a condition usually holds out. */
    private static final double HELD_OUT_GUESS = 1.0 / 16;

    public enum Side {
        TRAINED,
        HELD_OUT,
        BOTH
    }

    /**
     * @param classes none if the label does not matter
     * @param ofClasses about what share of the source's rows have those
     * @param weightMin lighter rows are not in it
     * @param weightOfAPlace a heavier row has {@linkplain IdRange#contains(long, double) more places} among the ids
     */
    public record Band(
            IdRange ids, Set<Integer> classes, double ofClasses, Side side, double weightMin, double weightOfAPlace) {
        /** A row is heavy from so many times the mean, so at most one in so many is. */
        private static final int HEAVY_MEANS = 64;

        public static Band of(IdRange ids) {
            return new Band(ids, Set.of(), 1, Side.BOTH, 0, Double.MAX_VALUE);
        }

        public static Band ofOtherClasses() {
            return new Band(IdRange.sample(0), Set.of(OTHER_CLASS), 0, Side.BOTH, 0, Double.MAX_VALUE);
        }

        public static Band ofHeavyRows(double meanWeight) {
            double weightMin = Math.min(Double.MAX_VALUE, HEAVY_MEANS * meanWeight);
            return new Band(IdRange.sample(0), Set.of(), 1, Side.BOTH, weightMin, Double.MAX_VALUE);
        }

        private double shareOfIds() {
            return ids.share() / (weightMin > 0 ? HEAVY_MEANS : 1);
        }

        private boolean contains(long id, double weight) {
            return weight >= weightMin
                    && (weight <= weightOfAPlace ? ids.contains(id) : ids.contains(id, weight / weightOfAPlace));
        }
    }

    public static WantedRows with(String id, IdRange ids) {
        return new WantedRows(id, Optional.empty(), Optional.empty(), Optional.empty(), List.of(Band.of(ids)));
    }

    /** The id comes first. */
    public List<String> columns() {
        return Stream.of(Optional.of(id), label.map(PredictionTarget::column), condition, weight)
                .flatMap(Optional::stream)
                .toList();
    }

    /** Whether a table with only these of the columns can tell that some row is not wanted. */
    public boolean canBeChosenBy(List<String> known) {
        return weight.stream().allMatch(known::contains);
    }

    /** About the most of a table's rows that pass, if it has only these of the columns. */
    public double share(List<String> known) {
        if (!canBeChosenBy(known)) {
            return 1;
        }
        boolean byClass =
                label.filter(classes -> known.contains(classes.column())).isPresent();
        boolean bySide = condition.filter(known::contains).isPresent();
        return Math.min(
                1,
                bands.stream()
                        .mapToDouble(band -> band.shareOfIds()
                                * (byClass ? band.ofClasses : 1)
                                * (bySide && band.side == Side.HELD_OUT ? HELD_OUT_GUESS : 1))
                        .sum());
    }

    /**
     * Finds the wanted rows of pages, for one thread.
     *
     * @param known the pages' columns, which may lack all but the id
     * @param whole whether they have all that the scan reads. Otherwise any row whose id is NULL may be wanted
     */
    public Chooser chooser(List<SourceColumn> known, boolean whole) {
        return new Chooser(this, known, whole);
    }

    public static final class Chooser {
        private final int id;
        private final int condition;
        private final int weight;
        private final boolean weighs;
        private final Optional<LabelEncoder> labels;
        private final boolean whole;

        /** From {@link #NO_CLASS} on, or just one if the label is not known. */
        private final Band[][] byClass;

        private Chooser(WantedRows wanted, List<SourceColumn> known, boolean whole) {
            List<String> names = known.stream().map(SourceColumn::name).toList();
            this.whole = whole;
            id = names.indexOf(wanted.id);
            condition = wanted.condition.map(names::indexOf).orElse(-1);
            weight = wanted.weight.map(names::indexOf).orElse(-1);
            weighs = wanted.weight.isPresent();
            Optional<PredictionTarget.Classes> classes = wanted.label.filter(label -> names.contains(label.column()));
            labels = classes.map(label -> new LabelEncoder(label, known));
            byClass = IntStream.range(
                            NO_CLASS, classes.map(PredictionTarget::width).orElse(OTHER_CLASS))
                    .mapToObj(own -> wanted.bands.stream()
                            .filter(band -> classes.isEmpty() || band.classes.isEmpty() || band.classes.contains(own))
                            .toArray(Band[]::new))
                    .toArray(Band[][]::new);
        }

        /** @param ids see {@link IdRange#hashesOf} */
        public int[] rowsOf(RowPage page, long[] ids) {
            Cells sides = condition < 0 ? null : page.column(condition);
            int[] rows = new int[page.size()];
            int count = 0;
            for (int row = 0; row < rows.length; row++) {
                boolean wanted = !whole && page.column(id).isNull(row);
                double weightOfRow = weighs ? weightOf(page, row) : 0;
                for (Band band : byClass[classOf(page, row) - NO_CLASS]) {
                    wanted = wanted || (band.contains(ids[row], weightOfRow) && isOnSide(band.side, sides, row));
                }
                rows[count] = row;
                count += wanted ? 1 : 0;
            }
            return Arrays.copyOf(rows, count);
        }

        public long[] idsOf(RowPage page) {
            return IdRange.hashesOf(page, id);
        }

        /** An unknown weight may be any. A forbidden one counts as the heaviest, so that the scan meets it and fails. */
        private double weightOf(RowPage page, int row) {
            if (weight < 0) {
                return Double.POSITIVE_INFINITY;
            }
            double own =
                    page.column(weight).isNull(row) ? 1 : page.column(weight).number(row);
            return own >= 0 ? own : Double.POSITIVE_INFINITY;
        }

        private int classOf(RowPage page, int row) {
            double label = labels.isPresent() ? labels.get().actual(page, row) : Double.NaN;
            return Double.isNaN(label) ? NO_CLASS : label == LabelEncoder.UNKNOWN_CLASS ? OTHER_CLASS : (int) label;
        }

        private static boolean isOnSide(Side side, @Nullable Cells sides, int row) {
            return side == Side.BOTH
                    || sides == null
                    || (side == Side.HELD_OUT) == (!sides.isNull(row) && sides.number(row) != 0);
        }
    }
}

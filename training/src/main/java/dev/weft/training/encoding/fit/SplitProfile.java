package dev.weft.training.encoding.fit;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.Maps;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.RowCounts;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.exact.ExactSum;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The profiles of the rows whose ids are held out, and of all others. Rows that share an id are held out together, and with them
 * every value that only they have. An input for such a value would keep its random weights.
 */
public record SplitProfile(SourceProfile trained, SourceProfile heldOut, AlikeRows alike, LeftOut leftOut) {
    private static final int ROWS_OF_AN_ID_MAX = 4;

    /** The share of the weight about which a sample may be wrong. */
    private static final double DOUBTFUL_WEIGHT_MAX = 0.01;

    /** Counts the rows that a holdout's condition keeps from the fit. */
    public static final class LeftOut {
        @JsonProperty
        private long rows;

        @JsonProperty
        private long unlabelled;

        private void add(long more, long withoutLabel) {
            rows += more;
            unlabelled += withoutLabel;
        }

        public RowCounts counts() {
            return new RowCounts(rows, unlabelled, 0, new TreeMap<>());
        }
    }

    /** A part of a profile that is small enough to travel: a slice of one side's vectors, or all that is no vector. */
    public record Piece(Optional<SplitProfile> rest, Optional<SourceProfile.Slice> slice, boolean heldOut) {}

    public static SplitProfile empty(ColumnRoles roles) {
        return new SplitProfile(SourceProfile.empty(roles), SourceProfile.empty(roles), new AlikeRows(), new LeftOut());
    }

    /** @param page may have one more column than the roles, which is 1 for the rows that a condition holds out */
    public void add(RowPage page, Optional<Holdout> holdout) {
        if (page.columns().size() > trained.roles().columns().size()) {
            IntPredicate isLeftOut = row -> page.columns().getLast().number(row) == 1;
            trained.add(page, isLeftOut.negate());
            IntStream.range(0, page.size())
                    .filter(row -> isLeftOut.test(row) && !trained.roles().isWeightless(page, row))
                    .forEach(row -> leftOut.add(1, trained.isLabelled(page, row) ? 0 : 1));
            return;
        }
        if (holdout.isEmpty() || !trained.roles().hasId()) {
            trained.add(page, _ -> true);
            if (holdout.isPresent() && trained.roles().hasLabel()) {
                alike.add(page, trained.roles());
            }
            return;
        }
        int id = trained.roles().id();
        IntPredicate isHeldOut =
                row -> !page.column(id).isNull(row) && holdout.get().takes(page.sideHash(id, row));
        trained.add(page, isHeldOut.negate());
        heldOut.add(page, isHeldOut);
    }

    public void add(SplitProfile other) {
        trained.add(other.trained);
        heldOut.add(other.heldOut);
        alike.add(other.alike);
        leftOut.add(other.leftOut.rows, other.leftOut.unlabelled);
    }

    public void add(Piece piece) {
        piece.rest().ifPresent(this::add);
        piece.slice().ifPresent((piece.heldOut() ? heldOut : trained)::add);
    }

    /** Pieces that add up to this profile, which must not be used afterwards. */
    public List<Piece> takeApart() {
        List<Piece> pieces = new ArrayList<>(List.of(new Piece(Optional.of(this), Optional.empty(), false)));
        trained.removeElements().forEach(slice -> pieces.add(new Piece(Optional.empty(), Optional.of(slice), false)));
        heldOut.removeElements().forEach(slice -> pieces.add(new Piece(Optional.empty(), Optional.of(slice), true)));
        return pieces;
    }

    public ProfileSize size() {
        return trained.size().plus(heldOut.size()).plus(new ProfileSize(Map.of(), 0, heldOut.rows() > 0, false));
    }

    /** Its size once it has a page's vectors. The page's terms, which take a bounded multiple of the page, are known only afterwards. */
    public ProfileSize sizeWith(RowPage page, Optional<Holdout> holdout) {
        return size().plus(new ProfileSize(
                trained.lengthsIn(page),
                0,
                holdout.isPresent() && trained.roles().hasId(),
                false));
    }

    /** Those with a label. */
    public long rows() {
        return trained.rows() + heldOut.rows();
    }

    /** Whether drawing ids comes near to drawing rows. */
    public boolean hasFewRowsForAnId() {
        var ids = new DistinctCount();
        Stream.of(trained, heldOut)
                .forEach(side -> ids.add(side.summary(side.roles().id()).keys()));
        return ids.total() <= ROWS_OF_AN_ID_MAX * ids.estimate();
    }

    /** It is present if there is a column of weights, and any row. */
    public Optional<Double> meanWeight() {
        return trained.roles().hasWeight() && rows() > 0
                ? Optional.of(totalWeight().dividedBy(rows()))
                : Optional.empty();
    }

    /**
     * Whether this sample's weighted figures are like its source's, since no few rows have much of the weight, within it or outside.
     *
     * @param heavy all of the source's heavy rows
     */
    public boolean weighsLikeItsSource(SplitProfile heavy, long oneIn) {
        double largest = Math.max(trained.largestWeight(), heldOut.largestWeight());
        return largest / meanWeight().orElseThrow() <= DOUBTFUL_WEIGHT_MAX * rows()
                && heavy.totalWeight().dividedBy(totalWeight()) <= DOUBTFUL_WEIGHT_MAX * oneIn;
    }

    private ExactSum totalWeight() {
        var both = new ExactSum();
        both.add(trained.totalWeight());
        both.add(heldOut.totalWeight());
        return both;
    }

    /** The classes that have been seen, in no order. There are none unless the model classifies and they could be counted. */
    public Optional<PredictionTarget.Classes> classes() {
        ColumnRoles roles = trained.roles();
        if (!roles.hasLabel() || roles.regression()) {
            return Optional.empty();
        }
        SourceColumn label = roles.columns().get(roles.label());
        return labels().counts()
                .map(counts -> new PredictionTarget.Classes(
                        label.name(),
                        label.type(),
                        List.copyOf(counts.keySet()),
                        Collections.nCopies(counts.size(), 1.0)));
    }

    /** The rows of each class, in a source that has so many for each of these. */
    public SortedMap<String, Long> rowsOfClasses(long times) {
        return new TreeMap<>(
                classes().isEmpty()
                        ? Map.of()
                        : Maps.transformValues(labels().counts().orElseThrow(), rows -> rows * times));
    }

    /** Has the keys counted for a source with so many rows for each of these. */
    public void standFor(long oneIn) {
        trained.standFor(oneIn);
        heldOut.standFor(oneIn);
    }

    public boolean hasNullIds() {
        return trained.summary(trained.roles().id()).coverage().nulls() > 0;
    }

    /** Adds the classes of other rows, and nothing else of those. */
    public void addClassesOf(SplitProfile other) {
        trained.summary(trained.roles().label()).values().addValuesOf(other.labels());
    }

    private ValueCounts labels() {
        var labels = new ValueCounts(SourceProfile.CLASSES_MAX, SourceProfile.CLASS_CHARACTERS_MAX);
        Stream.of(trained, heldOut)
                .forEach(side -> labels.add(side.summary(side.roles().label()).values()));
        return labels;
    }

    SourceProfile whole() {
        if (heldOut.rows() + heldOut.skippedRows() + heldOut.weightlessRows() == 0) {
            return trained;
        }
        SourceProfile whole = SourceProfile.empty(trained.roles());
        whole.add(trained);
        whole.add(heldOut);
        return whole;
    }
}

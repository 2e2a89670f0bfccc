package dev.weft.training.encoding.fit;

import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.RowPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * The profiles of the rows whose ids are held out, and of all others. Rows that share an id are held out together, and with them
 * every value that only they have. An input for such a value would keep its random weights.
 */
public record SplitProfile(SourceProfile trained, SourceProfile heldOut, AlikeRows alike) {
    /** A part of a profile that is small enough to travel: a slice of one side's vectors, or all that is no vector. */
    public record Piece(Optional<SplitProfile> rest, Optional<SourceProfile.Slice> slice, boolean heldOut) {}

    public static SplitProfile empty(ColumnRoles roles) {
        return new SplitProfile(SourceProfile.empty(roles), SourceProfile.empty(roles), new AlikeRows());
    }

    public void add(RowPage page, Optional<Holdout> holdout) {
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

package dev.weft.training.encoding.fit;

import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.RowPage;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * The profiles of the rows whose ids are held out, and of all others. Rows that share an id are held out together, and with them
 * every value that only they have. An input for such a value would keep its random weights.
 */
public record SplitProfile(SourceProfile trained, SourceProfile heldOut) {
    public static SplitProfile empty(ColumnRoles roles) {
        return new SplitProfile(SourceProfile.empty(roles), SourceProfile.empty(roles));
    }

    public void add(RowPage page, Optional<Holdout> holdout) {
        if (holdout.isEmpty() || !trained.roles().hasId()) {
            trained.add(page, _ -> true);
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
    }

    SourceProfile whole() {
        if (heldOut.rows() + heldOut.skippedRows() == 0) {
            return trained;
        }
        SourceProfile whole = SourceProfile.empty(trained.roles());
        whole.add(trained);
        whole.add(heldOut);
        return whole;
    }
}

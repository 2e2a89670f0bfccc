package dev.weft.training.version;

import dev.weft.tensor.Matrix;
import java.util.List;

/** Goes through rows of a keyed table in ascending order of their keys. It starts before the first. */
public interface RowCursor {
    boolean next();

    long key();

    /** One row, off the heap, with all slots side by side. It is valid until the cursor moves. */
    Matrix row();

    /** @param latestFirst where several have a key, the first one's row counts */
    static RowCursor latestOf(List<RowCursor> latestFirst) {
        return latestFirst.size() == 1 ? latestFirst.getFirst() : new MergedCursor(latestFirst);
    }
}

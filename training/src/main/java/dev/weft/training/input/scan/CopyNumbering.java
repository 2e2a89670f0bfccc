package dev.weft.training.input.scan;

import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.RowPage;
import java.util.List;
import java.util.Optional;

/**
 * Asks a scan to number the copies of each row from 0. A copy's side of a holdout, and its rank among the held-out rows, follow
 * from its values and its number alone.
 *
 * @param columns those in which copies are equal, in the order in which a scan reads them
 * @param fittedRows how many rows the model was fitted to, when its tables had {@code fittedStoredRows}
 */
public record CopyNumbering(
        List<String> columns, Optional<String> id, Optional<Holdout> holdout, long fittedRows, long fittedStoredRows) {
    static CopyNumbering of(Encoding encoding) {
        return new CopyNumbering(
                encoding.columns(),
                encoding.id().map(Encoding.Id::column),
                Holdout.of(encoding),
                encoding.rows(),
                encoding.storedRows());
    }

    /** What a scan needs to find each row's side. Under a condition the query finds that by itself. */
    public static Optional<CopyNumbering> forSides(Encoding encoding) {
        return encoding.holdout().map(_ -> of(encoding));
    }

    /** Guesses for how many rows the numbers {@linkplain #matters matter}, if the source's tables now have so many. */
    public double expectedRows(long storedRows) {
        double growth = fittedStoredRows == 0 ? 1 : (double) storedRows / fittedStoredRows;
        return fittedRows
                * growth
                * id.flatMap(_ -> holdout).map(Holdout::share).orElse(1.0);
    }

    /** Whether anything depends on a row's number. Nothing does if its id has it trained on. */
    public boolean matters(RowPage rows, int row) {
        if (id.isEmpty() || holdout.isEmpty()) {
            return true;
        }
        int ids = columns.indexOf(id.get());
        return rows.column(ids).isNull(row) || holdout.get().takes(rows.sideHash(ids, row));
    }
}

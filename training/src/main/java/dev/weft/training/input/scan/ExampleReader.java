package dev.weft.training.input.scan;

import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/** Reads rows as training examples. It is not thread-safe. */
public final class ExampleReader {
    private final ExampleWriter examples;
    private final Optional<LabelEncoder> labels;
    private final int idColumn;
    private final Optional<Holdout> holdout;

    ExampleReader(Encoding encoding, List<SourceColumn> columns) {
        examples = new ExampleWriter(encoding, columns);
        labels = encoding.target().map(target -> new LabelEncoder(target, columns));
        idColumn = encoding.id()
                .map(id -> SourceColumn.positionOf(id.column(), columns))
                .orElse(-1);
        holdout = encoding.holdout();
    }

    boolean isUsable(RowPage rowPage, int row) {
        return Double.isFinite(label(rowPage, row)) && !fallsInHoldout(rowPage, row);
    }

    /**
     * Whether a row is one to validate on. A holdout that is given as a condition is a part of the query, which then
     * returns no other rows.
     */
    boolean isHeldOut(RowPage rowPage, int row) {
        return Double.isFinite(label(rowPage, row)) && (holdout.isEmpty() || fallsInHoldout(rowPage, row));
    }

    /**
     * Whether a row is held out. A row with an id goes by that alone, so that it stays on its side when it is updated.
     */
    private boolean fallsInHoldout(RowPage rowPage, int row) {
        if (holdout.isEmpty()) {
            return false;
        }
        boolean named = idColumn >= 0 && !rowPage.column(idColumn).isNull(row);
        return holdout.get()
                .takes(named ? rowPage.column(idColumn).hash(row) : rowPage.ofThisCopy(content(rowPage, row), row));
    }

    private long content(RowPage rowPage, int row) {
        long hash = 0;
        for (Cells column : rowPage.columns()) {
            hash = RowHashes.combine(hash, column.hash(row));
        }
        return hash;
    }

    void write(SourceScan.Payload payload, RowPage rowPage, int row, ByteSink out) {
        switch (payload) {
            case EXAMPLE -> examples.write(rowPage, row, label(rowPage, row), out);
            case ID -> {
                Cells ids = rowPage.column(idColumn);
                out.put(ids.isNull(row) ? new byte[1] : ("\1" + ids.text(row)).getBytes(StandardCharsets.UTF_8));
            }
        }
    }

    double label(RowPage rowPage, int row) {
        return labels.isPresent() ? labels.get().encode(rowPage, row) : 0;
    }
}

package dev.weft.training.input.scan;

import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.LabelEncoder;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/** Sees rows as training examples. For one thread. */
public final class ExampleReader {
    private final FeatureEncoder features;
    private final Optional<LabelEncoder> labels;
    private final int idColumn;
    private final Optional<Holdout> holdout;
    private final ByteBuffer example;

    ExampleReader(Encoding encoding, List<SourceColumn> columns) {
        features = new FeatureEncoder(encoding, columns);
        labels = encoding.target().map(target -> new LabelEncoder(target, columns));
        idColumn = encoding.id()
                .map(id -> SourceColumn.positionOf(id.column(), columns))
                .orElse(-1);
        holdout = encoding.holdout();
        example = ByteBuffer.allocate(bytes(encoding)).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** The size of an {@link SourceScan.Payload#EXAMPLE}. */
    public static int bytes(Encoding encoding) {
        return (encoding.featureWidth() + 1) * Float.BYTES;
    }

    boolean isUsable(RowPage rowPage, int row) {
        return Double.isFinite(label(rowPage, row)) && !fallsInHoldout(rowPage, row);
    }

    boolean isHeldOut(RowPage rowPage, int row) {
        return Double.isFinite(label(rowPage, row)) && fallsInHoldout(rowPage, row);
    }

    /** A row with an id goes by that alone, so that it stays on its side when it is updated. */
    private boolean fallsInHoldout(RowPage rowPage, int row) {
        if (holdout.isEmpty()) {
            return false;
        }
        boolean named = idColumn >= 0 && !rowPage.column(idColumn).isNull(row);
        return holdout.get().takes(named ? rowPage.column(idColumn).hash(row) : content(rowPage, row));
    }

    long content(RowPage rowPage, int row) {
        long hash = 0;
        for (Cells column : rowPage.columns()) {
            hash = RowHashes.combine(hash, column.hash(row));
        }
        return hash;
    }

    /** The {@link #content} of every row. */
    long[] contents(RowPage rowPage) {
        long[] contents = new long[rowPage.size()];
        long[] hashes = new long[rowPage.size()];
        for (Cells column : rowPage.columns()) {
            column.hashes(hashes);
            for (int row = 0; row < contents.length; row++) {
                contents[row] = RowHashes.combine(contents[row], hashes[row]);
            }
        }
        return contents;
    }

    /** The array may be overwritten by the next call. */
    byte[] payload(SourceScan.Payload payload, RowPage rowPage, int row) {
        return switch (payload) {
            case EXAMPLE -> {
                example.asFloatBuffer().put(features.encode(rowPage, row)).put((float) label(rowPage, row));
                yield example.array();
            }
            case ID -> {
                Cells ids = rowPage.column(idColumn);
                yield ids.isNull(row) ? new byte[1] : ("\1" + ids.text(row)).getBytes(StandardCharsets.UTF_8);
            }
        };
    }

    double label(RowPage rowPage, int row) {
        return labels.isPresent() ? labels.get().encode(rowPage, row) : 0;
    }
}

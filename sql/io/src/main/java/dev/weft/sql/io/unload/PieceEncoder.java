package dev.weft.sql.io.unload;

import dev.weft.sql.spi.function.HoldsMemory;
import io.airlift.slice.Slice;
import io.trino.spi.Page;
import io.trino.spi.function.table.TableFunctionDataProcessor;
import io.trino.spi.function.table.TableFunctionProcessorState;
import io.trino.spi.function.table.TableFunctionProcessorState.Finished;
import io.trino.spi.function.table.TableFunctionProcessorState.Processed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Cuts one thread's rows into pieces. Its last piece may have no rows, and so even an empty result has its header. */
final class PieceEncoder implements TableFunctionDataProcessor, HoldsMemory {
    private final Supplier<PieceWriter> pieces;
    private final Queue<Fragment> ready = new ArrayDeque<>();
    private PieceWriter piece;
    private long rows;
    private int nextRow;
    private boolean ended;

    PieceEncoder(Supplier<PieceWriter> pieces) {
        this.pieces = pieces;
        piece = pieces.get();
    }

    @Override
    public TableFunctionProcessorState process(@Nullable List<Optional<Page>> input) {
        try {
            while (ready.isEmpty()) {
                if (ended) {
                    return Finished.FINISHED;
                }
                if (input == null) {
                    ended = true;
                    finishPiece();
                } else if (!writeSome(input.getFirst().orElseThrow())) {
                    return Processed.usedInput();
                }
            }
            return Processed.produced(ready.remove().toPage());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public long retainedBytes() {
        return piece.retainedBytes() + (long) ready.size() * Fragment.BYTES_MAX;
    }

    /** Returns false if the page had no rows left. */
    private boolean writeSome(Page page) throws IOException {
        if (nextRow == page.getPositionCount()) {
            nextRow = 0;
            return false;
        }
        int end = piece.write(page, nextRow);
        rows += end - nextRow;
        nextRow = end;
        if (piece.isFull()) {
            finishPiece();
            piece = pieces.get();
        }
        return true;
    }

    private void finishPiece() throws IOException {
        Slice file = piece.finish();
        String id = UUID.randomUUID().toString();
        int offset = 0;
        do {
            byte[] bytes = file.getBytes(offset, Math.min(Fragment.BYTES_MAX, file.length() - offset));
            ready.add(new Fragment(
                    id,
                    rows,
                    file.length(),
                    piece.zonesLost(),
                    piece.unmarkedTexts(),
                    offset,
                    bytes,
                    piece.durations()));
            offset += bytes.length;
        } while (offset < file.length());
        rows = 0;
    }
}

package dev.weft.training.input.spool;

import dev.weft.cluster.base.Json;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import dev.weft.training.input.order.SegmentRange;
import dev.weft.training.input.order.Shuffle;
import dev.weft.training.input.scan.ExampleFormat;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.input.scan.SpoolPiece;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Everything a node needs to read a spool.
 *
 * @param rows how many examples a pass has
 * @param starts the position of each segment's first row, and then the position after the last segment
 */
record SpoolIndex(
        int format,
        SourceScan.Payload payload,
        BatchShape shape,
        Shuffle shuffle,
        SegmentRange window,
        long rows,
        long[] starts,
        List<SpoolPiece> pieces,
        Optional<Keys> keys) {
    static final int FORMAT = 5;

    /** The file of the whole source's {@link dev.weft.training.input.scan.KeyCounts}. */
    record Keys(List<Integer> sizes, FileRef file) {}

    /**
     * A segment in one pass.
     *
     * @param slot which of the spool's segments holds its rows
     * @param start the position of its first row
     */
    record Stretch(int slot, long pass, int segment, long start, long end) {}

    SpoolIndex {
        if (format != FORMAT) {
            throw new IllegalArgumentException("Cannot read a spool of format " + format);
        }
    }

    static SpoolIndex read(Store store, FileRef file) {
        return Json.read(store.readManifest(file).payload(), SpoolIndex.class);
    }

    FileRef write(Store store, Lease lease) {
        Manifest manifest = new Manifest(
                Stream.concat(pieces.stream().map(SpoolPiece::file), keys.map(Keys::file).stream())
                        .toList(),
                Json.toBytes(this));
        return store.writeManifest(lease, CopyPlacement.upTo(3), manifest).ref();
    }

    /** The same rows, in batches of another size. */
    SpoolIndex inBatchesOf(int batchSize) {
        return new SpoolIndex(format, payload, shape.ofSize(batchSize), shuffle, window, rows, starts, pieces, keys);
    }

    /** The size of one copy of the spool. */
    long bytes() {
        return pieces.stream().mapToLong(piece -> piece.file().size()).sum();
    }

    long drawnRows() {
        return starts[window.size()] - starts[0];
    }

    long firstIteration() {
        return Math.ceilDiv(starts[0], shape.batchSize()) + 1;
    }

    /**
     * The last iteration that the spool covers. One that serves every pass has no end, and gives a huge number to which
     * callers can still add.
     */
    long lastIteration() {
        return window.servesEveryPass(shuffle) ? Long.MAX_VALUE / 2 : starts[window.size()] / shape.batchSize();
    }

    /** See {@link ExampleFormat#draw}. */
    long draw(long iteration, int row) {
        return ExampleFormat.draw(shuffle.seed(), shape.start(iteration) + row);
    }

    Stretch stretchAt(long position) {
        long passesBefore = window.servesEveryPass(shuffle) ? position / rows : 0;
        long shift = passesBefore * rows;
        // Find the last slot that starts at or before the position, which cannot be an empty one.
        int low = 0;
        int high = window.size();
        while (high - low > 1) {
            int middle = (low + high) >>> 1;
            if (starts[middle] <= position - shift) {
                low = middle;
            } else {
                high = middle;
            }
        }
        long number = window.first() + low;
        return new Stretch(
                low,
                passesBefore + number / shuffle.segments(),
                (int) (number % shuffle.segments()),
                shift + starts[low],
                shift + starts[low + 1]);
    }
}

package dev.weft.training.input.spool;

import dev.weft.cluster.base.Json;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import dev.weft.training.input.order.SegmentRange;
import dev.weft.training.input.order.Shuffle;
import dev.weft.training.input.scan.SpoolPiece;
import java.util.List;

/**
 * Everything a node needs to read a spool.
 *
 * @param rows how many rows a pass has
 * @param starts the position of each segment's first row, and then the position after the last segment
 */
record SpoolIndex(
        int format,
        BatchShape shape,
        Shuffle shuffle,
        SegmentRange window,
        long rows,
        long[] starts,
        List<SpoolPiece> pieces) {
    static final int FORMAT = 1;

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
        Manifest manifest = new Manifest(pieces.stream().map(SpoolPiece::file).toList(), Json.toBytes(this));
        return store.writeManifest(lease, CopyPlacement.table(), manifest).ref();
    }

    long firstIteration() {
        return Math.ceilDiv(starts[0], shape.batchSize()) + 1;
    }

    /** A single segment serves every pass. Half the range leaves callers room to add to it. */
    long lastIteration() {
        return shuffle.singleSegment() ? Long.MAX_VALUE / 2 : starts[window.size()] / shape.batchSize();
    }

    Stretch stretchAt(long position) {
        if (shuffle.singleSegment()) {
            long pass = position / rows;
            return new Stretch(0, pass, 0, pass * rows, (pass + 1) * rows);
        }
        // The last slot that starts at or before the position, which cannot be an empty one.
        int low = 0;
        int high = window.size();
        while (high - low > 1) {
            int middle = (low + high) >>> 1;
            if (starts[middle] <= position) {
                low = middle;
            } else {
                high = middle;
            }
        }
        long number = window.first() + low;
        return new Stretch(
                low, number / shuffle.segments(), (int) (number % shuffle.segments()), starts[low], starts[low + 1]);
    }
}

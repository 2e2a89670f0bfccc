package dev.weft.training.input.spool;

import dev.weft.training.encoding.Encoding;
import dev.weft.training.encoding.Feature;
import dev.weft.training.input.scan.SpoolPiece;

/**
 * How many rows a spool may hold. A source of plain columns is read, joined and hashed in full by every scan, and spooling a
 * row adds little to that. So it is drawn for as much of the run as the disks allow. A vector is read only if it is drawn, and
 * then at many times the cost of passing it by. Nothing is computed until the first spool is there, so few of those are drawn
 * at first.
 *
 * @param rows of the source
 * @param nodes how many store and compute
 */
record SpoolLimits(Encoding encoding, long rows, int nodes) {
    /** A spool may always hold this share of its source, which bounds the number of scans in a pass. */
    private static final int SHARE_OF_SOURCE = 16;

    private static final long BYTES_ALWAYS_ALLOWED = 2L << 30;
    private static final long BYTES_ALLOWED_PER_NODE = 1L << 30;

    /** The first spool of a source of vectors is at most this fraction of a full one. */
    private static final int FIRST_FRACTION = 4;

    long rowsMax(boolean first) {
        long bytes = Math.max(BYTES_ALWAYS_ALLOWED, isMostlyVectors() ? 0 : nodes * BYTES_ALLOWED_PER_NODE);
        long rowsMax = Math.max(rows / SHARE_OF_SOURCE, bytes / recordBytes());
        return first && isMostlyVectors() ? rowsMax / FIRST_FRACTION : rowsMax;
    }

    /** How much one scan may keep of repeated rows before they are dealt. All copies are kept, though few may be wanted. */
    long gatheredBytesMax() {
        return 2 * rowsMax(false) * recordBytes();
    }

    int recordBytes() {
        return encoding.typicalExampleBytes() + SpoolPiece.USUAL_HEADER_BYTES;
    }

    int vectorBytes() {
        return encoding.features().stream()
                .filter(Feature::readsVectors)
                .mapToInt(vector -> vector.spooledBytes(0))
                .sum();
    }

    private boolean isMostlyVectors() {
        return 2L * vectorBytes() > encoding.typicalExampleBytes();
    }
}

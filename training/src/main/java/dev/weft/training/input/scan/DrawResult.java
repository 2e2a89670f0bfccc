package dev.weft.training.input.scan;

import java.nio.ByteBuffer;
import java.util.stream.LongStream;

/**
 * What one node found in a {@link SourceScan.Draw}. Known repeats are left out of {@code rowsBefore} and {@code segmentRows},
 * as the gateway can work out where they go.
 *
 * @param rows all rows that can be trained on
 * @param rowsBefore those of the window's first pass that come before the window
 * @param spooled whether it has anything to put in a piece
 * @param census the sampled hashes, eight bytes each
 */
public record DrawResult(long rows, long rowsBefore, long[] segmentRows, boolean spooled, byte[] census) {
    public LongStream censusHashes() {
        ByteBuffer hashes = ByteBuffer.wrap(census);
        return LongStream.range(0, census.length / Long.BYTES).map(_ -> hashes.getLong());
    }
}

package dev.weft.training.input.scan;

import dev.weft.training.encoding.ConstantLoss;
import dev.weft.training.encoding.exact.ExactSum;

/**
 * What one node found in a {@link SourceScan.Draw}. Every row is counted in its home segment.
 *
 * @param rows all rows that can be trained on
 * @param examples their portions, unless those are more than the draw allows
 * @param rowsBefore the examples of the window's first pass that come before the window
 * @param rowsInside those in the window, which take {@code segmentBytes} in each of its segments
 * @param hashBytes the size of each bucket of hashes
 * @param findings of all rows, if the draw is counting
 * @param weights of all rows that can be trained on
 */
public record DrawResult(
        long rows,
        long examples,
        float heaviest,
        long rowsBefore,
        long rowsInside,
        long[] segmentBytes,
        long[] hashBytes,
        Findings findings,
        ExactSum weights,
        ConstantLoss.Labels labels,
        KeyCounts keys) {}

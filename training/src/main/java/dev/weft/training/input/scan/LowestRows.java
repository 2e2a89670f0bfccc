package dev.weft.training.input.scan;

import com.google.common.primitives.Longs;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * What a {@link SourceScan.Lowest} has put in the store.
 *
 * @param weights for how many rows one of each stratum stands, with a mean of 1. There are none if the sample is uniform
 */
public record LowestRows(List<FileRef> files, List<Double> weights) {
    static LowestRows weighted(List<FileRef> files, long[] seen, long[] drawn) {
        double share = (double) Arrays.stream(drawn).sum() / Arrays.stream(seen).sum();
        return new LowestRows(
                files,
                IntStream.range(0, seen.length)
                        .mapToObj(at -> share * seen[at] / Math.max(1, drawn[at]))
                        .toList());
    }

    /** Scans again if the guess at the source's rows passed over some that are needed. The sample is the same either way. */
    public static LowestRows of(SourceScan.Hold guessing, Function<SourceScan.Hold, ScanResult> scanner, Lease lease) {
        for (SourceScan.Hold hold = guessing; ; ) {
            try (ScanResult scan = scanner.apply(hold)) {
                LowestRanks ranks = scan.lowestRanks(hold);
                if (ranks.suffice(hold)) {
                    return scan.sealLowest(hold, ranks, lease);
                }
                hold = hold.knowing(Longs.asList(ranks.seen()));
            }
        }
    }
}

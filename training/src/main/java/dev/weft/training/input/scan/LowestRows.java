package dev.weft.training.input.scan;

import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.source.FrozenQuery;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What a {@link SourceScan.Lowest} has put in the store.
 *
 * @param weights for how many rows one of each stratum stands, with a mean of 1. There are none if the sample is uniform
 */
public record LowestRows(List<FileRef> files, List<Double> weights) {
    static LowestRows weighted(List<FileRef> files, double[] seen, long[] drawn) {
        double share = Arrays.stream(drawn).sum() / Arrays.stream(seen).sum();
        return new LowestRows(
                files,
                IntStream.range(0, seen.length)
                        .mapToObj(at -> share * seen[at] / Math.max(1, drawn[at]))
                        .toList());
    }

    /** Draws a sample of a model's held-out source by a pass of its own. */
    public static LowestRows of(
            ScanRunner scans, FrozenQuery source, Encoding encoding, SourceScan.Hold hold, Lease lease) {
        return new Taker(hold, lease).completed(scans, source, encoding);
    }

    /** Takes a sample from a pass, unless the guess at the source's rows passed over some that are needed. */
    public static final class Taker implements Pass.HeldOutTaker {
        private final Lease lease;
        private SourceScan.Hold next;
        private Optional<LowestRows> taken = Optional.empty();

        public Taker(SourceScan.Hold hold, Lease lease) {
            this.lease = lease;
            next = hold;
        }

        /** What a pass should be asked for. */
        public SourceScan.OfHeldOut hold() {
            return next;
        }

        @Override
        public void take(ScanResult scan, SourceScan.OfHeldOut task, long[] counted) {
            var hold = (SourceScan.Hold) task;
            LowestRanks ranks = scan.lowestRanks(hold).counted(hold, counted);
            if (ranks.suffice(hold)) {
                taken = Optional.of(scan.sealLowest(hold, ranks, lease));
            } else {
                next = hold.knowing(counted);
            }
        }

        /** Makes further passes until it has the sample, which is the same however many it takes. */
        public LowestRows completed(ScanRunner scans, FrozenQuery source, Encoding encoding) {
            while (taken.isEmpty()) {
                Pass.withoutExamples(scans, source, encoding, Optional.of(next), this);
            }
            return taken.get();
        }
    }
}

package dev.weft.simulation.training.world;

import dev.weft.cluster.base.Clock;
import dev.weft.simulation.time.Jdk;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import dev.weft.tensor.SplitMix;
import dev.weft.training.input.scan.KeptPieces;
import dev.weft.training.source.Drawings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;

/**
 * Reads the source's number through the real {@link KeptPieces}. Each unit is a term of the number, so a piece that is left out, or used
 * twice, or taken from another source, changes every batch. The pieces stay until the job ends, and serve all its spools.
 */
record ToyScan(World world, Store store, Drawings drawings) {
    private static final int UNITS = 4;
    private static final Duration TIME_OF_A_UNIT = Duration.ofMillis(2100);

    long read(FileRef source) {
        String name = "scan/" + source;
        Optional<KeptPieces> found = KeptPieces.find(store, drawings, name);
        found.ifPresent(
                kept -> world.count(kept.unitsDone() == UNITS ? "scan that read nothing" : "scan that went on"));
        long[] sum = {0};
        boolean forgets = Plant.KEPT_PIECE_LEFT_OUT.isIn(world)
                && found.filter(kept -> kept.unitsDone() < UNITS).isPresent();
        found.orElseGet(() -> new KeptPieces(store, drawings, name, new byte[1]))
                .complete(UNITS, Clock.SYSTEM, (from, to, lease) -> make(source, from, to, lease), files -> {
                    for (FileRef file : files.subList(forgets ? 1 : 0, files.size())) {
                        try {
                            sum[0] += ToyFeeds.read(store, file);
                        } catch (UnreadableFileException _) {
                            world.count("unreadable piece");
                            return Set.of(file);
                        }
                    }
                    return Set.of();
                });
        return sum[0];
    }

    private KeptPieces.Made make(FileRef source, int from, int to, Lease lease) {
        long value = ToyFeeds.read(store, source);
        try {
            Jdk.sleep(TIME_OF_A_UNIT.multipliedBy(to - from));
        } catch (InterruptedException _) {
            throw new CancellationException("The scan was cancelled");
        }
        world.signsOfScanning.add(store);
        long terms = sumUpTo(to, value) - sumUpTo(from, value);
        FileRef file = store.write(lease, CopyPlacement.upTo(2), ToyFeeds.encode(terms))
                .ref();
        world.pieces.add(file);
        return new KeptPieces.Made(List.of(file), to - from);
    }

    private static long sumUpTo(int unit, long value) {
        return unit == 0 ? 0 : unit == UNITS ? value : SplitMix.mix(value + unit);
    }
}

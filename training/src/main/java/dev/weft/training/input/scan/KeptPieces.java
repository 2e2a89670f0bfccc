package dev.weft.training.input.scan;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Manifest;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import dev.weft.training.source.Drawings;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * How far one scan has come. A scan is a row of <em>units</em>, such that every row of the source is in just one, and a <em>piece</em> is the files that the nodes
 * have made of some consecutive units. One name in the job's {@link Drawings} leads to a manifest of the plan and the pieces.
 */
public final class KeptPieces {
    private static final int PIECES_MAX = 32;

    /** About the least time for which a piece repays its query and its commit. */
    private static final double SECONDS_OF_A_PIECE = 4;

    private static final int GROWTH_MAX = 8;

    /** Tests set this, to have so many pieces of a small table. */
    private static final int FIXED_PIECES = Integer.getInteger("weft.scan-pieces", 0);

    /** Tests set this to a folder, to strike in mid-scan. A piece is not kept while that has a file with the number of its first unit. */
    private static final Optional<Path> HOLDS =
            Optional.ofNullable(System.getProperty("weft.scan-holds")).map(Path::of);

    private static final CopyPlacement SMALL_FILES = CopyPlacement.upTo(3);

    /** @param rows how many of the units' rows were held out */
    public record Made(List<FileRef> files, long rows) {}

    public interface Maker {
        Made make(int from, int to, Lease lease);
    }

    /** @param files a manifest */
    private record Piece(int from, int to, long rows, FileRef files) {}

    private record Progress(FileRef plan, List<Piece> pieces) {}

    private final Store store;
    private final Drawings drawings;
    private final String name;
    private final byte[] plan;
    private Optional<FileRef> planFile = Optional.empty();
    private Optional<FileRef> recorded = Optional.empty();
    private List<Piece> pieces = List.of();

    /** A scan of which nothing is kept yet. */
    public KeptPieces(Store store, Drawings drawings, String name, byte[] plan) {
        this.store = store;
        this.drawings = drawings;
        this.name = name;
        this.plan = plan;
    }

    /** Into how many units to cut a scan that is expected to take so long. */
    static int unitsFor(double seconds) {
        return FIXED_PIECES > 0 ? FIXED_PIECES : Math.clamp((long) (seconds / SECONDS_OF_A_PIECE), 1, PIECES_MAX);
    }

    public static Optional<KeptPieces> find(Store store, Drawings drawings, String name) {
        FileRef file = drawings.all().get(name);
        if (file == null) {
            return Optional.empty();
        }
        try {
            Progress progress = Json.read(store.readManifest(file).payload(), Progress.class);
            var kept = new KeptPieces(store, drawings, name, store.readAll(progress.plan));
            kept.planFile = Optional.of(progress.plan);
            kept.recorded = Optional.of(file);
            kept.pieces = progress.pieces;
            return Optional.of(kept);
        } catch (UnreadableFileException _) {
            drawings.drop(Set.of(file));
            return Optional.empty();
        }
    }

    public byte[] plan() {
        return plan;
    }

    public long rows() {
        return pieces.stream().mapToLong(Piece::rows).sum();
    }

    public int unitsDone() {
        return done().cardinality();
    }

    private BitSet done() {
        var done = new BitSet();
        pieces.forEach(piece -> done.set(piece.from, piece.to));
        return done;
    }

    /**
     * Makes the pieces that are missing, and has all their files used. A piece that cannot be read is dropped, and this try fails.
     *
     * @param use returns those of the files that it could not read
     */
    public void complete(int units, Clock clock, Maker maker, Function<List<FileRef>, Set<FileRef>> use) {
        makeMissing(units, clock, maker);
        Map<Piece, List<FileRef>> files = new LinkedHashMap<>();
        for (Piece piece : pieces) {
            try {
                files.put(piece, store.readManifest(piece.files).children());
            } catch (UnreadableFileException _) {
                // It is left out below.
            }
        }
        if (files.size() == pieces.size()) {
            Set<FileRef> unreadable =
                    use.apply(files.values().stream().flatMap(List::stream).toList());
            files.values().removeIf(own -> !Collections.disjoint(own, unreadable));
        }
        if (files.size() < pieces.size()) {
            try (OpenLease open = openLease()) {
                record(List.copyOf(files.keySet()), open.lease());
            }
            // With no cause, which would pass for the loss of a table's file.
            throw new ClusterException("Some sampled rows cannot be read, so their part of the source is read again");
        }
    }

    private void makeMissing(int units, Clock clock, Maker maker) {
        int step = Math.ceilDiv(units, PIECES_MAX);
        for (int from = done().nextClearBit(0); from < units; from = done().nextClearBit(from)) {
            int nextDone = done().nextSetBit(from);
            int to = Math.min(from + step, nextDone < 0 ? units : nextDone);
            long start = clock.nanos();
            try (OpenLease open = openLease()) {
                Made made = maker.make(from, to, open.lease());
                waitWhileHeld(from);
                FileRef files = store.writeManifest(open.lease(), SMALL_FILES, new Manifest(made.files, new byte[0]))
                        .ref();
                record(
                        Stream.concat(pieces.stream(), Stream.of(new Piece(from, to, made.rows, files)))
                                .toList(),
                        open.lease());
            }
            ProgressWatch.noteKept();
            double seconds = (clock.nanos() - start) / 1e9;
            int growth = FIXED_PIECES > 0 ? 1 : Math.clamp((long) (SECONDS_OF_A_PIECE / seconds), 1, GROWTH_MAX);
            step = Math.min(units, growth * step);
        }
    }

    private static void waitWhileHeld(int unit) {
        while (HOLDS.isPresent()
                && Files.exists(HOLDS.get().resolve(String.valueOf(unit)))
                && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }

    private OpenLease openLease() {
        return drawings.openLease(store, "A piece of a scan");
    }

    /** The new manifest names the files of the old one, so it is recorded only while that still keeps them alive. */
    private void record(List<Piece> now, Lease lease) {
        FileRef planned = planFile.orElseGet(
                () -> store.write(lease, SMALL_FILES, ByteBuffer.wrap(plan)).ref());
        var manifest = new Manifest(
                Stream.concat(Stream.of(planned), now.stream().map(Piece::files))
                        .toList(),
                Json.toBytes(new Progress(planned, now)));
        FileRef file = store.writeManifest(lease, SMALL_FILES, manifest).ref();
        drawings.change(Optional.of(lease), kept -> {
            if (!Optional.ofNullable(kept.put(name, file)).equals(recorded)) {
                throw new ClusterException("Another gateway has gone on with the source's scan");
            }
        });
        planFile = Optional.of(planned);
        recorded = Optional.of(file);
        pieces = now;
    }
}

package dev.weft.training.version;

import static java.util.stream.Collectors.toMap;

import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.ManifestExcerpt;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import dev.weft.training.model.ModelException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The loss of every iteration up to a version. The latest are in the version's manifest, so that most commits write no
 * file for them. The rest are in segments that later versions share, and that are merged like the digits of a binary
 * counter, so there are few of them however often a job commits.
 */
public record LossHistory(List<Segment> segments, List<IterationLoss> recent) {
    public static final LossHistory EMPTY = new LossHistory(List.of(), List.of());

    private static final int RECENT_MAX = 128;
    private static final int LOSS_BYTES = Long.BYTES + 3 * Float.BYTES;
    private static final float NOT_SCORED = -1;
    private static final long MERGED_BYTES_MAX = 1 << 20;

    public LossHistory {
        segments = List.copyOf(segments);
        recent = List.copyOf(recent);
    }

    /**
     * A file of losses. Its layout is covered by the format of the {@link VersionManifest} that names it.
     *
     * @param file holds the losses, or is the manifest of a version whose history has them
     * @param lost whether the history does not keep the file alive, because it comes from a backup that lacked the file. In the
     *     cluster where it was lost a file stays in the history, since its disks may come back
     */
    public record Segment(FileRef file, long firstIteration, long lastIteration, boolean lost) {
        public Segment(FileRef file, long firstIteration, long lastIteration) {
            this(file, firstIteration, lastIteration, false);
        }

        /** @throws ModelException if it is lost */
        public List<IterationLoss> read(Store store) {
            try {
                return file.manifest()
                        ? VersionManifest.read(store, file).history().between(firstIteration, lastIteration, store)
                        : parse(ByteBuffer.wrap(store.readAll(file)));
            } catch (UnreadableFileException e) {
                if (lost || e.lost()) {
                    throw new ModelException(
                            ModelException.Reason.LOST,
                            "The losses of iterations %d to %d are lost; WHERE iteration NOT BETWEEN %1$d AND %2$d reads the rest"
                                    .formatted(firstIteration, lastIteration));
                }
                throw e;
            }
        }

        private static List<IterationLoss> parse(ByteBuffer bytes) {
            List<IterationLoss> losses = new ArrayList<>();
            while (bytes.hasRemaining()) {
                losses.add(new IterationLoss(
                        bytes.getLong(),
                        bytes.getFloat(),
                        bytes.getFloat(),
                        Optional.of(bytes.getFloat()).filter(loss -> loss != NOT_SCORED)));
            }
            return losses;
        }

        long count() {
            return file.size() / LOSS_BYTES;
        }
    }

    /** The files that the history keeps alive. */
    public List<FileRef> files() {
        return segments.stream()
                .filter(segment -> !segment.lost())
                .map(Segment::file)
                .toList();
    }

    /**
     * For each manifest among the {@link #files}, which of its own files the history needs. Those are files of losses, of
     * which none has more than one for each iteration up to the manifest's version.
     */
    Map<FileRef, ManifestExcerpt> excerpts() {
        return segments.stream()
                .filter(segment -> !segment.lost() && segment.file().manifest())
                .collect(toMap(Segment::file, segment -> new ManifestExcerpt(LOSS_BYTES, segment.lastIteration())));
    }

    /** The same history, which no longer depends on some files. It is for another cluster, where they cannot come back. */
    public LossHistory without(Set<FileRef> absent) {
        return new LossHistory(
                segments.stream()
                        .map(segment -> absent.contains(segment.file())
                                ? new Segment(segment.file(), segment.firstIteration(), segment.lastIteration(), true)
                                : segment)
                        .toList(),
                recent);
    }

    /** This history, followed by a stretch that only a lost manifest has. A read of that stretch fails unless the manifest is back. */
    public LossHistory followedByGap(
            FileRef manifest,
            long firstIteration,
            long lastIteration,
            Store store,
            Lease lease,
            CopyPlacement placement) {
        List<Segment> sealed = new ArrayList<>(segments);
        if (!recent.isEmpty()) {
            sealed.add(write(recent, store, lease, placement));
        }
        sealed.add(new Segment(manifest, firstIteration, lastIteration));
        return new LossHistory(sealed, List.of());
    }

    public LossHistory append(List<IterationLoss> losses, Store store, Lease lease, CopyPlacement placement) {
        List<IterationLoss> loose = new ArrayList<>(recent);
        loose.addAll(losses);
        if (loose.size() <= RECENT_MAX) {
            return new LossHistory(segments, loose);
        }
        List<Segment> sealed = new ArrayList<>(segments);
        try {
            while (!sealed.isEmpty()
                    && sealed.getLast().count() < 2L * loose.size()
                    && sealed.getLast().file().size() < MERGED_BYTES_MAX) {
                loose.addAll(0, sealed.getLast().read(store));
                sealed.removeLast();
            }
        } catch (UnreadableFileException | ModelException _) {
            // Merging is only tidiness, and must not hold up a commit.
        }
        sealed.add(write(loose, store, lease, placement));
        return new LossHistory(sealed, List.of());
    }

    /** @throws ModelException if some of these are lost */
    public List<IterationLoss> between(long first, long last, Store store) {
        Stream<IterationLoss> sealed = segments.stream()
                .filter(segment -> segment.lastIteration() >= first && segment.firstIteration() <= last)
                .flatMap(segment -> segment.read(store).stream());
        return Stream.concat(sealed, recent.stream())
                .filter(loss -> loss.iteration() >= first && loss.iteration() <= last)
                .toList();
    }

    private static Segment write(List<IterationLoss> loose, Store store, Lease lease, CopyPlacement placement) {
        ByteBuffer bytes = ByteBuffer.allocate(loose.size() * LOSS_BYTES);
        loose.forEach(loss -> bytes.putLong(loss.iteration())
                .putFloat(loss.value())
                .putFloat(loss.seconds())
                .putFloat(loss.heldOut().orElse(NOT_SCORED)));
        FileRef file = store.write(lease, placement, bytes.flip()).ref();
        return new Segment(file, loose.getFirst().iteration(), loose.getLast().iteration());
    }
}

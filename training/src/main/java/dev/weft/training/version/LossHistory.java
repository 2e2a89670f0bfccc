package dev.weft.training.version;

import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import dev.weft.training.model.ModelException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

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
     * @param lost whether every copy is known to be gone. Later versions then no longer depend on the file, so that it
     *     fails no backup, and is not for ever reported as missing
     */
    public record Segment(FileRef file, long firstIteration, long lastIteration, boolean lost) {
        public Segment(FileRef file, long firstIteration, long lastIteration) {
            this(file, firstIteration, lastIteration, false);
        }

        /** @throws ModelException if it is lost */
        public List<IterationLoss> read(Store store) {
            ByteBuffer bytes = ByteBuffer.wrap(bytes(store)
                    .orElseThrow(() -> new ModelException(
                            ModelException.Reason.LOST,
                            "The losses of iterations %d to %d are lost; WHERE iteration NOT BETWEEN %1$d AND %2$d reads the rest"
                                    .formatted(firstIteration, lastIteration))));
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

        /** The segment's bytes, or nothing if it is lost. */
        private Optional<byte[]> bytes(Store store) {
            try {
                return lost ? Optional.empty() : Optional.of(store.readAll(file));
            } catch (UnreadableFileException e) {
                if (e.lost()) {
                    return Optional.empty();
                }
                throw e;
            }
        }

        private Segment checked(Store store) {
            try {
                return new Segment(
                        file, firstIteration, lastIteration, bytes(store).isEmpty());
            } catch (UnreadableFileException _) {
                // Its holders may yet come back.
                return this;
            }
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

    /** The files that the history has given up as lost. */
    public List<FileRef> lostFiles() {
        return segments.stream().filter(Segment::lost).map(Segment::file).toList();
    }

    public LossHistory markingLost(Store store) {
        if (files().isEmpty()) {
            return this;
        }
        var holders = store.locate(files());
        return new LossHistory(
                segments.stream()
                        .map(segment ->
                                segment.lost() || !holders.get(segment.file()).isEmpty()
                                        ? segment
                                        : segment.checked(store))
                        .toList(),
                recent);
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
        ByteBuffer bytes = ByteBuffer.allocate(loose.size() * LOSS_BYTES);
        loose.forEach(loss -> bytes.putLong(loss.iteration())
                .putFloat(loss.value())
                .putFloat(loss.seconds())
                .putFloat(loss.heldOut().orElse(NOT_SCORED)));
        FileRef file = store.write(lease, placement, bytes.flip()).ref();
        sealed.add(
                new Segment(file, loose.getFirst().iteration(), loose.getLast().iteration()));
        return new LossHistory(sealed, List.of());
    }
}

package dev.weft.trainer.version;

import dev.weft.store.FileRef;
import dev.weft.store.Lease;
import dev.weft.store.Placement;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The loss of every iteration up to a version. The latest are in the version's manifest, so that most commits write no
 * file for them. The rest are in segments that later versions share, and that are merged like the digits of a binary
 * counter, so there are few of them however often a job commits.
 */
public record History(List<Segment> segments, List<Loss> recent) {
    public static final History EMPTY = new History(List.of(), List.of());

    private static final int RECENT_MAX = 128;
    private static final int LOSS_BYTES = Long.BYTES + 3 * Float.BYTES;
    private static final float NOT_SCORED = -1;
    private static final long MERGED_BYTES_MAX = 1 << 20;

    public History {
        segments = List.copyOf(segments);
        recent = List.copyOf(recent);
    }

    /** Its layout is covered by the format of the {@link Contents} that name it. */
    public record Segment(FileRef file, long firstIteration, long lastIteration) {
        public List<Loss> read(Store store) {
            ByteBuffer bytes = ByteBuffer.wrap(store.readAll(file));
            List<Loss> losses = new ArrayList<>();
            while (bytes.hasRemaining()) {
                losses.add(new Loss(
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

    public History append(List<Loss> losses, Store store, Lease lease, Placement placement) {
        List<Loss> loose = new ArrayList<>(recent);
        loose.addAll(losses);
        if (loose.size() <= RECENT_MAX) {
            return new History(segments, loose);
        }
        List<Segment> sealed = new ArrayList<>(segments);
        try {
            while (!sealed.isEmpty()
                    && sealed.getLast().count() < 2L * loose.size()
                    && sealed.getLast().file().size() < MERGED_BYTES_MAX) {
                loose.addAll(0, sealed.getLast().read(store));
                sealed.removeLast();
            }
        } catch (UnreadableFileException _) {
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
        return new History(sealed, List.of());
    }
}

package dev.weft.cluster.raft.replica;

import com.google.common.collect.Comparators;
import dev.weft.cluster.base.BackgroundLoop;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.raft.folder.CatalogFolder;
import dev.weft.cluster.raft.folder.ImageFile;
import dev.weft.cluster.raft.folder.LogSegmentFile;
import dev.weft.cluster.raft.log.LogPosition;
import io.airlift.log.Logger;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Reads a running replica's files again now and then. Ratis reads them only to send them to another gateway, and would
 * send one that has rotted without end. The whole catalog is in memory, so a fresh image makes up for any damage.
 */
final class FolderScrubber implements AutoCloseable {
    private static final Logger log = Logger.get(FolderScrubber.class);
    private static final Duration PAUSE_MIN = Duration.ofSeconds(10);

    /** A large catalog is read less often. How long a reading took has no say, since it may have been held up. */
    private static final long BYTES_PER_SECOND = 2 << 20;

    private final CatalogFolder folder;
    private final BackgroundLoop loop;
    private Duration pause = PAUSE_MIN;

    FolderScrubber(CatalogFolder folder, Supplier<Optional<Replica>> replica) {
        this.folder = folder;
        loop = BackgroundLoop.start(
                "catalog-scrubber", () -> pause, () -> replica.get().ifPresent(this::scrub));
    }

    private void scrub(Replica replica) {
        try {
            Optional<ImageFile> image = replica.image();
            long imageEnd =
                    image.map(ImageFile::position).orElse(LogPosition.NONE).index();
            List<LogSegmentFile> segments = folder.segments();
            long damagedUpTo = segments.stream()
                    .filter(segment -> !segment.isWhole())
                    .mapToLong(segment -> segment.namedEnd().orElse(-1))
                    .max()
                    .orElse(-1);
            boolean imageDamaged = image.isPresent() && !image.get().isSound();
            long bytes = segments.stream().mapToLong(LogSegmentFile::soundBytes).sum()
                    + image.map(file -> file.path().toFile().length()).orElse(0L);
            pause = Comparators.max(PAUSE_MIN, Duration.ofSeconds(bytes / BYTES_PER_SECOND));
            if ((imageDamaged && image.equals(replica.image())) || damagedUpTo > imageEnd) {
                log.warn("A file of the catalog in %s is damaged, so a fresh image is saved", folder.root());
                replica.saveImage();
            }
            if (replica.owesFollowerEntryUpTo(damagedUpTo)) {
                // The next replica starts without that segment, and sends the image in its place.
                replica.stop("another gateway needs a part of its log that is damaged");
            }
        } catch (IOException | ClusterException e) {
            // Files come and go while they are read.
            log.debug(e, "The catalog's files could not be checked");
        }
    }

    @Override
    public void close() {
        loop.close();
    }
}

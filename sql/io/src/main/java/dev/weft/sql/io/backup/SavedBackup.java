package dev.weft.sql.io.backup;

import dev.weft.cluster.base.ClusterException;
import dev.weft.store.backup.Archive;
import dev.weft.store.backup.FileSet;
import io.airlift.units.DataSize;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** One of an archive's backups. */
record SavedBackup(int format, BackupListing listing, FileSet files) {
    record Index(int format, BackupListing listing) {}

    static SavedBackup read(Archive archive, Archive.Dated date) throws IOException {
        Index index = archive.index(date, Index.class);
        return new SavedBackup(index.format(), index.listing(), archive.filesOf(List.of(date)));
    }

    static BackupListing listingOf(Archive archive, Archive.Dated date) throws IOException {
        return archive.index(date, Index.class).listing();
    }

    /** That of the latest of these backups whose index is sound. */
    static Optional<BackupListing> latestListing(Archive archive, List<Archive.Dated> dates, Consumer<String> warnings)
            throws IOException {
        for (Archive.Dated date : dates.reversed()) {
            try {
                return Optional.of(listingOf(archive, date));
            } catch (Archive.Damaged e) {
                warnings.accept(e.getMessage() + ".");
            }
        }
        return Optional.empty();
    }

    /** The latest whose time begins with this text. If that one is damaged, no earlier one is taken in its place. */
    static Archive.Dated find(Archive archive, String time) throws IOException {
        for (Archive.Dated date : datesIn(archive).reversed()) {
            if (timeOf(archive, date).startsWith(time)) {
                return date;
            }
        }
        throw new ClusterException(
                "%s holds no backup of %s; weft backups list shows its dates".formatted(archive.address(), time));
    }

    /** At least one. */
    static List<Archive.Dated> datesIn(Archive archive) throws IOException {
        List<Archive.Dated> dates = archive.dates();
        if (dates.isEmpty()) {
            throw new ClusterException(archive.address() + " holds no finished backup"
                    + (archive.address().isS3() ? "" : ", as the gateway sees it; all nodes must share that folder"));
        }
        return dates;
    }

    String time() {
        return timeOf(listing);
    }

    String summary() {
        return "%s; files: %d, of %s".formatted(listing.summary(), files.size(), readable(files.bytes()));
    }

    static String readable(long bytes) {
        return DataSize.succinctBytes(bytes).toString();
    }

    private static String timeOf(Archive archive, Archive.Dated date) throws IOException {
        Optional<Instant> named = date.takenAt();
        return named.isPresent() ? named.get().toString() : timeOf(listingOf(archive, date));
    }

    private static String timeOf(BackupListing listing) {
        return listing.takenAt().truncatedTo(ChronoUnit.SECONDS).toString();
    }
}

package dev.weft.store.backup;

import dev.weft.cluster.base.ClusterException;
import dev.weft.store.FileRef;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Deletes an archive's files so that a writer that was paused and replaced harms no later backup. That one may need a file again, as after
 * an UNDROP. So a writer names the files in a notice before it looks for its mark, and takes the notice away once they are gone. Whoever
 * has deleted its mark meanwhile finds either the notice or no such files, and saves those that it needs under their spare names.
 * A request that had no answer may outlive its writer, so its files stay in a second kind of notice for as long as it can arrive.
 */
final class ArchiveDeletions {
    private static final String NOTICE = ".deleting";

    private static final String LATE_NOTICE = ".late";

    /** Amazon takes a request for so long after it was signed. */
    static final Duration LATENESS_MAX = Duration.ofMinutes(15);

    /** Holds the room for a notice, so that a target that is full can still be emptied. */
    private static final String RESERVE = "reserve";

    private static final int RESERVE_BYTES = 16 << 10;

    private final Archive archive;
    private final TargetClaim claim;
    private final Fan fan;

    /** The items that other writers may still delete, by their notices. */
    private final Map<String, Set<String>> pending = new TreeMap<>();

    /** Make it before listing the files. */
    ArchiveDeletions(Archive archive, TargetClaim claim, Fan fan) throws IOException {
        this.archive = archive;
        this.claim = claim;
        this.fan = fan;
        Map<String, Instant> written = new TreeMap<>();
        archive.target()
                .list(
                        TargetClaim.WRITERS,
                        item -> written.put(TargetClaim.WRITERS + "/" + item.name(), item.modified()));
        // Only the target's own clock is asked.
        Instant now = written.getOrDefault(claim.mark(), Instant.MIN);
        for (var item : written.entrySet()) {
            String name = item.getKey();
            if (name.endsWith(NOTICE)) {
                heed(name);
            } else if (name.endsWith(LATE_NOTICE)
                    && item.getValue().plus(LATENESS_MAX).isBefore(now)) {
                archive.target().delete(name);
            } else if (name.endsWith(LATE_NOTICE)) {
                pending.put(name, itemsOf(name));
            }
        }
    }

    private void heed(String notice) throws IOException {
        if (!claim.hasSurelyEnded(
                notice.substring(TargetClaim.WRITERS.length() + 1, notice.length() - NOTICE.length()))) {
            pending.put(notice, itemsOf(notice));
            return;
        }
        if (archive.address().isS3()) {
            noteAsLate(itemsOf(notice));
        }
        archive.target().delete(notice);
    }

    private Set<String> itemsOf(String notice) throws IOException {
        try (InputStream in = archive.target().open(notice)) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8).lines().collect(Collectors.toSet());
        } catch (NoSuchFileException _) {
            // Its files have been deleted just now.
            return Set.of();
        }
    }

    private void noteAsLate(Set<String> items) throws IOException {
        if (!items.isEmpty()) {
            String notice = claim.mark() + "." + pending.size() + LATE_NOTICE;
            archive.target().put(notice, String.join("\n", items).getBytes(StandardCharsets.UTF_8));
            pending.put(notice, items);
        }
    }

    Set<String> itemsThatMayStillGo() {
        return pending.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
    }

    boolean mayStillGo(String item) {
        return pending.values().stream().anyMatch(items -> items.contains(item));
    }

    /** Refuses files that other writers may still delete under both of their names. */
    void requireSpared(FileSet files) {
        pending.forEach((notice, items) -> {
            Optional<FileRef> doomed = files.stream()
                    .filter(file ->
                            items.contains(Archive.nameOf(file)) && mayStillGo(Archive.nameOf(file) + Archive.SPARE))
                    .findFirst();
            if (doomed.isPresent() && notice.endsWith(LATE_NOTICE)) {
                throw new ClusterException(
                        "This backup needs file %s, which an earlier request may still delete. Try again in %d minutes"
                                .formatted(doomed.get(), LATENESS_MAX.toMinutes()));
            }
            if (doomed.isPresent()) {
                throw new ClusterException(
                        "This backup needs file %s, which a gateway that does not answer was about to delete. Try again once it is back; if it has stopped for good, delete %s/%s"
                                .formatted(doomed.get(), archive.address(), notice));
            }
        });
    }

    void reserveRoom() throws IOException {
        if (!archive.target().has(RESERVE)) {
            archive.target().put(RESERVE, new byte[RESERVE_BYTES]);
        }
    }

    void delete(List<String> items) throws IOException {
        String notice = claim.mark() + NOTICE;
        archive.target().delete(RESERVE);
        archive.target().put(notice, String.join("\n", items).getBytes(StandardCharsets.UTF_8));
        try {
            claim.check();
        } catch (ClusterException e) {
            archive.target().delete(notice);
            throw e;
        }
        Set<String> unsettled = ConcurrentHashMap.newKeySet();
        fan.forEach(items, item -> {
            try {
                if (!archive.target().delete(item)) {
                    unsettled.add(item);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        noteAsLate(unsettled);
        archive.target().delete(notice);
    }
}

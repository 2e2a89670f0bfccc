package dev.weft.store.backup;

import dev.weft.cluster.base.ClusterException;
import dev.weft.store.FileRef;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Deletes an archive's files so that a writer that was paused and replaced harms no later backup. That one may need a file again, as after
 * an UNDROP. So a writer names the files in a notice before it looks for its mark, and takes the notice away once they are gone. Whoever
 * has deleted its mark meanwhile finds either the notice or no such files, and saves those that it needs under their spare names.
 */
final class ArchiveDeletions {
    private static final String NOTICE = ".deleting";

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
        List<String> names = new ArrayList<>();
        archive.target().list(TargetClaim.WRITERS, item -> names.add(item.name()));
        for (String name : names) {
            if (name.endsWith(NOTICE)) {
                heed(TargetClaim.WRITERS + "/" + name, name.replace(NOTICE, ""));
            }
        }
    }

    private void heed(String notice, String writer) throws IOException {
        if (claim.hasSurelyEnded(writer)) {
            archive.target().delete(notice);
            return;
        }
        try (InputStream in = archive.target().open(notice)) {
            pending.put(
                    notice,
                    new String(in.readAllBytes(), StandardCharsets.UTF_8)
                            .lines()
                            .collect(Collectors.toSet()));
        } catch (NoSuchFileException _) {
            // Its files have been deleted just now.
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
        fan.forEach(items, item -> {
            try {
                archive.target().delete(item);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        archive.target().delete(notice);
    }
}

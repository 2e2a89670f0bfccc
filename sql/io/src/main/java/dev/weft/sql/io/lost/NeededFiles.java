package dev.weft.sql.io.lost;

import dev.weft.cluster.catalog.Entry;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import dev.weft.store.backup.Fan;
import dev.weft.store.backup.FileSet;
import dev.weft.training.version.VersionManifest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Follows manifests from some roots to all the files that those need. */
public final class NeededFiles {
    private NeededFiles() {}

    /** @param manifests gives nothing for one that is not to be looked into */
    public static FileSet under(List<FileRef> roots, Function<FileRef, Optional<Manifest>> manifests, Fan fan) {
        var files = new FileSet();
        Set<FileRef> gaps = ConcurrentHashMap.newKeySet();
        fan.walk(
                roots,
                file -> manifests
                        .apply(file)
                        .map(manifest -> wholeChildren(manifest, gaps))
                        .orElse(List.of()),
                files);
        // The manifests that fill gaps in models' histories come last, since one that is still a version's is needed
        // whole.
        fan.walk(gaps, file -> manifests.apply(file).map(NeededFiles::historyOf).orElse(List.of()), files);
        return files;
    }

    /** As far as the store can tell just now. */
    static FileSet of(Collection<Entry> records, Store store, Fan fan) {
        return of(records.stream().flatMap(record -> record.roots().stream()), store, fan);
    }

    static FileSet of(Stream<String> roots, Store store, Fan fan) {
        return under(
                roots.map(FileRef::parse).toList(),
                file -> {
                    try {
                        return Optional.of(store.readManifest(file));
                    } catch (UnreadableFileException _) {
                        return Optional.empty();
                    }
                },
                fan);
    }

    public static List<FileRef> historyOf(Manifest version) {
        return List.copyOf(VersionManifest.parse(version).history().files());
    }

    /** @param gaps takes the children of which only the losses are needed */
    private static List<FileRef> wholeChildren(Manifest manifest, Set<FileRef> gaps) {
        List<FileRef> whole = new ArrayList<>();
        for (int child = 0; child < manifest.children().size(); child++) {
            (manifest.excerpts().containsKey(child) ? gaps : whole)
                    .add(manifest.children().get(child));
        }
        return whole;
    }
}

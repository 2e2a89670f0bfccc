package dev.weft.sql.io.backup;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.store.FileRef;
import dev.weft.store.LostFileException;
import dev.weft.store.Store;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.version.LossHistory.Segment;
import dev.weft.training.version.Version;
import dev.weft.training.version.VersionManifest;
import dev.weft.training.version.Versions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A stretch of a model's history whose file is lost, and that a backup can do without. Every later version goes on naming
 * the file, in case its disks come back, so it would otherwise fail every backup.
 */
public record LostLosses(FileRef file, String model, long firstIteration, long lastIteration) {
    static List<LostLosses> all(Snapshot snapshot, Store store) {
        Map<FileRef, LostLosses> stretches = new HashMap<>();
        for (Model model : Models.all(snapshot)) {
            for (Version version : Versions.all(snapshot, model)) {
                for (Segment segment : segmentsOf(version.manifest(), store)) {
                    stretches.putIfAbsent(
                            segment.file(),
                            new LostLosses(
                                    segment.file(), model.name(), segment.firstIteration(), segment.lastIteration()));
                }
            }
        }
        return store.locate(stretches.keySet()).entrySet().stream()
                .filter(located -> located.getValue().isEmpty() && isLost(located.getKey(), store))
                .map(located -> stretches.get(located.getKey()))
                .toList();
    }

    /** The segments of a manifest's history, and of those manifests that fill its gaps. */
    private static List<Segment> segmentsOf(FileRef manifest, Store store) {
        try {
            return VersionManifest.read(store, manifest).history().segments().stream()
                    .filter(segment -> !segment.lost())
                    .flatMap(segment -> segment.file().manifest()
                            ? Stream.concat(Stream.of(segment), segmentsOf(segment.file(), store).stream())
                            : Stream.of(segment))
                    .toList();
        } catch (ClusterException _) {
            // If the backup needs this version, fetching its manifest says what is wrong.
            return List.of();
        }
    }

    private static boolean isLost(FileRef file, Store store) {
        try {
            store.readAll(file);
            return false;
        } catch (ClusterException e) {
            return e instanceof LostFileException;
        }
    }
}

package dev.weft.sql.lake.iceberg;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.weft.sql.lake.folder.LakeFolder;
import io.trino.plugin.iceberg.IcebergUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionStatisticsFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.StatisticsFile;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;

/**
 * What has become of a table's files once snapshots have expired.
 *
 * @param before the version from which the snapshots were chosen
 * @param after a version that was read after the commit
 */
record Expiry(TableMetadata before, TableMetadata after, FileIO io) {
    /** The files that the expired snapshots name and that nothing reaches any more. It fails unless it has read all that is left. */
    Set<String> freedFiles() {
        List<Snapshot> expired = before.snapshots().stream()
                .filter(snapshot -> after.snapshot(snapshot.snapshotId()) == null)
                .toList();
        if (expired.isEmpty()) {
            return Set.of();
        }
        Map<String, ManifestFile> kept = manifestsOf(after, after.snapshots());
        Map<String, ManifestFile> released = manifestsOf(before, expired);
        released.keySet().removeAll(kept.keySet());
        // Programs spell one path in several ways, so a file stays if any of its name is reached.
        SetMultimap<String, String> byName = HashMultimap.create();
        filesOf(before, expired, released).forEach(file -> byName.put(IcebergUtil.fileName(file), file));
        filesOf(after, after.snapshots(), kept).forEach(file -> byName.removeAll(IcebergUtil.fileName(file)));
        return Set.copyOf(byName.values());
    }

    /**
     * The tags and branches that another client has made for an expired snapshot while the commit was on its way, each with a version
     * that has it. A REST catalog has no condition against that, and removes them with their snapshots.
     */
    Map<String, String> lostReferences() {
        Map<String, String> lost = new TreeMap<>();
        after.previousFiles().reversed().stream()
                .takeWhile(entry -> !before.previousFiles().contains(entry))
                .map(TableMetadata.MetadataLogEntry::file)
                .takeWhile(version -> !version.equals(before.metadataFileLocation()))
                .forEach(version -> TableMetadataParser.read(io, version).refs().forEach((name, reference) -> {
                    if (before.ref(name) == null && after.snapshot(reference.snapshotId()) == null) {
                        lost.putIfAbsent(name, version);
                    }
                }));
        return lost;
    }

    private Map<String, ManifestFile> manifestsOf(TableMetadata version, List<Snapshot> snapshots) {
        Table table = new BaseTable(new StaticTableOperations(version, io), version.location());
        Map<String, ManifestFile> byPath = new HashMap<>();
        readEach(
                        snapshots,
                        snapshot -> snapshot.manifestListLocation() == null
                                ? snapshot.allManifests(io)
                                : IcebergUtil.loadAllManifestsFromManifestList(table, snapshot.manifestListLocation()))
                .forEach(manifest -> byPath.putIfAbsent(manifest.path(), manifest));
        return byPath;
    }

    private Stream<String> filesOf(
            TableMetadata version, List<Snapshot> snapshots, Map<String, ManifestFile> manifests) {
        return Stream.of(
                        snapshots.stream().map(Snapshot::manifestListLocation).filter(Objects::nonNull),
                        version.statisticsFiles().stream().map(StatisticsFile::path),
                        version.partitionStatisticsFiles().stream().map(PartitionStatisticsFile::path),
                        manifests.keySet().stream(),
                        readEach(manifests.values(), manifest -> filesIn(manifest, version)))
                .flatMap(files -> files);
    }

    private List<String> filesIn(ManifestFile manifest, TableMetadata version) {
        List<String> files = new ArrayList<>();
        try (var entries = IcebergUtil.readerForManifest(manifest, io, version.specsById())) {
            entries.select(List.of("file_path")).forEach(file -> files.add(file.location()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return files;
    }

    private static <T, R> Stream<R> readEach(Collection<T> files, Function<T, List<R>> reading) {
        return files.stream()
                .gather(Gatherers.mapConcurrent(LakeFolder.READS_AT_ONCE, reading))
                .flatMap(List::stream);
    }
}

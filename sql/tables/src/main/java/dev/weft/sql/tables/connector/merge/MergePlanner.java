package dev.weft.sql.tables.connector.merge;

import com.google.common.collect.Comparators;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.manifest.FileOrigin;
import dev.weft.sql.tables.catalog.manifest.LiveRows;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.sql.tables.connector.merge.MergePolicy.Urge;
import dev.weft.store.FileRef;
import io.airlift.slice.XxHash64;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the steps that a table is due. A table with more small files than fit in memory is planned in slices, each of whole chains. */
final class MergePlanner {
    /** A table at rest is left alone unless merging spares this many files. */
    private static final int WORTHWHILE_FILES = 8;

    /** A partition is at rest if so many versions of its table have brought it nothing. */
    private static final int RESTING_VERSIONS = 1000;

    /** Rows that are wider than this on average are merged only when asked, since merging them takes much of a node's memory and spares few reads. */
    private static final long ROW_BYTES_MAX = 1 << 20;

    /** Scattered corrections wait for their deal as the loose rows of so many buckets would. */
    private static final int PARTITIONS_ASSUMED = 512;

    private final ManifestTree manifests;
    private final int filesMax;

    /** @param filesMax how many files to hold at once */
    MergePlanner(ManifestTree manifests, int filesMax) {
        this.manifests = manifests;
        this.filesMax = filesMax;
    }

    /** One of so many equal shares of a table's chains. */
    record Slice(int index, int count) {
        boolean has(UnfinishedFile file) {
            return Math.floorMod(
                            XxHash64.hash(
                                    file.chain().partition() + file.chain().bucket()),
                            count)
                    == index;
        }
    }

    /** @param more how many small files may be added before the slices are planned */
    List<Slice> slices(TableVersion table, int more) {
        int count = (int) Math.ceilDiv(2 * (manifests.unfinished(table.roots()) + more), filesMax);
        return IntStream.range(0, count)
                .mapToObj(index -> new Slice(index, count))
                .toList();
    }

    List<MergeStep> steps(TableVersion table, Urge urge, Predicate<UnfinishedFile> among) {
        TableDefinition definition = table.definition();
        List<UnfinishedFile> files = manifests.files(table.roots()).stream(entry -> entry.unfinished() > 0)
                .map(entry -> UnfinishedFile.of(entry, definition))
                .filter(among.and(file -> urge == Urge.ASKED || file.rowBytes() <= ROW_BYTES_MAX))
                .collect(Comparators.least(
                        filesMax, Comparator.comparing(UnfinishedFile::origin, FileOrigin.OLDEST_FIRST)));
        Map<UnfinishedFile.Chain, List<UnfinishedFile>> chains = new LinkedHashMap<>();
        Map<Long, UnfinishedFile> newestOfPartition = new HashMap<>();
        for (UnfinishedFile file : files) {
            chains.computeIfAbsent(file.chain(), _ -> new ArrayList<>()).add(file);
            newestOfPartition.put(file.chain().partition(), file);
        }
        // A merged file has the version of its oldest rows, so it does not tell whether its partition still grows.
        // Another's later start does.
        long newest = files.isEmpty() ? 0 : files.getLast().origin().version();
        newestOfPartition.values().removeIf(file -> file.origin().version() + RESTING_VERSIONS < newest);
        List<MergeStep> steps = new ArrayList<>();
        chains.forEach((chain, members) -> {
            boolean left = urge == Urge.GROWING && !newestOfPartition.containsKey(chain.partition());
            int ways = chain.kind() == FileOrigin.Kind.SCATTERED ? PARTITIONS_ASSUMED : definition.bucketCount();
            steps.addAll(new MergePolicy(ways, left ? Urge.AT_REST : urge).steps(members));
        });
        if (urge == Urge.AT_REST && steps.stream().anyMatch(MergeStep::deals)) {
            // A join may be a file's last write, so it waits for what the deal adds to its chain.
            return steps.stream().filter(MergeStep::deals).toList();
        }
        return urge == Urge.ASKED || isWorthwhile(steps) ? steps : List.of();
    }

    /** The files of a table that have deleted rows, and pass a test. */
    Set<FileRef> worn(TableVersion table, Predicate<LiveRows.Worn> test) {
        return manifests.liveRows(table.roots()).files().stream()
                .filter(test)
                .map(LiveRows.Worn::file)
                .collect(Collectors.toSet());
    }

    /** The files with deleted rows that merges have made since an earlier state of the table, from rows that it had. */
    Set<FileRef> wornSince(TableVersion earlier, TableVersion table) {
        Set<FileRef> worn = new HashSet<>(worn(table, _ -> true));
        manifests.files(earlier.roots()).stream(_ -> true).forEach(old -> worn.remove(old.ref()));
        return manifests.files(table.roots()).stream(entry -> entry.ref().manifest() || worn.contains(entry.ref()))
                .filter(file -> file.origin().version() <= earlier.number())
                .map(ManifestEntry::ref)
                .collect(Collectors.toSet());
    }

    /** A step for each of these files that the table still has, which leaves out its deleted rows. */
    List<MergeStep> folds(TableVersion table, Set<FileRef> files) {
        return manifests.files(table.roots()).stream(entry -> entry.ref().manifest() || files.contains(entry.ref()))
                .limit(Math.min(files.size(), filesMax))
                .map(entry -> new MergeStep(List.of(UnfinishedFile.of(entry, table.definition())), false))
                .toList();
    }

    private static boolean isWorthwhile(List<MergeStep> steps) {
        return steps.stream().anyMatch(step -> step.deals() || step.bytes() >= ManifestEntry.FINISHED_BYTES)
                || steps.stream().mapToInt(step -> step.inputs().size() - 1).sum() >= WORTHWHILE_FILES;
    }
}

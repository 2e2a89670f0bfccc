package dev.weft.store.maintenance;

import dev.weft.cluster.base.ClusterException;
import dev.weft.store.FileRef;
import dev.weft.store.LostFileException;
import io.airlift.log.Logger;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The files that can be reached from a changing set of roots. Manifests never change and cannot form cycles, so
 * counting references is exact, and an update costs only as much as has changed.
 */
final class Reachability {
    private static final Logger log = Logger.get(Reachability.class);
    private static final int FAILED_READS_MAX = 4;
    private static final long NOT_YET_KNOWN = Long.MAX_VALUE;

    /** What the last update did to one group's files. */
    record Change(Set<FileRef> added, Set<FileRef> removed) {}

    private static final class GroupFiles {
        final Map<FileRef, Integer> references = new ConcurrentHashMap<>();
        long bytes;
    }

    private final Map<Integer, GroupFiles> filesByGroup = new ConcurrentHashMap<>();
    private final Map<FileRef, List<FileRef>> children = new HashMap<>();

    /** Live manifests that could not be read yet, each with a bound on the leases of what it lists. */
    private final Map<FileRef, Long> unread = new LinkedHashMap<>();

    /** Those of the unread manifests that were lost when they were last tried. */
    private final Set<FileRef> lost = new HashSet<>();

    private final Map<Integer, Change> changes = new HashMap<>();
    private Set<FileRef> roots = Set.of();

    /**
     * @param revision of a snapshot taken since the last update
     * @param namedAt for some roots, the revision of an entry that names them, by which all files under them were written
     * @param reader gives a manifest's children, or throws a {@link ClusterException}
     */
    void update(
            Set<FileRef> newRoots, long revision, Map<FileRef, Long> namedAt, Function<FileRef, List<FileRef>> reader) {
        changes.clear();
        // A manifest that we knew of before the snapshot was taken can only list files of leases that had begun by
        // then.
        unread.replaceAll((_, bound) -> Math.min(bound, revision));
        Deque<FileRef> toRead = new ArrayDeque<>(unread.keySet());
        newRoots.stream()
                .filter(root -> !roots.contains(root))
                .forEach(root -> retain(root, namedAt.getOrDefault(root, NOT_YET_KNOWN), toRead));
        expand(toRead, reader);
        roots.stream().filter(root -> !newRoots.contains(root)).forEach(this::release);
        roots = newRoots;
    }

    /** Files of leases up to this number may be alive without our knowing. Zero if we have read every manifest. */
    long uncertainUpTo() {
        return unread.values().stream().mapToLong(Long::longValue).max().orElse(0);
    }

    /** A live manifest that could not be read, and that is not known to be lost. */
    Optional<FileRef> anyManifestOutOfReach() {
        return unread.keySet().stream()
                .filter(manifest -> !lost.contains(manifest))
                .findFirst();
    }

    /** Any thread may call this, even during an update. */
    boolean contains(FileRef file) {
        return files(file.group()).contains(file);
    }

    /** The groups that have live files. */
    Set<Integer> groups() {
        return Collections.unmodifiableSet(filesByGroup.keySet());
    }

    Set<FileRef> files(int group) {
        GroupFiles groupFiles = filesByGroup.get(group);
        return groupFiles == null ? Set.of() : Collections.unmodifiableSet(groupFiles.references.keySet());
    }

    long bytes(int group) {
        GroupFiles groupFiles = filesByGroup.get(group);
        return groupFiles == null ? 0 : groupFiles.bytes;
    }

    Change lastChange(int group) {
        return changes.getOrDefault(group, new Change(Set.of(), Set.of()));
    }

    private void expand(Deque<FileRef> toRead, Function<FileRef, List<FileRef>> reader) {
        int failures = 0;
        while (!toRead.isEmpty() && failures < FAILED_READS_MAX) {
            FileRef manifest = toRead.poll();
            long bound = unread.remove(manifest);
            lost.remove(manifest);
            try {
                children.put(manifest, reader.apply(manifest));
                children.get(manifest).forEach(child -> retain(child, bound, toRead));
            } catch (ClusterException e) {
                log.debug("Cannot read a manifest: %s", e.getMessage());
                // The manifest goes to the back of the queue, so that lost manifests cannot starve the others.
                unread.put(manifest, bound);
                if (e instanceof LostFileException) {
                    lost.add(manifest);
                }
                failures++;
            }
        }
    }

    private void retain(FileRef file, long bound, Deque<FileRef> toRead) {
        GroupFiles groupFiles = filesByGroup.computeIfAbsent(file.group(), _ -> new GroupFiles());
        if (groupFiles.references.merge(file, 1, Integer::sum) == 1) {
            groupFiles.bytes += file.size();
            changeOf(file).added().add(file);
            if (file.manifest()) {
                unread.put(file, bound);
                toRead.addFirst(file);
            }
        }
    }

    private void release(FileRef root) {
        Deque<FileRef> released = new ArrayDeque<>(List.of(root));
        while (!released.isEmpty()) {
            FileRef file = released.pop();
            GroupFiles groupFiles = filesByGroup.get(file.group());
            if (groupFiles.references.compute(file, (_, count) -> count == 1 ? null : count - 1) != null) {
                continue;
            }
            groupFiles.bytes -= file.size();
            if (groupFiles.references.isEmpty()) {
                filesByGroup.remove(file.group());
            }
            if (!changeOf(file).added().remove(file)) {
                changeOf(file).removed().add(file);
            }
            unread.remove(file);
            lost.remove(file);
            released.addAll(Optional.ofNullable(children.remove(file)).orElse(List.of()));
        }
    }

    private Change changeOf(FileRef file) {
        return changes.computeIfAbsent(file.group(), _ -> new Change(new HashSet<>(), new HashSet<>()));
    }
}

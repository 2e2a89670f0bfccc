package dev.weft.store.maintenance;

import dev.weft.store.FileRef;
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
import java.util.function.Function;

/**
 * The files that can be reached from a changing set of roots. Manifests never change and cannot form cycles, so
 * counting references is exact, and an update costs only as much as has changed.
 */
final class Reachability {
    private static final int FAILED_READS_MAX = 4;
    private static final long NOT_YET_KNOWN = Long.MAX_VALUE;

    /** What the last update did to one group's files. */
    record Change(Set<FileRef> added, Set<FileRef> removed) {}

    private static final class GroupFiles {
        final Map<FileRef, Integer> references = new HashMap<>();
        long bytes;
    }

    private final Map<Integer, GroupFiles> filesByGroup = new HashMap<>();
    private final Map<FileRef, List<FileRef>> children = new HashMap<>();

    /** Live manifests that could not be read yet, each with a bound on the leases of what it lists. */
    private final Map<FileRef, Long> unread = new LinkedHashMap<>();

    private final Map<Integer, Change> changes = new HashMap<>();
    private Set<FileRef> roots = Set.of();

    /**
     * @param revision of a snapshot taken since the last update
     * @param reader gives a manifest's children, or nothing if it cannot be read now
     */
    void update(Set<FileRef> newRoots, long revision, Function<FileRef, Optional<List<FileRef>>> reader) {
        changes.clear();
        // A manifest that we knew of before the snapshot was taken can only list files of leases that had begun by
        // then.
        unread.replaceAll((_, bound) -> Math.min(bound, revision));
        Deque<FileRef> toRead = new ArrayDeque<>();
        newRoots.stream().filter(root -> !roots.contains(root)).forEach(root -> retain(root, toRead));
        List<FileRef> retried = unread.keySet().stream()
                .filter(file -> unread.get(file) != NOT_YET_KNOWN)
                .toList();
        toRead.addAll(retried);
        expand(toRead, reader);
        roots.stream().filter(root -> !newRoots.contains(root)).forEach(this::release);
        roots = newRoots;
    }

    /** Files of leases up to this number may be alive without our knowing. Zero if we have read every manifest. */
    long uncertainUpTo() {
        return unread.values().stream().mapToLong(Long::longValue).max().orElse(0);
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

    private void expand(Deque<FileRef> toRead, Function<FileRef, Optional<List<FileRef>>> reader) {
        int failures = 0;
        while (!toRead.isEmpty() && failures < FAILED_READS_MAX) {
            FileRef manifest = toRead.poll();
            Optional<List<FileRef>> listed = reader.apply(manifest);
            long bound = unread.remove(manifest);
            if (listed.isPresent()) {
                children.put(manifest, listed.get());
                listed.get().forEach(child -> retain(child, toRead));
            } else {
                // The manifest goes to the back of the queue, so that lost manifests cannot starve the others.
                unread.put(manifest, bound);
                failures++;
            }
        }
    }

    private void retain(FileRef file, Deque<FileRef> toRead) {
        GroupFiles groupFiles = filesByGroup.computeIfAbsent(file.group(), _ -> new GroupFiles());
        if (groupFiles.references.merge(file, 1, Integer::sum) == 1) {
            groupFiles.bytes += file.size();
            changeOf(file).added().add(file);
            if (file.manifest()) {
                unread.put(file, NOT_YET_KNOWN);
                toRead.add(file);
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
            released.addAll(Optional.ofNullable(children.remove(file)).orElse(List.of()));
        }
    }

    private Change changeOf(FileRef file) {
        return changes.computeIfAbsent(file.group(), _ -> new Change(new HashSet<>(), new HashSet<>()));
    }
}

package dev.weft.store.maintenance;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.weft.cluster.base.ClusterException;
import dev.weft.store.FileRef;
import dev.weft.store.LostFileException;
import dev.weft.store.Manifest;
import dev.weft.store.ManifestExcerpt;
import dev.weft.store.maintenance.CollectionHorizon.UnreadExcerpt;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;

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

    /** A reference to a file, and to everything under it unless there is an excerpt. */
    private record Link(FileRef file, Optional<ManifestExcerpt> excerpt) {
        Link(FileRef file) {
            this(file, Optional.empty());
        }

        Stream<Link> children(Manifest manifest) {
            return IntStream.range(0, manifest.children().size())
                    .mapToObj(child -> new Link(
                            manifest.children().get(child),
                            Optional.ofNullable(manifest.excerpts().get(child)).or(() -> excerpt)))
                    .filter(child -> excerpt.isEmpty() || excerpt.get().includes(child.file()));
        }
    }

    private static final class GroupFiles {
        final Map<FileRef, Integer> references = new ConcurrentHashMap<>();
        long bytes;
        long tableBytes;

        void count(FileRef file, int change) {
            bytes += change * file.size();
            tableBytes += file.id().isKept() ? change * file.size() : 0;
        }
    }

    private final Map<Integer, GroupFiles> filesByGroup = new ConcurrentHashMap<>();

    /** How many references there are to each live manifest, whole and to each of its excerpts. */
    private final Multiset<Link> manifests = HashMultiset.create();

    /** What those manifests list that have been read. Their payloads are left out. */
    private final Map<Link, Manifest> contents = new HashMap<>();

    /** Live manifests that could not be read yet, each with a bound on the leases of what it lists. */
    private final Map<Link, Long> unread = new LinkedHashMap<>();

    /** Those of the unread manifests that were lost when they were last tried. */
    private final Set<Link> lost = new HashSet<>();

    private final Map<Integer, Change> changes = new HashMap<>();
    private Set<FileRef> roots = Set.of();

    /**
     * @param revision of a snapshot taken since the last update
     * @param namedAt for some roots, the revision of an entry that names them, by which all files under them were written
     * @param reader reads a manifest, or throws a {@link ClusterException}
     */
    void update(Set<FileRef> newRoots, long revision, Map<FileRef, Long> namedAt, Function<FileRef, Manifest> reader) {
        changes.clear();
        // A manifest that we knew of before the snapshot was taken can only list files of leases that had begun by
        // then.
        unread.replaceAll((_, bound) -> Math.min(bound, revision));
        Deque<Link> toRead = new ArrayDeque<>(unread.keySet());
        newRoots.stream()
                .filter(root -> !roots.contains(root))
                .forEach(root -> retain(new Link(root), namedAt.getOrDefault(root, NOT_YET_KNOWN), toRead));
        expand(toRead, reader);
        roots.stream().filter(root -> !newRoots.contains(root)).forEach(this::release);
        roots = newRoots;
    }

    /** Any file of a lease up to this number may be alive without our knowing. Zero if we have read every whole manifest. */
    long uncertainUpTo() {
        return unread.entrySet().stream()
                .filter(manifest -> manifest.getKey().excerpt().isEmpty())
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElse(0);
    }

    /** The further files that may be alive without our knowing. */
    Set<UnreadExcerpt> unreadExcerpts() {
        return unread.entrySet().stream()
                .flatMap(manifest -> manifest.getKey().excerpt().stream()
                        .map(excerpt -> new UnreadExcerpt(excerpt, manifest.getValue())))
                .collect(toSet());
    }

    boolean hasReadEverything() {
        return unread.isEmpty();
    }

    /** A live manifest that could not be read, and that is not known to be lost. */
    Optional<FileRef> anyManifestOutOfReach() {
        return unread.keySet().stream()
                .filter(manifest -> !lost.contains(manifest))
                .map(Link::file)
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

    long tableBytes(int group) {
        GroupFiles groupFiles = filesByGroup.get(group);
        return groupFiles == null ? 0 : groupFiles.tableBytes;
    }

    Change lastChange(int group) {
        return changes.getOrDefault(group, new Change(Set.of(), Set.of()));
    }

    private void expand(Deque<Link> toRead, Function<FileRef, Manifest> reader) {
        int failures = 0;
        while (!toRead.isEmpty() && failures < FAILED_READS_MAX) {
            Link manifest = toRead.poll();
            long bound = unread.remove(manifest);
            lost.remove(manifest);
            try {
                Manifest read = reader.apply(manifest.file());
                contents.put(manifest, new Manifest(read.children(), new byte[0], read.excerpts()));
                manifest.children(read).forEach(child -> retain(child, bound, toRead));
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

    private void retain(Link link, long bound, Deque<Link> toRead) {
        FileRef file = link.file();
        GroupFiles groupFiles = filesByGroup.computeIfAbsent(file.group(), _ -> new GroupFiles());
        if (groupFiles.references.merge(file, 1, Integer::sum) == 1) {
            groupFiles.count(file, 1);
            changeOf(file).added().add(file);
        }
        if (file.manifest() && manifests.add(link, 1) == 0) {
            unread.put(link, bound);
            toRead.addFirst(link);
        }
    }

    private void release(FileRef root) {
        Deque<Link> released = new ArrayDeque<>(List.of(new Link(root)));
        while (!released.isEmpty()) {
            Link link = released.pop();
            dropReference(link.file());
            if (link.file().manifest() && manifests.remove(link, 1) == 1) {
                unread.remove(link);
                lost.remove(link);
                Stream.ofNullable(contents.remove(link)).flatMap(link::children).forEach(released::add);
            }
        }
    }

    private void dropReference(FileRef file) {
        GroupFiles groupFiles = filesByGroup.get(file.group());
        if (groupFiles.references.compute(file, (_, count) -> count == 1 ? null : count - 1) != null) {
            return;
        }
        groupFiles.count(file, -1);
        if (groupFiles.references.isEmpty()) {
            filesByGroup.remove(file.group());
        }
        if (!changeOf(file).added().remove(file)) {
            changeOf(file).removed().add(file);
        }
    }

    private Change changeOf(FileRef file) {
        return changes.computeIfAbsent(file.group(), _ -> new Change(new HashSet<>(), new HashSet<>()));
    }
}

package dev.weft.bench.night;

import dev.weft.cluster.base.Json;
import dev.weft.harness.Command;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.node.ManifestCache;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The data files and manifests of which tables' versions consist, as the pages of history on the nodes' disks name them. No
 * version expires within a night. A file that belongs to no version, or is on no disk, is not counted, and neither are the pages themselves.
 */
final class VersionFiles {
    static final int BLOCK_BYTES = 4096;

    private final Map<FileRef, List<FileRef>> children = new HashMap<>();
    private final Set<FileRef> roots = new HashSet<>();

    private final Set<FileRef> onDisks = new HashSet<>();

    /** Begins a new look at all nodes. */
    void forgetDisks() {
        onDisks.clear();
    }

    /** Adds a file of a version that may be too new for any page. */
    void add(FileRef file) {
        roots.add(file);
    }

    /** Notes the files on a node's disk, and reads the manifests that are new. */
    void lookAt(Path node) {
        Command.run("find", node.resolve("store").toString(), "-regex", ".*/[fm]\\(-[0-9a-z]+\\)+")
                .out()
                .lines()
                .map(Path::of)
                .forEach(copy -> {
                    FileRef file = FileRef.parse(copy.toFile().getName());
                    onDisks.add(file);
                    if (file.manifest() && !children.containsKey(file)) {
                        read(file, copy).ifPresent(manifest -> note(file, manifest));
                    }
                });
    }

    /** Of one copy of each file, in whole blocks. */
    long kilobytes() {
        Set<FileRef> found = new HashSet<>();
        Deque<FileRef> pending = new ArrayDeque<>(roots);
        while (!pending.isEmpty()) {
            FileRef file = pending.pop();
            if (found.add(file)) {
                pending.addAll(children.getOrDefault(file, List.of()));
            }
        }
        long blocks = found.stream()
                .filter(onDisks::contains)
                .mapToLong(file -> Math.ceilDiv(file.size(), BLOCK_BYTES))
                .sum();
        return blocks * BLOCK_BYTES / 1000;
    }

    private void note(FileRef file, Manifest manifest) {
        children.put(file, manifest.children());
        if (isPage(manifest)) {
            roots.addAll(manifest.children());
        }
    }

    /** The record of a merge is a list, and a layer of deleted rows has lines too. */
    private static boolean isPage(Manifest manifest) {
        return Json.isPacked(manifest.payload())
                && Json.unpack(manifest.payload(), Object.class) instanceof Map<?, ?> content
                && content.containsKey("definitions")
                && content.containsKey("lines");
    }

    /** A copy that is not whole yet, or has just gone, is left to another holder or to the next look. */
    private static Optional<Manifest> read(FileRef file, Path copy) {
        try {
            return Optional.of(Files.readAllBytes(copy))
                    .filter(bytes -> bytes.length >= file.size())
                    .map(bytes -> ManifestCache.decode(file, ByteBuffer.wrap(bytes, 0, (int) file.size())));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}

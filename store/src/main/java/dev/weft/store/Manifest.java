package dev.weft.store;

import java.util.List;

/**
 * A file that lists other files, and keeps them alive for as long as it is alive itself. Children may be manifests in
 * turn, and may be shared between manifests, so a large tree can change by rewriting one path.
 *
 * @param payload means nothing to the store; manifests are cached and shared, so do not change it. A restore gives the
 *     children new references, so name them here only by position, or in JSON, which may be packed
 */
public record Manifest(List<FileRef> children, byte[] payload) {
    public Manifest {
        children = List.copyOf(children);
    }
}

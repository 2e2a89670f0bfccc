package dev.weft.store;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;

/**
 * A file that lists other files, and keeps them alive for as long as it is alive itself. Children may be manifests in
 * turn, and may be shared between manifests, so a large tree can change by rewriting one path.
 *
 * @param payload means nothing to the store; manifests are cached and shared, so do not change it. A restore gives the
 *     children new references, so name them here only by position, or in JSON, which may be packed
 * @param excerpts by their positions, the children that are manifests of whose files only some are to be kept alive
 */
public record Manifest(
        List<FileRef> children,
        byte[] payload,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, ManifestExcerpt> excerpts) {
    public Manifest {
        children = List.copyOf(children);
        excerpts = excerpts == null ? Map.of() : Map.copyOf(excerpts);
    }

    public Manifest(List<FileRef> children, byte[] payload) {
        this(children, payload, Map.of());
    }
}

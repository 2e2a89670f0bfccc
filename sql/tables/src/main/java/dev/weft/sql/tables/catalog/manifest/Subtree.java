package dev.weft.sql.tables.catalog.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weft.store.FileRef;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A data file, or a manifest with all that lies below it. A root that lists deleted rows has no files, and fewer than no rows.
 *
 * @param named present for such a root, unless it is from before format 6
 */
@JsonInclude(JsonInclude.Include.NON_ABSENT)
public record Subtree(FileRef ref, long files, long rows, long bytes, Optional<NamedFiles> named) {
    public Subtree(FileRef ref, long files, long rows, long bytes) {
        this(ref, files, rows, bytes, Optional.empty());
    }

    public boolean isDeletions() {
        return rows < 0;
    }

    /** Passes at least the files of which this root lists deleted rows, without reading it. */
    public Predicate<FileRef> mayName() {
        return named.map(known -> known.of(ref)).orElse(_ -> true);
    }
}

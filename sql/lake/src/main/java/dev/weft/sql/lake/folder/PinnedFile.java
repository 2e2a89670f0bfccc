package dev.weft.sql.lake.folder;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.trino.filesystem.FileEntry;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A file as a job found it. A folder's files go by their paths from there. */
public record PinnedFile(
        String path,
        long length,
        long modifiedMillis,
        @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<String> tag) {
    public static PinnedFile of(String path, FileEntry entry) {
        return new PinnedFile(path, entry.length(), entry.lastModified().toEpochMilli(), EntityTags.of(entry));
    }

    public boolean isStill(@Nullable FileEntry entry) {
        return entry != null
                && entry.length() == length
                && entry.lastModified().toEpochMilli() == modifiedMillis
                && (tag.isEmpty()
                        || EntityTags.of(entry)
                                .filter(now -> ChangeTags.match(tag.get(), now))
                                .isPresent());
    }
}

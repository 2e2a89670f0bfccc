package dev.weft.sql.lake.folder;

import dev.weft.sql.io.load.parquet.ForeignParquet;
import dev.weft.sql.io.load.parquet.Refusal;
import dev.weft.sql.io.load.parquet.TooLargeException;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.filesystem.TrinoInput;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.io.IOException;
import java.util.Map;

/** Opens a catalog's Parquet files for Weft's own checks. */
public final class Footers {

    /** Lifts a connector's fixed limit, since {@link #with} bounds a footer by the heap. */
    public static final Map<String, String> ANY_LENGTH = Map.of("parquet.max-footer-read-size", "128MB");

    private Footers() {}

    public static <T> T with(LakeFolder folder, FileEntry file, ForeignParquet.Work<T> work) {
        return EntityTags.reading(
                folder,
                file.location(),
                EntityTags.of(file),
                () -> with(folder.files(), file.location(), file.length(), work));
    }

    public static <T> T with(TrinoFileSystem files, Location file, long length, ForeignParquet.Work<T> work) {
        return StoreReads.reach(file, () -> {
            try (TrinoInput input = files.newInputFile(file, length).newInput()) {
                ForeignParquet.Bytes bytes =
                        (position, into) -> input.readFully(position, into.array(), into.position(), into.remaining());
                return ForeignParquet.besideConnector(file.fileName(), length, bytes, work);
            } catch (TooLargeException e) {
                throw new TrinoException(
                        StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT,
                        "%s cannot be read: %s. Write it with %s row groups, or give the nodes more memory"
                                .formatted(file.path(), e.getMessage(), e.isOfFooter() ? "fewer" : "smaller"));
            } catch (IOException | RuntimeException e) {
                if (Refusal.isOfContent(e)) {
                    throw new TrinoException(
                            StandardErrorCode.NOT_SUPPORTED,
                            file.path() + " cannot be read as Parquet: " + Refusal.explain(e),
                            e);
                }
                throw e;
            }
        });
    }
}

package dev.weft.sql.lake.folder;

import dev.weft.sql.io.load.parquet.ForeignParquet;
import dev.weft.sql.io.load.parquet.Refusal;
import dev.weft.sql.io.load.parquet.TooLargeException;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.filesystem.TrinoInput;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.io.IOException;

/** Opens a catalog's Parquet files for Weft's own checks. */
public final class Footers {
    /** Some work with a file whose footer has been read. */
    public interface Work<T> {
        T run(ForeignParquet file) throws IOException;
    }

    private Footers() {}

    public static <T> T with(LakeFolder folder, Location file, long length, Work<T> work) {
        return with(folder.files(), file, length, work);
    }

    public static <T> T with(TrinoFileSystem files, Location file, long length, Work<T> work) {
        return LakeFolder.reach(file, () -> {
            try (TrinoInput input = files.newInputFile(file, length).newInput()) {
                ForeignParquet.Bytes bytes =
                        (position, into) -> input.readFully(position, into.array(), into.position(), into.remaining());
                return work.run(new ForeignParquet(file.fileName(), length, bytes));
            } catch (TooLargeException e) {
                throw new TrinoException(
                        StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT,
                        "%s cannot be read: %s. Write it with smaller row groups, or give the nodes more memory"
                                .formatted(file.path(), e.getMessage()));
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

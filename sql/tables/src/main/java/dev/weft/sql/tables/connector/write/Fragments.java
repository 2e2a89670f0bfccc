package dev.weft.sql.tables.connector.write;

import static io.trino.spi.StandardErrorCode.EXCEEDED_LOCAL_MEMORY_LIMIT;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.weft.cluster.base.Json;
import dev.weft.sql.tables.catalog.manifest.DistinctCounts;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.TrinoException;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Encodes the messages, which Trino calls fragments, in which writers tell the gateway of their files. */
public final class Fragments {
    private static final int FILES_PER_FRAGMENT = 256;
    private static final int DELETIONS_PER_FRAGMENT = 4096;

    /** Decoded, they take about twice as much again. A file that loses rows is some 150 bytes. */
    private static final long BYTES_MAX = Runtime.getRuntime().maxMemory() / 12;

    private Fragments() {}

    static Collection<Slice> encode(FileChanges changes) {
        Stream<FileChanges> added = Lists.partition(changes.added(), FILES_PER_FRAGMENT).stream()
                .map(files -> new FileChanges(files, DistinctCounts.NONE, List.of()));
        Stream<FileChanges> deleted = Lists.partition(changes.deleted(), DELETIONS_PER_FRAGMENT).stream()
                .map(FileChanges::deleting);
        return Streams.concat(added, deleted, Stream.of(new FileChanges(List.of(), changes.distinct(), List.of())))
                .map(part -> Slices.wrappedBuffer(Json.toBytes(part)))
                .toList();
    }

    public static FileChanges decode(Collection<Slice> fragments) {
        return decode(fragments, BYTES_MAX);
    }

    static FileChanges decode(Collection<Slice> fragments, long bytesMax) {
        if (fragments.stream().mapToLong(Slice::length).sum() > bytesMax) {
            throw new TrinoException(
                    EXCEEDED_LOCAL_MEMORY_LIMIT,
                    "The statement changes too many files for the gateway's memory; nothing was changed. Run ALTER TABLE ... EXECUTE optimize first, or change fewer rows at a time");
        }
        return FileChanges.union(fragments.stream()
                .map(fragment -> Json.read(fragment.getBytes(), FileChanges.class))
                .toList());
    }
}

package dev.weft.sql.tables.connector.write;

import com.google.common.collect.Lists;
import dev.weft.cluster.base.Json;
import dev.weft.sql.tables.catalog.manifest.DistinctCounts;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Encodes the messages, which Trino calls fragments, in which writers tell the gateway of their files. */
public final class Fragments {
    private static final int FILES_PER_FRAGMENT = 256;

    private Fragments() {}

    static Collection<Slice> encode(FileChanges changes) {
        Stream<FileChanges> added = Lists.partition(changes.added(), FILES_PER_FRAGMENT).stream()
                .map(files -> new FileChanges(files, DistinctCounts.NONE, List.of()));
        return Stream.concat(added, Stream.of(new FileChanges(List.of(), changes.distinct(), changes.removed())))
                .map(part -> Slices.wrappedBuffer(Json.toBytes(part)))
                .toList();
    }

    public static FileChanges decode(Collection<Slice> fragments) {
        return FileChanges.union(fragments.stream()
                .map(fragment -> Json.read(fragment.getBytes(), FileChanges.class))
                .toList());
    }
}

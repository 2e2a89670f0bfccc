package dev.weft.training.version;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.weft.cluster.base.ProgressWatch;
import dev.weft.cluster.membership.Member;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import dev.weft.store.Lease;
import dev.weft.store.Store;
import dev.weft.store.StoredFile;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import java.util.function.Consumer;

/** Counts the copies of a version's files, and makes new ones. */
public final class FileCopies {
    private static final int PIECE_BYTES = 1 << 20;

    private FileCopies() {}

    /** How many machines say, when asked now, that they have each file. */
    public static Map<FileRef, Integer> count(Store store, Collection<FileRef> files) {
        return ImmutableMap.copyOf(Maps.transformValues(store.locate(files), holders ->
                (int) holders.stream().map(Member::machine).distinct().count()));
    }

    /** Writes a new file with the same bytes. */
    public static StoredFile rewrite(Store store, FileRef file, CopyPlacement placement, Lease lease) {
        try (FileWriter writer = store.create(lease, placement)) {
            readThrough(store, file, writer::write);
            return writer.finish();
        }
    }

    static void readThrough(Store store, FileRef file, Consumer<ByteBuffer> pieces) {
        ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(PIECE_BYTES, file.size()));
        for (long position = 0; position < file.size(); position += PIECE_BYTES) {
            int length = (int) Math.min(PIECE_BYTES, file.size() - position);
            store.read(file, position, buffer.clear().limit(length));
            pieces.accept(buffer.position(0).limit(length));
            ProgressWatch.signOfProgress().run();
        }
    }
}

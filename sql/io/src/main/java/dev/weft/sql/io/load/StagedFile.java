package dev.weft.sql.io.load;

import dev.weft.sql.io.load.parquet.ForeignParquet;
import dev.weft.sql.io.load.text.TextPass;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;

/**
 * Some or all of the pieces of one uploaded file, in order.
 *
 * @param name as the client knows the file, for error messages only
 * @param partition the values of the columns that the file's folders name, each of which may be null
 * @param header which of a {@link TextPass}'s headers a file of CSV has
 */
record StagedFile(String name, List<String> partition, int header, List<Piece> pieces) {
    /** @param start the number of its first line in text, and the offset of its first byte in Parquet */
    record Piece(long start, FileRef ref) {
        long end() {
            return start + ref.size();
        }
    }

    StagedFile keeping(Predicate<Piece> wanted) {
        return new StagedFile(
                name, partition, header, pieces.stream().filter(wanted).toList());
    }

    long size() {
        return pieces.getLast().end();
    }

    <T> T withParquet(Store store, ForeignParquet.Work<T> work) throws IOException {
        return ForeignParquet.with(name, size(), (position, into) -> read(store, position, into), work);
    }

    <T> T withRowGroup(Store store, ForeignParquet.Group group, ForeignParquet.Work<T> work) throws IOException {
        return ForeignParquet.withGroup(name, size(), (position, into) -> read(store, position, into), group, work);
    }

    private void read(Store store, long position, ByteBuffer into) throws IOException {
        long at = position;
        for (Piece piece : pieces) {
            if (into.hasRemaining() && piece.start() <= at && at < piece.end()) {
                int length = (int) Math.min(into.remaining(), piece.end() - at);
                store.read(piece.ref(), at - piece.start(), into.slice(into.position(), length));
                into.position(into.position() + length);
                at += length;
            }
        }
        if (into.hasRemaining()) {
            throw new IOException("byte " + at + " is missing");
        }
    }
}

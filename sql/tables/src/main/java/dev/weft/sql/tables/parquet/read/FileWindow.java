package dev.weft.sql.tables.parquet.read;

import dev.weft.store.FileRef;
import dev.weft.store.Store;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the stretch of a file that it read last, rounded out to the store's units. The store reads whole units anyway, and what is wanted
 * next often lies in the same one. It is not thread-safe.
 */
final class FileWindow {
    private final DataFileReader.Bytes bytes;
    private byte[] buffer = new byte[0];
    private @Nullable FileRef file;
    private long start;
    private long end;
    private long bytesRead;

    FileWindow(DataFileReader.Bytes bytes) {
        this.bytes = bytes;
    }

    /**
     * Some bytes of a file, which are valid until the next call.
     *
     * @param aheadBytes how much more to take along, if the file has to be read
     */
    Slice view(FileRef wanted, long position, int length, long aheadBytes) {
        if (!wanted.equals(file) || position < start || position + length > end) {
            slide(wanted, position, position + length + aheadBytes);
        }
        return Slices.wrappedBuffer(buffer, (int) (position - start), length);
    }

    private void slide(FileRef next, long from, long to) {
        long nextStart = from - from % Store.READ_UNIT_BYTES;
        long nextEnd = Math.min(next.size(), Math.ceilDiv(to, Store.READ_UNIT_BYTES) * Store.READ_UNIT_BYTES);
        int length = Math.toIntExact(nextEnd - nextStart);
        byte[] old = buffer;
        buffer = old.length < length ? new byte[length] : old;
        // Only the head or the tail is kept, so that the rest is one read.
        int head = 0;
        int tail = 0;
        if (next.equals(file) && start <= nextStart && nextStart < end) {
            head = (int) (Math.min(end, nextEnd) - nextStart);
            System.arraycopy(old, (int) (nextStart - start), buffer, 0, head);
        } else if (next.equals(file) && start < nextEnd && nextEnd <= end) {
            tail = (int) (nextEnd - start);
            System.arraycopy(old, 0, buffer, length - tail, tail);
        }
        int missing = length - head - tail;
        file = null;
        bytes.read(
                next, nextStart + head, ByteBuffer.wrap(buffer, head, missing).slice());
        bytesRead += missing;
        file = next;
        start = nextStart;
        end = nextEnd;
    }

    long bytesRead() {
        return bytesRead;
    }

    long heapBytes() {
        return buffer.length;
    }
}

package dev.weft.executor.memory;

import dev.weft.executor.ScratchException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Bytes that are read and written in small pieces, and that lie either in memory or in a scratch file. In a file, every
 * method may throw a {@link ScratchException}. Many threads may read at once, but none while another writes.
 */
public sealed interface RandomAccessBytes permits RandomAccessBytes.InMemory, PagedBytes {
    long size();

    /** Returns some of the bytes, which the caller must not change. They may be a copy on the heap. */
    MemorySegment read(long offset, long length);

    void write(long offset, MemorySegment from);

    default long getLong(long offset) {
        return read(offset, Long.BYTES).get(ValueLayout.JAVA_LONG_UNALIGNED, 0);
    }

    default void setLong(long offset, long value) {
        write(offset, MemorySegment.ofArray(new long[] {value}));
    }

    /** Sets every byte to zero. */
    void clear();

    record InMemory(MemorySegment memory) implements RandomAccessBytes {
        @Override
        public long size() {
            return memory.byteSize();
        }

        @Override
        public MemorySegment read(long offset, long length) {
            return memory.asSlice(offset, length);
        }

        @Override
        public void write(long offset, MemorySegment from) {
            MemorySegment.copy(from, 0, memory, offset, from.byteSize());
        }

        @Override
        public long getLong(long offset) {
            return memory.get(ValueLayout.JAVA_LONG_UNALIGNED, offset);
        }

        @Override
        public void setLong(long offset, long value) {
            memory.set(ValueLayout.JAVA_LONG_UNALIGNED, offset, value);
        }

        @Override
        public void clear() {
            memory.fill((byte) 0);
        }
    }
}

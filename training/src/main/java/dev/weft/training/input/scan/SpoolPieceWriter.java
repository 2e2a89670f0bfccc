package dev.weft.training.input.scan;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weft.store.FileWriter;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Groups records by segment in bounded memory. Each segment fills a small buffer of its own, and full buffers go to a
 * temporary file, from which they are copied in order at the end.
 */
final class SpoolPieceWriter implements AutoCloseable {
    private static final int BUFFERED_BYTES_MAX = 16 << 20;
    private static final int BUFFER_BYTES_MAX = 256 << 10;

    private record Extent(long position, int length) {}

    private static final class Slot {
        final List<Extent> spilled = new ArrayList<>();
        ByteBuffer buffer = ByteBuffer.allocate(0);
    }

    private final Path spillPath;
    private final Slot[] slots;
    private final int bufferBytes;
    private FileChannel spill;
    private boolean empty = true;
    private boolean closed;

    SpoolPieceWriter(Path spillPath, int segments) {
        this.spillPath = spillPath;
        slots = new Slot[segments];
        for (int slot = 0; slot < segments; slot++) {
            slots[slot] = new Slot();
        }
        bufferBytes = Math.min(BUFFER_BYTES_MAX, BUFFERED_BYTES_MAX / segments);
    }

    synchronized void add(int segment, long content, int copies, byte[] payload) {
        if (closed) {
            throw new IllegalStateException("The scan has been given up");
        }
        Slot slot = slots[segment];
        int bytes = SpoolPiece.HEADER_BYTES + payload.length;
        if (slot.buffer.remaining() < bytes) {
            spill(slot);
            if (slot.buffer.capacity() < bytes) {
                slot.buffer = ByteBuffer.allocate(Math.max(bytes, bufferBytes)).order(ByteOrder.LITTLE_ENDIAN);
            }
        }
        slot.buffer.putLong(content).putInt(copies).putInt(payload.length).put(payload);
        if (slot.buffer.capacity() > bufferBytes) {
            spill(slot);
            slot.buffer = ByteBuffer.allocate(0);
        }
        empty = false;
    }

    synchronized boolean isEmpty() {
        return empty;
    }

    synchronized SpoolPiece writeTo(FileWriter file) throws IOException {
        long[] offsets = new long[slots.length + 1];
        for (int segment = 0; segment < slots.length; segment++) {
            for (Extent extent : slots[segment].spilled) {
                file.write(read(extent));
            }
            file.write(slots[segment].buffer.duplicate().flip());
            offsets[segment + 1] = file.position();
        }
        return new SpoolPiece(file.finish().ref(), offsets);
    }

    private void spill(Slot slot) {
        if (slot.buffer.position() == 0) {
            return;
        }
        try {
            if (spill == null) {
                spill = FileChannel.open(spillPath, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
            }
            slot.spilled.add(new Extent(spill.position(), slot.buffer.position()));
            for (slot.buffer.flip(); slot.buffer.hasRemaining(); ) {
                spill.write(slot.buffer);
            }
            slot.buffer.clear();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write sampled rows to disk: " + e.getMessage(), e);
        }
    }

    private ByteBuffer read(Extent extent) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(extent.length());
        while (bytes.hasRemaining()) {
            if (spill.read(bytes, extent.position() + bytes.position()) < 0) {
                throw new EOFException("The temporary file of sampled rows was cut short");
            }
        }
        return bytes.flip();
    }

    @Override
    public synchronized void close() {
        closed = true;
        try {
            if (spill != null) {
                spill.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

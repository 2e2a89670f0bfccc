package dev.weft.training.input.scan;

import dev.weft.cluster.base.TemporaryFile;
import dev.weft.store.FileWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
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

    private static final class Slot {
        final List<ScratchExtent> spilled = new ArrayList<>();
        final ByteSink buffer = new ByteSink();
    }

    private final TemporaryFile spill;
    private final Slot[] slots;
    private final int bufferBytes;

    private boolean empty = true;
    private boolean closed;

    SpoolPieceWriter(Path spillPath, int segments) {
        spill = new TemporaryFile(spillPath);
        slots = new Slot[segments];
        for (int slot = 0; slot < segments; slot++) {
            slots[slot] = new Slot();
        }
        bufferBytes = Math.min(BUFFER_BYTES_MAX, BUFFERED_BYTES_MAX / segments);
    }

    /**
     * Takes many records at once, since all of a node's scanning threads share this lock.
     *
     * @param segments the segment of each record
     * @param ends where each record ends
     */
    synchronized void add(ByteSink records, int[] segments, int[] ends, int count) {
        if (closed) {
            throw new IllegalStateException("The scan has been given up");
        }
        for (int record = 0, start = 0; record < count; start = ends[record++]) {
            Slot slot = slots[segments[record]];
            int bytes = ends[record] - start;
            if (slot.buffer.size() + bytes > bufferBytes) {
                spill(slot, slot.buffer.contents());
                slot.buffer.clear();
            }
            if (bytes > bufferBytes) {
                spill(slot, records.contents().slice(start, bytes));
            } else {
                slot.buffer.reserve(bufferBytes);
                slot.buffer.put(records, start, ends[record]);
            }
            empty = false;
        }
    }

    synchronized boolean isEmpty() {
        return empty;
    }

    synchronized SpoolPiece writeTo(FileWriter file) throws IOException {
        long[] offsets = new long[slots.length + 1];
        for (int segment = 0; segment < slots.length; segment++) {
            for (ScratchExtent extent : slots[segment].spilled) {
                file.write(extent.readFrom(spill));
            }
            file.write(slots[segment].buffer.contents());
            offsets[segment + 1] = file.position();
        }
        return new SpoolPiece(file.finish().ref(), offsets);
    }

    private void spill(Slot slot, ByteBuffer bytes) {
        if (!bytes.hasRemaining()) {
            return;
        }
        try {
            slot.spilled.add(ScratchExtent.of(spill.size(), bytes));
            spill.write(spill.size(), bytes);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write sampled rows to disk: " + e.getMessage(), e);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        spill.close();
    }
}

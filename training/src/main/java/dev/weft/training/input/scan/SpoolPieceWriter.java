package dev.weft.training.input.scan;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.TemporaryFile;
import dev.weft.store.FileWriter;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Groups records by slot in bounded memory. Each slot fills a small buffer of its own, and full buffers go to a
 * temporary file, from which they are copied in order at the end.
 */
final class SpoolPieceWriter implements AutoCloseable {
    private static final int BUFFERED_BYTES_MAX = 16 << 20;
    private static final int BUFFER_BYTES_MAX = 256 << 10;
    private static final int CHUNK_BYTES = 1 << 20;

    /** Records that one thread hands over at once, since all of a node's threads share the writer's lock. */
    static final class Batch {
        private static final int RECORDS_MAX = 1024;

        private final ByteSink records = new ByteSink();
        private final int[] slots = new int[RECORDS_MAX];
        private final int[] copies = new int[RECORDS_MAX];
        private final int[] ends = new int[RECORDS_MAX];
        private int size;

        /** Adds a record whose payload is a range of some bytes. */
        void add(int slot, long content, int count, ByteSink payloads, int from, int to) {
            SpoolPiece.writeHeader(content, count, to - from, records);
            records.put(payloads, from, to);
            slots[size] = slot;
            copies[size] = count;
            ends[size++] = records.size();
        }

        boolean isFull() {
            return size == RECORDS_MAX || records.size() >= BUFFER_BYTES_MAX;
        }
    }

    /**
     * Some whole records of a slot.
     *
     * @param next where the next chunk starts, or -1 after the last
     */
    record Chunk(ByteBuffer records, int next) {}

    private static final class Slot {
        final List<ScratchExtent> spilled = new ArrayList<>();
        final ByteSink buffer = new ByteSink();
        long bytes;
        long rows;
    }

    private final TemporaryFile spill;
    private final Slot[] slots;
    private final int bufferBytes;
    private boolean closed;

    SpoolPieceWriter(Path spillPath, int slotCount) {
        spill = new TemporaryFile(spillPath);
        slots = new Slot[slotCount];
        Arrays.setAll(slots, _ -> new Slot());
        bufferBytes = Math.min(BUFFER_BYTES_MAX, BUFFERED_BYTES_MAX / slotCount);
    }

    /** Empties the batch. */
    synchronized void take(Batch batch) {
        checkOpen();
        for (int record = 0, start = 0; record < batch.size; start = batch.ends[record++]) {
            Slot slot = slots[batch.slots[record]];
            append(slot, batch.records, start, batch.ends[record]);
            slot.rows += batch.copies[record];
        }
        batch.records.clear();
        batch.size = 0;
    }

    /** Adds bytes that stand for no row. */
    synchronized void add(int slot, ByteSink bytes) {
        checkOpen();
        append(slots[slot], bytes, 0, bytes.size());
    }

    private void append(Slot slot, ByteSink source, int from, int to) {
        int bytes = to - from;
        if (slot.buffer.size() + bytes > bufferBytes) {
            spill(slot, slot.buffer.contents());
            slot.buffer.clear();
        }
        if (bytes > bufferBytes) {
            spill(slot, source.contents().slice(from, bytes));
        } else {
            slot.buffer.reserve(bufferBytes);
            slot.buffer.put(source, from, to);
        }
        slot.bytes += bytes;
    }

    synchronized long[] bytesBySlot() {
        return Arrays.stream(slots).mapToLong(slot -> slot.bytes).toArray();
    }

    synchronized long[] rowsBySlot() {
        return Arrays.stream(slots).mapToLong(slot -> slot.rows).toArray();
    }

    /** Reads on in a slot to which nothing is added any more. The first chunk starts at 0. */
    synchronized Chunk read(int slot, int start) throws IOException {
        checkOpen();
        List<ScratchExtent> spilled = slots[slot].spilled;
        int end = start;
        int bytes = 0;
        while (end < spilled.size() && bytes < CHUNK_BYTES) {
            bytes += spilled.get(end++).length();
        }
        ByteBuffer buffered = end == spilled.size() ? slots[slot].buffer.contents() : ByteBuffer.allocate(0);
        ByteBuffer records = ByteBuffer.allocate(bytes + buffered.remaining());
        for (ScratchExtent extent : spilled.subList(start, end)) {
            records.put(extent.readFrom(spill));
        }
        return new Chunk(records.put(buffered).flip(), end == spilled.size() ? -1 : end);
    }

    synchronized SpoolPiece writeTo(FileWriter file) throws IOException {
        long[] offsets = new long[slots.length + 1];
        for (int slot = 0; slot < slots.length; slot++) {
            for (ScratchExtent extent : slots[slot].spilled) {
                file.write(extent.readFrom(spill));
            }
            file.write(slots[slot].buffer.contents());
            offsets[slot + 1] = file.position();
        }
        return new SpoolPiece(file.finish().ref(), offsets);
    }

    /** Writes each slot in runs of whole records, as {@link #read} needs them. */
    synchronized void save(DataOutput out) throws IOException {
        checkOpen();
        for (Slot slot : slots) {
            out.writeLong(slot.rows);
            out.writeInt(slot.spilled.size() + 1);
            for (ScratchExtent extent : slot.spilled) {
                write(extent.readFrom(spill), out);
            }
            write(slot.buffer.contents(), out);
        }
    }

    private static void write(ByteBuffer records, DataOutput out) throws IOException {
        byte[] bytes = new byte[records.remaining()];
        records.get(bytes);
        KeptCollector.write(bytes, out);
    }

    /** Adds what a writer with as many slots has saved. */
    synchronized void load(DataInput in) throws IOException {
        checkOpen();
        var records = new ByteSink();
        for (Slot slot : slots) {
            slot.rows += in.readLong();
            for (int runs = in.readInt(); runs > 0; runs--) {
                records.clear();
                records.put(KeptCollector.read(in));
                if (records.size() > 0) {
                    append(slot, records, 0, records.size());
                }
            }
        }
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

    private void checkOpen() {
        if (closed) {
            throw new ClusterException("The scan has been given up");
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        spill.close();
    }
}

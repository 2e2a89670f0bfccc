package dev.weft.training.input.scan;

import dev.weft.cluster.base.ClusterException;
import dev.weft.store.FileRef;
import dev.weft.store.FileWriter;
import dev.weft.store.Store;
import dev.weft.store.UnreadableFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Reads one slot of what a node has kept in one piece of a {@linkplain SourceStages stage}. The file begins with the place of each slot, and
 * then that of its end. A slot is a row of chunks, each after its length. Only the job's own release reads it.
 */
public final class StageSlot {
    private static final int READ_BYTES = 1 << 20;

    private final Store store;
    private final FileRef file;
    private final long end;
    private long position;
    private ByteBuffer buffered = ByteBuffer.allocate(0);

    public StageSlot(Store store, FileRef file, int slot) {
        this.store = store;
        this.file = file;
        ByteBuffer bounds = ByteBuffer.allocate(2 * Long.BYTES);
        read(store, file, (long) slot * Long.BYTES, bounds);
        position = bounds.getLong(0);
        end = bounds.getLong(Long.BYTES);
    }

    static void add(SpoolPieceWriter slots, int slot, byte[] chunk) {
        var framed = new ByteSink();
        framed.reserve(Integer.BYTES + chunk.length);
        framed.put(ByteBuffer.allocate(Integer.BYTES).putInt(chunk.length).array());
        framed.put(chunk);
        slots.add(slot, framed);
    }

    static FileRef write(SpoolPieceWriter slots, FileWriter file) throws IOException {
        long[] sizes = slots.bytesBySlot();
        ByteBuffer places = ByteBuffer.allocate((sizes.length + 1) * Long.BYTES);
        long place = places.capacity();
        for (long size : sizes) {
            places.putLong(place);
            place += size;
        }
        file.write(places.putLong(place).flip());
        return slots.writeTo(file).file();
    }

    long bytesLeft() {
        return end - position + buffered.remaining();
    }

    public Optional<ByteBuffer> nextChunk() {
        return bytesLeft() == 0
                ? Optional.empty()
                : Optional.of(take(take(Integer.BYTES).getInt()));
    }

    private ByteBuffer take(int bytes) {
        if (buffered.remaining() < bytes) {
            ByteBuffer more = ByteBuffer.allocate((int) Math.min(bytesLeft(), Math.max(bytes, READ_BYTES)));
            int count = more.put(buffered).remaining();
            read(store, file, position, more.slice());
            position += count;
            buffered = more.clear();
        }
        ByteBuffer taken = buffered.slice(buffered.position(), bytes);
        buffered.position(buffered.position() + bytes);
        return taken;
    }

    static void read(Store store, FileRef file, long position, ByteBuffer into) {
        try {
            store.read(file, position, into);
        } catch (UnreadableFileException _) {
            // Without its cause, which would pass for the loss of a table's file. The next try makes it again.
            throw new ClusterException("Some rows that were set aside for the source's joins cannot be read");
        }
    }
}

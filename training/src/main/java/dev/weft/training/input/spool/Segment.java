package dev.weft.training.input.spool;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weft.cluster.base.FanOut;
import dev.weft.store.Store;
import dev.weft.training.input.order.Shuffle;
import dev.weft.training.input.scan.SpoolPiece;
import dev.weft.training.input.spool.SpoolIndex.Stretch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;

/** One segment's records, gathered from every piece of a spool. */
final class Segment implements AutoCloseable {
    /** A segment that is larger than this is left to the operating system to page. */
    private static final long IN_MEMORY_BYTES_MAX = 48L << 20;

    private static final long READ_BYTES_MAX = 8L << 20;

    /** How many passes' orders are kept. Iterations overlap, so reads go back and forth across the end of a pass. */
    private static final int PASSES_KEPT = 2;

    private record Transfer(SpoolPiece piece, long position, MemorySegment into) {}

    private final Arena arena;
    private final SpoolRecords records;
    private final Shuffle shuffle;
    private final int[] sorted;
    private final SequencedMap<Long, int[]> orders = new LinkedHashMap<>();

    private Segment(Arena arena, SpoolRecords records, Shuffle shuffle, int[] sorted) {
        this.arena = arena;
        this.records = records;
        this.shuffle = shuffle;
        this.sorted = sorted;
    }

    static Segment load(Store store, Path scratch, SpoolIndex index, int slot) {
        Arena arena = Arena.ofShared();
        try {
            long bytes = index.pieces().stream()
                    .mapToLong(piece -> piece.bytes(slot))
                    .sum();
            MemorySegment memory = allocate(arena, scratch, bytes);
            FanOut.run(
                    transfers(index.pieces(), slot, memory),
                    transfer -> store.read(
                            transfer.piece().file(),
                            transfer.position(),
                            transfer.into().asByteBuffer()));
            long expected = index.starts()[slot + 1] - index.starts()[slot];
            var records = new SpoolRecords(memory);
            return new Segment(
                    arena, records, index.shuffle(), records.sortedByContent(expected, index.payloadOrder()));
        } catch (RuntimeException e) {
            arena.close();
            throw e;
        }
    }

    private static MemorySegment allocate(Arena arena, Path scratch, long bytes) {
        if (bytes <= IN_MEMORY_BYTES_MAX) {
            return arena.allocate(bytes, Long.BYTES);
        }
        Path path = scratch.resolve("segment-" + UUID.randomUUID());
        try (FileChannel file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE)) {
            return file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, arena);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot keep sampled rows on disk: " + e.getMessage(), e);
        }
    }

    private static List<Transfer> transfers(List<SpoolPiece> pieces, int slot, MemorySegment memory) {
        List<Transfer> transfers = new ArrayList<>();
        long filled = 0;
        for (SpoolPiece piece : pieces) {
            for (long done = 0; done < piece.bytes(slot); done += READ_BYTES_MAX) {
                long length = Math.min(READ_BYTES_MAX, piece.bytes(slot) - done);
                transfers.add(new Transfer(piece, piece.offsets()[slot] + done, memory.asSlice(filled, length)));
                filled += length;
            }
        }
        return transfers;
    }

    SpoolRecords records() {
        return records;
    }

    /** The offsets of the stretch's records, in the order in which they are fed. */
    synchronized int[] order(Stretch stretch) {
        int[] order = orders.get(stretch.pass());
        if (order == null) {
            order = sorted.clone();
            shuffle.permute(stretch.pass(), stretch.segment(), order);
            orders.put(stretch.pass(), order);
            if (orders.size() > PASSES_KEPT) {
                orders.pollFirstEntry();
            }
        }
        return order;
    }

    @Override
    public void close() {
        arena.close();
    }
}

package dev.weft.training.input.spool;

import dev.weft.cluster.base.FanOut;
import dev.weft.executor.memory.OverflowFile;
import dev.weft.executor.memory.RandomAccessBytes;
import dev.weft.store.Store;
import dev.weft.tensor.NativeUse;
import dev.weft.training.input.order.Portions;
import dev.weft.training.input.order.Shuffle;
import dev.weft.training.input.scan.KeyCounts;
import dev.weft.training.input.scan.SpoolPiece;
import dev.weft.training.input.scan.SpoolRecords;
import dev.weft.training.input.spool.SpoolIndex.Stretch;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** One segment's records, gathered from every piece of a spool. */
final class Segment implements AutoCloseable {
    /** A segment that is larger than this is left to the operating system to page. */
    private static final long IN_MEMORY_BYTES_MAX = 48L << 20;

    /** Rows on their way to a file pass through the heap, in pieces of this size. */
    private static final int STAGED_BYTES_MAX = 1 << 20;

    /** Few bytes share a checksum, since rows are read one by one and may be short. */
    private static final int PAGED_UNIT_BYTES = 256;

    private static final long READ_BYTES_MAX = 8L << 20;

    /** How many passes' orders are kept. Iterations overlap, so reads go back and forth across the end of a pass. */
    private static final int PASSES_KEPT = 2;

    private record Transfer(SpoolPiece piece, long position, long offset, long length) {}

    private final Runnable release;
    private final SpoolRecords records;
    private final Shuffle shuffle;
    private final int[] sorted;
    private final KeyCounts keysOfSource;
    private final SequencedMap<Long, int[]> orders = new LinkedHashMap<>();
    private final Map<Integer, RareKeys> rareKeys = new ConcurrentHashMap<>();

    private Segment(Runnable release, SpoolRecords records, Shuffle shuffle, int[] sorted, KeyCounts keysOfSource) {
        this.release = release;
        this.records = records;
        this.shuffle = shuffle;
        this.sorted = sorted;
        this.keysOfSource = keysOfSource;
    }

    static Segment load(Store store, Path scratch, SpoolIndex index, Stretch stretch, KeyCounts keysOfSource) {
        int slot = stretch.slot();
        int bytes = Math.toIntExact(
                index.pieces().stream().mapToLong(piece -> piece.bytes(slot)).sum());
        Arena arena = Arena.ofShared();
        OverflowFile file = new OverflowFile(scratch, "segment", PAGED_UNIT_BYTES);
        long heldBytes = bytes <= IN_MEMORY_BYTES_MAX ? bytes : 0;
        NativeUse.EXAMPLES.add(heldBytes);
        Runnable release = () -> {
            arena.close();
            NativeUse.EXAMPLES.add(-heldBytes);
            file.close();
        };
        try {
            RandomAccessBytes memory = bytes <= IN_MEMORY_BYTES_MAX
                    ? new RandomAccessBytes.InMemory(arena.allocate(bytes, Long.BYTES))
                    : file.allocate(bytes);
            FanOut.run(transfers(index.pieces(), slot), transfer -> fetch(store, transfer, memory));
            long expected = index.spooledIn(stretch);
            var records = new SpoolRecords(memory, bytes);
            return new Segment(
                    release,
                    records,
                    index.shuffleOf(stretch.stratum()),
                    records.sortedByContent(expected),
                    keysOfSource);
        } catch (RuntimeException e) {
            release.run();
            throw e;
        }
    }

    private static void fetch(Store store, Transfer transfer, RandomAccessBytes into) {
        if (into instanceof RandomAccessBytes.InMemory(var memory)) {
            store.read(
                    transfer.piece().file(),
                    transfer.position(),
                    memory.asSlice(transfer.offset(), transfer.length()).asByteBuffer());
            return;
        }
        ByteBuffer stage = ByteBuffer.allocate((int) Math.min(STAGED_BYTES_MAX, transfer.length()));
        for (long done = 0; done < transfer.length(); done += stage.limit()) {
            stage.clear().limit((int) Math.min(stage.capacity(), transfer.length() - done));
            store.read(transfer.piece().file(), transfer.position() + done, stage);
            into.write(transfer.offset() + done, MemorySegment.ofBuffer(stage.rewind()));
        }
    }

    private static List<Transfer> transfers(List<SpoolPiece> pieces, int slot) {
        List<Transfer> transfers = new ArrayList<>();
        long filled = 0;
        for (SpoolPiece piece : pieces) {
            for (long done = 0; done < piece.bytes(slot); done += READ_BYTES_MAX) {
                long length = Math.min(READ_BYTES_MAX, piece.bytes(slot) - done);
                transfers.add(new Transfer(piece, piece.offsets()[slot] + done, filled, length));
                filled += length;
            }
        }
        return transfers;
    }

    /** The same records for another reader, who may be in another pass. */
    Segment sharedUntil(Runnable closed) {
        return new Segment(closed, records, shuffle, sorted, keysOfSource);
    }

    boolean isInMemory() {
        return records.memory() instanceof RandomAccessBytes.InMemory;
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
            if (shuffle.byId()) {
                int[] own = order;
                order = new int[Math.toIntExact(stretch.end() - stretch.start())];
                Arrays.setAll(order, place -> own[place % own.length]);
            }
            orders.put(stretch.pass(), order);
            if (orders.size() > PASSES_KEPT) {
                orders.pollFirstEntry();
            }
        }
        return order;
    }

    /** The offsets of a record for each row, in any order that is the same on all nodes. All portions of a row together count once. */
    int[] rows(BatchShape shape) {
        int[] rows = shape.portions().equals(Portions.WHOLE_ROWS)
                ? sorted.clone()
                : IntStream.range(0, sorted.length)
                        .filter(place -> place % shape.readPortions(records.open(sorted[place])) == 0)
                        .map(place -> sorted[place])
                        .toArray();
        shuffle.permute(0, 0, rows);
        return rows;
    }

    RareKeys rareKeys(BatchShape shape, int input) {
        return rareKeys.computeIfAbsent(
                input,
                _ -> shape.blend().strata().size() > 1
                        ? new RareKeys(shape.examples(), input, records, new int[0], 0, keysOfSource)
                        : new RareKeys(
                                shape.examples(), input, records, rows(shape), shuffle.segments(), keysOfSource));
    }

    @Override
    public void close() {
        release.run();
    }
}

package dev.weft.training.input.scan;

import dev.weft.training.encoding.Encoding;
import java.util.Arrays;

/**
 * Collects one thread's records on their way to a {@link SpoolPieceWriter}, and makes one of those that are alike. A source of few
 * different rows, or one row that is half of a source, therefore takes little room. It is not thread-safe.
 */
final class RecordCombiner {
    private static final int PAYLOAD_BYTES_MAX = 4 << 20;
    private static final int RECORDS_MAX = 1 << 15;

    /** A record is not looked for any further than this, since many different rows can share a hash. */
    private static final int PROBES_MAX = 16;

    private final SpoolPieceWriter piece;

    /** An open hash table of the records' numbers plus one. */
    private final int[] table;

    private final int[] slots;
    private final long[] contents;
    private final int[] copies;
    private final int[] payloadStarts;
    private final ByteSink payloads = new ByteSink();
    private final SpoolPieceWriter.Batch batch = new SpoolPieceWriter.Batch();
    private int size;

    /** @param capacity how many different records are held before they are handed on */
    RecordCombiner(SpoolPieceWriter piece, int capacity) {
        this.piece = piece;
        slots = new int[capacity];
        table = new int[Integer.highestOneBit(capacity) * 4];
        contents = new long[capacity];
        copies = new int[capacity];
        payloadStarts = new int[capacity + 1];
    }

    /** How many usual examples of an encoding fit. */
    static int capacityFor(Encoding encoding) {
        return Math.clamp(PAYLOAD_BYTES_MAX / encoding.typicalExampleBytes(), 1, RECORDS_MAX);
    }

    /** Equal records must be for the same slot. */
    void add(int slot, long content, int count, ByteSink payload) {
        int cell = (int) (content >>> Integer.SIZE);
        for (int probe = 0; probe < PROBES_MAX; probe++, cell++) {
            int record = table[cell & (table.length - 1)] - 1;
            if (record < 0) {
                table[cell & (table.length - 1)] = size + 1;
                break;
            }
            if (contents[record] == content
                    && copies[record] <= Integer.MAX_VALUE - count
                    && payloads.hasAt(payloadStarts[record], payloadStarts[record + 1], payload)) {
                copies[record] += count;
                return;
            }
        }
        payloads.put(payload, 0, payload.size());
        slots[size] = slot;
        contents[size] = content;
        copies[size] = count;
        payloadStarts[++size] = payloads.size();
        if (size == contents.length || payloads.size() >= PAYLOAD_BYTES_MAX) {
            flush();
        }
    }

    void flush() {
        for (int record = 0; record < size; record++) {
            batch.add(
                    slots[record],
                    contents[record],
                    copies[record],
                    payloads,
                    payloadStarts[record],
                    payloadStarts[record + 1]);
            if (batch.isFull()) {
                piece.take(batch);
            }
        }
        piece.take(batch);
        Arrays.fill(table, 0);
        payloads.clear();
        size = 0;
    }
}

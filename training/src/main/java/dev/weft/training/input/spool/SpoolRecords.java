package dev.weft.training.input.spool;

import dev.weft.training.input.scan.SpoolPiece;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Records in the format of a {@link SpoolPiece}, one after another. Each is named by its offset. */
record SpoolRecords(MemorySegment memory) {
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final long UPPER_HALF = 0xFFFF_FFFF_0000_0000L;

    static long payloadOffset(int record) {
        return record + SpoolPiece.HEADER_BYTES;
    }

    MemorySegment payload(int record) {
        return memory.asSlice(payloadOffset(record), length(record));
    }

    /**
     * One entry for each row, in an order that does not show which node spooled what, or when.
     *
     * @param expected how many rows the index says that there are
     */
    int[] sortedByContent(long expected) {
        // Half of the hash and the offset fit in one long, and longs sort fast. Ties are then put right.
        LongStream.Builder builder = LongStream.builder();
        int end = Math.toIntExact(memory.byteSize());
        for (int record = 0; record < end; record += SpoolPiece.HEADER_BYTES + length(record)) {
            if (length(record) < 0 || length(record) > end - record || copies(record) > expected) {
                throw new IllegalStateException("A spooled record is damaged");
            }
            builder.add(content(record) & UPPER_HALF | record);
        }
        long[] keys = builder.build().toArray();
        Arrays.sort(keys);
        IntStream.Builder rows = IntStream.builder();
        for (int from = 0, to; from < keys.length; from = to) {
            to = from + 1;
            while (to < keys.length && (keys[to] & UPPER_HALF) == (keys[from] & UPPER_HALF)) {
                to++;
            }
            if (to == from + 1) {
                addCopies((int) keys[from], rows);
            } else {
                addTied(
                        Arrays.stream(keys, from, to)
                                .mapToObj(key -> (int) key)
                                .sorted(this::compare)
                                .toList(),
                        rows);
            }
        }
        return rows.build().toArray();
    }

    private void addTied(List<Integer> tied, IntStream.Builder rows) {
        for (int index = 0; index < tied.size(); index++) {
            int record = tied.get(index);
            boolean fromAnotherNode =
                    copies(record) > 0 && index > 0 && content(tied.get(index - 1)) == content(record);
            if (!fromAnotherNode) {
                addCopies(record, rows);
            }
        }
    }

    private void addCopies(int record, IntStream.Builder rows) {
        for (int copy = Math.max(1, copies(record)); copy > 0; copy--) {
            rows.add(record);
        }
    }

    /** Among billions of rows, some different ones do share a hash. */
    private int compare(int left, int right) {
        if (content(left) != content(right)) {
            return Long.compare(content(left), content(right));
        }
        return payload(left).asByteBuffer().compareTo(payload(right).asByteBuffer());
    }

    private long content(int record) {
        return memory.get(LONG, record + SpoolPiece.CONTENT_OFFSET);
    }

    private int copies(int record) {
        return memory.get(INT, record + SpoolPiece.COPIES_OFFSET);
    }

    private int length(int record) {
        return memory.get(INT, record + SpoolPiece.LENGTH_OFFSET);
    }
}

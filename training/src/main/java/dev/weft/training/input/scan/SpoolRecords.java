package dev.weft.training.input.scan;

import dev.weft.executor.memory.RandomAccessBytes;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongToIntFunction;

/**
 * Records in the format of a {@link SpoolPiece}, one after another. Each is named by its offset.
 *
 * @param end the offset after the last record
 */
public record SpoolRecords(RandomAccessBytes memory, int end) {
    /** A hash and two numbers of up to five bytes. */
    private static final int HEADER_BYTES_MAX = Long.BYTES + 10;

    /** A key for sorting has the record's offset in its lower half, except for this bit, which marks one with copies. */
    private static final long HAS_COPIES = 1L << 31;

    private static final long UPPER_HALF = 0xFFFF_FFFF_0000_0000L;
    private static final int DIGIT_BITS = 11;

    private record Header(long content, int length, int copies, long payload) {}

    private interface RowVisitor {
        void visit(int record, long copies, int records);
    }

    /**
     * One different row.
     *
     * @param record one of those that have it
     * @param copies how many rows they stand for together
     * @param records how many of them there are
     */
    record Row(int record, long copies, int records) {}

    interface HashVisitor {
        void visit(long content, List<Row> rows);
    }

    /** A cursor at the start of a record's payload. */
    public ByteCursor open(int record) {
        return new ByteCursor(payload(record), 0);
    }

    public MemorySegment payload(int record) {
        Header header = header(record);
        return memory.read(header.payload(), header.length());
    }

    private long content(int record) {
        return header(record).content();
    }

    /**
     * One entry for each row, in the order of {@link #forEachHash}.
     *
     * @param expected how many rows the index says that there are
     */
    public int[] sortedByContent(long expected) {
        long[] keys = keys(expected);
        var rows = new Rows(expected, keys.length);
        forEachRow(keys, true, (record, copies, _) -> rows.add(record, copies));
        return rows.all();
    }

    /**
     * Visits each hash once, with its different rows, in an order that does not show which node spooled what, or when. That is the order of the
     * hashes, and then of the payloads, since different rows can share a hash.
     *
     * @param singlesToo whether a hash that has just one copy is visited, which is slow where nearly all are so
     */
    void forEachHash(boolean singlesToo, HashVisitor visitor) {
        List<Row> rows = new ArrayList<>();
        Runnable handOn = () -> {
            if (!rows.isEmpty()) {
                visitor.visit(content(rows.getFirst().record), rows);
                rows.clear();
            }
        };
        forEachRow(keys(Long.MAX_VALUE), singlesToo, (record, copies, records) -> {
            if (!rows.isEmpty() && content(rows.getFirst().record) != content(record)) {
                handOn.run();
            }
            rows.add(new Row(record, copies, records));
        });
        handOn.run();
    }

    private void forEachRow(long[] unsorted, boolean singlesToo, RowVisitor visitor) {
        // Half of the hash and the offset fit in one long, and longs sort fast. Ties are then put right.
        long[] keys = sortByUpperHalf(unsorted);
        for (int from = 0, to; from < keys.length; from = to) {
            to = from + 1;
            while (to < keys.length && (keys[to] & UPPER_HALF) == (keys[from] & UPPER_HALF)) {
                to++;
            }
            if (to > from + 1) {
                visitTied(keys, from, to, visitor);
            } else if (singlesToo || (keys[from] & HAS_COPIES) != 0) {
                visitor.visit(recordOf(keys[from]), copiesOf(keys[from]), 1);
            }
        }
    }

    /** Passes on every record as it is. */
    void addTo(RecordCombiner combiner, LongToIntFunction slotOfContent) {
        var payload = new ByteSink();
        for (int record = 0; record < end; ) {
            Header header = header(record);
            payload.clear();
            payload.put(memory.read(header.payload(), header.length()));
            combiner.add(slotOfContent.applyAsInt(header.content()), header.content(), header.copies(), payload);
            record = (int) header.payload() + header.length();
        }
    }

    private long[] keys(long expected) {
        long[] keys = new long[Math.clamp(expected, 1, 1 + end / (Long.BYTES + 1))];
        int count = 0;
        for (int record = 0; record < end; ) {
            Header header = header(record);
            if (header.length() > end - header.payload()) {
                throw new IllegalStateException("A spooled record is damaged");
            }
            keys = count < keys.length ? keys : Arrays.copyOf(keys, 2 * count);
            keys[count++] = header.content() & UPPER_HALF | (header.copies() > 1 ? HAS_COPIES : 0) | record;
            record = (int) header.payload() + header.length();
        }
        return count == keys.length ? keys : Arrays.copyOf(keys, count);
    }

    /** A radix sort, in the order of signed numbers. It is several times as fast as comparing, and a job waits for it. */
    private static long[] sortByUpperHalf(long[] keys) {
        long[] from = keys;
        long[] to = new long[keys.length];
        for (int shift = Integer.SIZE; shift < Long.SIZE; shift += DIGIT_BITS) {
            distribute(from, to, shift);
            long[] sorted = to;
            to = from;
            from = sorted;
        }
        return from;
    }

    private static void distribute(long[] from, long[] to, int shift) {
        int[] starts = new int[(1 << DIGIT_BITS) + 1];
        for (long key : from) {
            starts[digit(key, shift) + 1]++;
        }
        for (int digit = 1; digit < starts.length; digit++) {
            starts[digit] += starts[digit - 1];
        }
        for (long key : from) {
            to[starts[digit(key, shift)]++] = key;
        }
    }

    private static int digit(long key, int shift) {
        return (int) ((key ^ Long.MIN_VALUE) >>> shift) & (1 << DIGIT_BITS) - 1;
    }

    private static int recordOf(long key) {
        return (int) (key & HAS_COPIES - 1);
    }

    private int copiesOf(long key) {
        return (key & HAS_COPIES) == 0 ? 1 : header(recordOf(key)).copies();
    }

    private void visitTied(long[] keys, int from, int to, RowVisitor visitor) {
        // Nearly always they are all the same row, and need no sorting.
        int first = from;
        int next = endOfRow(keys, from, to);
        if (next < to) {
            long[] sorted = Arrays.stream(keys, from, to)
                    .boxed()
                    .sorted((left, right) -> compare(recordOf(left), recordOf(right)))
                    .mapToLong(Long::longValue)
                    .toArray();
            System.arraycopy(sorted, 0, keys, from, sorted.length);
            next = endOfRow(keys, from, to);
        }
        while (first < to) {
            long copies = 0;
            for (int index = first; index < next; index++) {
                copies += copiesOf(keys[index]);
            }
            visitor.visit(recordOf(keys[first]), copies, next - first);
            first = next;
            next = endOfRow(keys, first, to);
        }
    }

    /** The first key after {@code from} that has another row, or {@code to}. */
    private int endOfRow(long[] keys, int from, int to) {
        int next = from + 1;
        while (next < to && compare(recordOf(keys[from]), recordOf(keys[next])) == 0) {
            next++;
        }
        return next;
    }

    private int compare(int left, int right) {
        Header ofLeft = header(left);
        Header ofRight = header(right);
        if (ofLeft.content() != ofRight.content()) {
            return Long.compare(ofLeft.content(), ofRight.content());
        }
        MemorySegment first = memory.read(ofLeft.payload(), ofLeft.length());
        MemorySegment second = memory.read(ofRight.payload(), ofRight.length());
        return first.mismatch(second) < 0 ? 0 : first.asByteBuffer().compareTo(second.asByteBuffer());
    }

    private Header header(int record) {
        var cursor = new ByteCursor(memory.read(record, Math.min(HEADER_BYTES_MAX, end - record)), 0);
        long content = cursor.getLong();
        int length = cursor.getVarint();
        int copies = (length & 1) == 0 ? 1 : cursor.getVarint();
        return new Header(content, length >>> 1, copies, record + cursor.offset());
    }

    /** The offset of a record for each row, which must come to the expected number. */
    private static final class Rows {
        private final long expected;
        private int[] records;
        private int count;

        Rows(long expected, int likely) {
            this.expected = expected;
            records = new int[likely];
        }

        void add(int record, long copies) {
            if (copies > expected - count) {
                throw new IllegalStateException("A spooled segment has more than its %d rows".formatted(expected));
            }
            if (copies > records.length - count) {
                records = Arrays.copyOf(records, Math.toIntExact(Math.min(expected, 2L * (count + copies))));
            }
            int after = Math.toIntExact(count + copies);
            Arrays.fill(records, count, after, record);
            count = after;
        }

        int[] all() {
            if (count != expected) {
                throw new IllegalStateException(
                        "A spooled segment has %d rows instead of %d".formatted(count, expected));
            }
            return count == records.length ? records : Arrays.copyOf(records, count);
        }
    }
}

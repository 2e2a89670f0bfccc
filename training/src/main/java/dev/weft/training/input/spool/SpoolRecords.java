package dev.weft.training.input.spool;

import dev.weft.executor.memory.RandomAccessBytes;
import dev.weft.training.input.scan.ByteCursor;
import dev.weft.training.input.scan.SpoolPiece;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Records in the format of a {@link SpoolPiece}, one after another. Each is named by its offset.
 *
 * @param end the offset after the last record
 */
record SpoolRecords(RandomAccessBytes memory, int end) {
    /** A hash and two numbers of up to five bytes. */
    private static final int HEADER_BYTES_MAX = Long.BYTES + 10;

    /** A key for sorting has the record's offset in its lower half, except for this bit, which marks one with copies. */
    private static final long HAS_COPIES = 1L << 31;

    private static final long UPPER_HALF = 0xFFFF_FFFF_0000_0000L;
    private static final int DIGIT_BITS = 11;

    private record Header(long content, int length, int copies, long payload) {}

    /** A cursor at the start of a record's payload. */
    ByteCursor open(int record) {
        return new ByteCursor(payload(record), 0);
    }

    MemorySegment payload(int record) {
        Header header = header(record);
        return memory.read(header.payload(), header.length());
    }

    /**
     * One entry for each row, in an order that does not show which node spooled what, or when.
     *
     * @param expected how many rows the index says that there are
     * @param payloadOrder for different payloads that share a hash, as some do among billions of rows
     */
    int[] sortedByContent(long expected, Comparator<MemorySegment> payloadOrder) {
        // Half of the hash and the offset fit in one long, and longs sort fast. Ties are then put right.
        long[] keys = sortByUpperHalf(keys(expected));
        var rows = new Rows(expected, keys.length);
        for (int from = 0, to; from < keys.length; from = to) {
            to = from + 1;
            while (to < keys.length && (keys[to] & UPPER_HALF) == (keys[from] & UPPER_HALF)) {
                to++;
            }
            if (to == from + 1) {
                int record = recordOf(keys[from]);
                rows.add(
                        record,
                        (keys[from] & HAS_COPIES) == 0 ? 1 : header(record).copies());
            } else {
                addTied(
                        Arrays.stream(keys, from, to)
                                .mapToObj(SpoolRecords::recordOf)
                                .sorted((left, right) -> compare(left, right, payloadOrder))
                                .toList(),
                        rows);
            }
        }
        return rows.all();
    }

    private long[] keys(long expected) {
        long[] keys = new long[Math.clamp(expected, 1, 1 + end / Long.BYTES)];
        int count = 0;
        for (int record = 0; record < end; ) {
            Header header = header(record);
            if (header.length() > end - header.payload()) {
                throw new IllegalStateException("A spooled record is damaged");
            }
            keys = count < keys.length ? keys : Arrays.copyOf(keys, 2 * count);
            keys[count++] = header.content() & UPPER_HALF | (header.copies() > 0 ? HAS_COPIES : 0) | record;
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

    private void addTied(List<Integer> tied, Rows rows) {
        for (int index = 0; index < tied.size(); index++) {
            Header header = header(tied.get(index));
            boolean fromAnotherNode = header.copies() > 0
                    && index > 0
                    && header(tied.get(index - 1)).content() == header.content();
            if (!fromAnotherNode) {
                rows.add(tied.get(index), Math.max(1, header.copies()));
            }
        }
    }

    private int compare(int left, int right, Comparator<MemorySegment> payloadOrder) {
        int order = Long.compare(header(left).content(), header(right).content());
        return order != 0 || payload(left).mismatch(payload(right)) < 0
                ? order
                : payloadOrder.compare(payload(left), payload(right));
    }

    private Header header(int record) {
        var cursor = new ByteCursor(memory.read(record, Math.min(HEADER_BYTES_MAX, end - record)), 0);
        long content = cursor.getLong();
        int length = cursor.getVarint();
        int copies = (length & 1) == 0 ? 0 : cursor.getVarint();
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

        void add(int record, int copies) {
            if (copies > expected - count) {
                throw new IllegalStateException("A spooled segment has more than its %d rows".formatted(expected));
            }
            if (copies > records.length - count) {
                records = Arrays.copyOf(records, Math.toIntExact(Math.min(expected, 2L * (count + copies))));
            }
            Arrays.fill(records, count, count + copies, record);
            count += copies;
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

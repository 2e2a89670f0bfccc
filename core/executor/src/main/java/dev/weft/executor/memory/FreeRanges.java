package dev.weft.executor.memory;

import java.util.Arrays;

/** The parts of an address space that are not in use. Neighbours are always joined. */
final class FreeRanges {
    static final long NO_ROOM = -1;

    record Range(long offset, long length) {
        boolean contains(long address) {
            return offset <= address && address < offset + length;
        }
    }

    /**
     * The starts of the free ranges, in ascending order. Arrays suffice: nearly every operation takes or frees a range,
     * and there are seldom more than a few hundred.
     */
    private long[] offsets = new long[16];

    private long[] lengths = new long[16];
    private int count;

    FreeRanges copy() {
        FreeRanges copy = new FreeRanges();
        copy.offsets = offsets.clone();
        copy.lengths = lengths.clone();
        copy.count = count;
        return copy;
    }

    /** Whether all of a range is free. */
    boolean covers(long offset, long length) {
        int found = Arrays.binarySearch(offsets, 0, count, offset);
        int index = found >= 0 ? found : -found - 2;
        return index >= 0 && offset + length <= offsets[index] + lengths[index];
    }

    /** Takes the lowest free range that is long enough, and returns its offset, or {@link #NO_ROOM}. */
    long takeLowest(long length) {
        for (int index = 0; index < count; index++) {
            if (lengths[index] >= length) {
                long offset = offsets[index];
                offsets[index] += length;
                shorten(index, length);
                return offset;
            }
        }
        return NO_ROOM;
    }

    long takeHighest(long length) {
        for (int index = count - 1; index >= 0; index--) {
            if (lengths[index] >= length) {
                long offset = offsets[index] + lengths[index] - length;
                shorten(index, length);
                return offset;
            }
        }
        return NO_ROOM;
    }

    /** Takes whatever is free from one offset up to another. */
    void takeBetween(long from, long to) {
        for (int index = count - 1; index >= 0 && from < to; index--) {
            long start = offsets[index];
            long end = start + lengths[index];
            if (start < to && from < end) {
                remove(index);
                if (to < end) {
                    add(to, end - to);
                }
                if (start < from) {
                    add(start, from - start);
                }
            }
        }
    }

    /** Frees a range, and returns the free range that it is now a part of. */
    Range add(long offset, long length) {
        int next = -Arrays.binarySearch(offsets, 0, count, offset) - 1;
        boolean joinsBefore = next > 0 && offsets[next - 1] + lengths[next - 1] == offset;
        boolean joinsAfter = next < count && offsets[next] == offset + length;
        if (joinsBefore) {
            lengths[next - 1] += length + (joinsAfter ? lengths[next] : 0);
            if (joinsAfter) {
                remove(next);
            }
            return new Range(offsets[next - 1], lengths[next - 1]);
        }
        if (!joinsAfter) {
            insertEmpty(next);
        }
        offsets[next] = offset;
        lengths[next] += length;
        return new Range(offset, lengths[next]);
    }

    private void shorten(int index, long length) {
        lengths[index] -= length;
        if (lengths[index] == 0) {
            remove(index);
        }
    }

    private void remove(int index) {
        count--;
        System.arraycopy(offsets, index + 1, offsets, index, count - index);
        System.arraycopy(lengths, index + 1, lengths, index, count - index);
    }

    private void insertEmpty(int index) {
        if (count == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * count);
            lengths = Arrays.copyOf(lengths, 2 * count);
        }
        System.arraycopy(offsets, index, offsets, index + 1, count - index);
        System.arraycopy(lengths, index, lengths, index + 1, count - index);
        lengths[index] = 0;
        count++;
    }
}

package dev.weft.executor.memory;

import java.util.Map;
import java.util.TreeMap;

/** The parts of an address space that are not in use. Neighbours are always joined. */
final class FreeRanges {
    static final long NO_ROOM = -1;

    record Range(long offset, long length) {
        boolean contains(long address) {
            return offset <= address && address < offset + length;
        }
    }

    private final TreeMap<Long, Long> lengths = new TreeMap<>();

    FreeRanges copy() {
        FreeRanges copy = new FreeRanges();
        copy.lengths.putAll(lengths);
        return copy;
    }

    /** Returns the offset, or {@link #NO_ROOM}. */
    long takeLowest(long length) {
        for (Map.Entry<Long, Long> range : lengths.entrySet()) {
            long offset = range.getKey();
            long left = range.getValue() - length;
            if (left >= 0) {
                lengths.remove(offset);
                if (left > 0) {
                    lengths.put(offset + length, left);
                }
                return offset;
            }
        }
        return NO_ROOM;
    }

    long takeHighest(long length) {
        for (Map.Entry<Long, Long> range : lengths.descendingMap().entrySet()) {
            long offset = range.getKey();
            long left = range.getValue() - length;
            if (left >= 0) {
                lengths.remove(offset);
                if (left > 0) {
                    lengths.put(offset, left);
                }
                return offset + left;
            }
        }
        return NO_ROOM;
    }

    /** Returns the free range that it is now a part of. */
    Range add(long offset, long length) {
        Long after = lengths.remove(offset + length);
        Range joined = new Range(offset, length + (after == null ? 0 : after));
        Map.Entry<Long, Long> before = lengths.lowerEntry(offset);
        if (before != null && before.getKey() + before.getValue() == offset) {
            joined = new Range(before.getKey(), before.getValue() + joined.length());
        }
        lengths.put(joined.offset(), joined.length());
        return joined;
    }
}

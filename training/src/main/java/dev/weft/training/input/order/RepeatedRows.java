package dev.weft.training.input.order;

import dev.weft.training.encoding.RowHashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * The rows whose hash occurs more often than one group holds. Different rows can share a hash, as vectors of small whole
 * numbers often do. Each of them is then listed by itself, and is known by the digest of its example.
 *
 * @param contents their hashes, ascending
 */
public record RepeatedRows(long[] contents, long[] digests, long[] copies) {
    public static final RepeatedRows NONE = new RepeatedRows(new long[0], new long[0], new long[0]);

    /** How many copies of one row have been counted. */
    public record Tally(long content, long digest, long copies) {}

    /** Adds up the tallies of several nodes. It is not thread-safe. */
    public static final class Totals {
        private final SortedMap<Long, SortedMap<Long, Long>> copiesByContentAndDigest = new TreeMap<>();

        public void add(Tally tally) {
            copiesByContentAndDigest
                    .computeIfAbsent(tally.content, _ -> new TreeMap<>())
                    .merge(tally.digest, tally.copies, Long::sum);
        }

        public RepeatedRows repeatedIn(Shuffle shuffle) {
            List<Tally> rows = new ArrayList<>();
            copiesByContentAndDigest.forEach((content, alike) -> {
                if (alike.values().stream().mapToLong(Long::longValue).sum() > shuffle.groupSize()) {
                    alike.forEach((digest, copies) -> rows.add(new Tally(content, digest, copies)));
                }
            });
            return new RepeatedRows(
                    rows.stream().mapToLong(Tally::content).toArray(),
                    rows.stream().mapToLong(Tally::digest).toArray(),
                    rows.stream().mapToLong(Tally::copies).toArray());
        }
    }

    public int size() {
        return contents.length;
    }

    /**
     * The position of a row, which is negative for one that is not listed.
     *
     * @param digest is asked only if the hash does not tell
     */
    public int indexOf(long content, LongSupplier digest) {
        int index = Arrays.binarySearch(contents, content);
        if (index < 0 || !sharesItsHash(index)) {
            return index;
        }
        long wanted = digest.getAsLong();
        int low = 0;
        for (int high = size() - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (contents[middle] < content || (contents[middle] == content && digests[middle] < wanted)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return contents[low] == content && digests[low] == wanted ? low : -1;
    }

    /** The hash by which a listed row is dealt and sorted. No other listed row has the same. */
    public long distinctContent(int index) {
        return sharesItsHash(index) ? RowHashes.combine(contents[index], digests[index]) : contents[index];
    }

    public boolean someShareAHash() {
        return IntStream.range(0, size()).anyMatch(this::sharesItsHash);
    }

    private boolean sharesItsHash(int index) {
        return (index > 0 && contents[index - 1] == contents[index])
                || (index + 1 < size() && contents[index + 1] == contents[index]);
    }
}

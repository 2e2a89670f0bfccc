package dev.weft.training.input.order;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The rows that have more copies than one group holds.
 *
 * @param contents their hashes, ascending
 */
public record RepeatedRows(long[] contents, long[] copies) {
    public static final RepeatedRows NONE = new RepeatedRows(new long[0], new long[0]);

    public static RepeatedRows among(long[] suspects, long[] copies, Shuffle shuffle) {
        int[] repeated = IntStream.range(0, suspects.length)
                .filter(suspect -> copies[suspect] > shuffle.groupSize())
                .toArray();
        return new RepeatedRows(
                Arrays.stream(repeated).mapToLong(suspect -> suspects[suspect]).toArray(),
                Arrays.stream(repeated).mapToLong(suspect -> copies[suspect]).toArray());
    }

    public int size() {
        return contents.length;
    }

    /** The position of a row's hash in {@code contents}, which is negative for a row that is not among them. */
    public int indexOf(long content) {
        return Arrays.binarySearch(contents, content);
    }
}

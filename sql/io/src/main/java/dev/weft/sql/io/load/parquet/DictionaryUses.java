package dev.weft.sql.io.load.parquet;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * Counts how often the lists of a column use the long and the short texts of their dictionary. A long text may stand in every place of
 * a list, but in most files it does not.
 */
final class DictionaryUses {
    private final int[] lengths;

    /** These two go by the number of bits in a text's length. */
    private final long[] uses = new long[Integer.SIZE];

    private final int[] longest = new int[Integer.SIZE];

    /** @param entries the dictionary's texts, each after its length */
    DictionaryUses(ByteBuffer entries) {
        IntStream.Builder found = IntStream.builder();
        while (entries.remaining() >= Integer.BYTES) {
            int length = entries.getInt();
            ThriftSkipper.skipBytes(entries, length);
            found.add(length);
        }
        lengths = found.build().toArray();
    }

    /** The most that so many of the uses can take together. */
    double bytesOf(long values) {
        double bytes = 0;
        long left = values;
        for (int bits = uses.length - 1; bits >= 0; bits--) {
            long taken = Math.min(left, uses[bits]);
            bytes += (double) taken * longest[bits];
            left -= taken;
        }
        return bytes;
    }

    /**
     * @param numbers one page's: their width in bits, and then runs that are either repeated or bit-packed
     * @param countMax how many there are, if the page has no NULL and no empty list
     */
    void add(ByteBuffer numbers, int countMax) {
        int width = numbers.hasRemaining() ? Byte.toUnsignedInt(numbers.get()) : 0;
        if (width > Integer.SIZE) {
            throw new IllegalArgumentException("a page's numbers are too wide");
        }
        if (width == 0) {
            use(0, countMax);
            return;
        }
        for (long left = countMax; left > 0 && numbers.hasRemaining(); ) {
            long header = ThriftSkipper.varint(numbers);
            long length = Math.min(left, header >>> 1);
            if ((header & 1) == 0) {
                addPacked(numbers, Math.ceilDiv(width, Byte.SIZE) * Byte.SIZE, 1, length);
                left -= length;
            } else {
                long packed = Math.min(left, length * Byte.SIZE);
                addPacked(numbers, width, packed, 1);
                left -= packed;
            }
        }
    }

    /** Some writers leave out the padding of the last run. */
    private void addPacked(ByteBuffer numbers, int width, long count, long usesOfEach) {
        long bits = 0;
        int available = 0;
        for (long left = count; left > 0; left--) {
            for (; available < width; available += Byte.SIZE) {
                if (!numbers.hasRemaining()) {
                    return;
                }
                bits |= Byte.toUnsignedLong(numbers.get()) << available;
            }
            use(bits & (1L << width) - 1, usesOfEach);
            bits >>>= width;
            available -= width;
        }
    }

    /** A number beyond the dictionary is padding, or else the reader will refuse it. */
    private void use(long number, long times) {
        if (number < lengths.length) {
            int length = lengths[(int) number];
            int bits = Integer.SIZE - Integer.numberOfLeadingZeros(length);
            uses[bits] += times;
            longest[bits] = Math.max(longest[bits], length);
        }
    }
}

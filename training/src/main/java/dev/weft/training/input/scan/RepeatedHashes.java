package dev.weft.training.input.scan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The hashes of the rows that a source may have more than once. It is a bit for each bucket of hashes, so its size is bounded, and
 * some single rows are taken along. That costs time and changes nothing, since each of those is then given the number 0.
 *
 * @param words those with a bit that is set, in their order
 */
public record RepeatedHashes(List<Word> words) {
    private static final int BUCKETS = 1 << 18;
    private static final int WORDS = BUCKETS / Long.SIZE;

    /** What the numbering holds of each different row. It cannot spill. */
    private static final int HELD_BYTES_OF_A_ROW = 96;

    /** The bits of 64 buckets, which together have so many different hashes. */
    record Word(int number, long bits, long hashes) {
        long heldBytes() {
            return Math.ceilDiv(hashes, Long.SIZE) * Long.bitCount(bits) * HELD_BYTES_OF_A_ROW;
        }
    }

    /** Some of the buckets, in the form in which they travel to the nodes. */
    @SuppressWarnings("ArrayRecordComponent") // They are never compared.
    public record Buckets(byte[] bits) {
        public static final Buckets NONE = new Buckets(new byte[0]);

        private static Buckets of(List<Word> words) {
            long[] bits = new long[WORDS];
            words.forEach(word -> bits[word.number] = word.bits);
            return new Buckets(BitSet.valueOf(bits).toByteArray());
        }

        public boolean isEmpty() {
            return bits.length == 0;
        }

        public boolean contains(long hash) {
            int bucket = (int) hash & (BUCKETS - 1);
            return bucket / Byte.SIZE < bits.length && (bits[bucket / Byte.SIZE] >> (bucket % Byte.SIZE) & 1) != 0;
        }
    }

    /** Is given each different hash of some words once. */
    static final class Counter {
        private final long[] bits = new long[WORDS];
        private final long[] hashes = new long[WORDS];

        void add(long hash, long copies) {
            hashes[wordOf(hash)]++;
            bits[wordOf(hash)] |= copies > 1 ? 1L << (hash & (Long.SIZE - 1)) : 0;
        }

        RepeatedHashes found() {
            return new RepeatedHashes(IntStream.range(0, WORDS)
                    .filter(word -> bits[word] != 0)
                    .mapToObj(word -> new Word(word, bits[word], hashes[word]))
                    .toList());
        }
    }

    static RepeatedHashes none() {
        return new RepeatedHashes(List.of());
    }

    /** @param parts of which no two have the same word */
    static RepeatedHashes union(Collection<RepeatedHashes> parts) {
        return new RepeatedHashes(parts.stream()
                .flatMap(part -> part.words.stream())
                .sorted(Comparator.comparingInt(Word::number))
                .toList());
    }

    static int wordOf(long hash) {
        return ((int) hash & (BUCKETS - 1)) / Long.SIZE;
    }

    Buckets all() {
        return Buckets.of(words);
    }

    /** Divides the buckets so that the rows of each part can be numbered in so much memory. */
    List<Buckets> parts(double heldBytesMax) {
        List<Buckets> parts = new ArrayList<>();
        for (int first = 0, next = 0; first < words.size(); first = next) {
            long bytes = words.get(next++).heldBytes();
            while (next < words.size() && bytes + words.get(next).heldBytes() <= heldBytesMax) {
                bytes += words.get(next++).heldBytes();
            }
            parts.add(Buckets.of(words.subList(first, next)));
        }
        return parts;
    }
}

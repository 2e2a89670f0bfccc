package dev.weft.training.input.scan;

import dev.weft.store.FileRef;
import dev.weft.training.encoding.RowHashes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;

/**
 * A Bloom filter of the hashes of some keys. Every row of the largest table is looked up, so all bits of a key are in one word, and
 * cost one miss of the cache. It takes about one in 200 other keys for its own, and more once it has reached its largest size.
 */
public final class KeyFilter {
    private static final int KEYS_OF_A_WORD = 4;
    private static final int BYTES_MAX = 128 << 20;
    private static final int WORDS_OF_A_PART_MIN = 32 << 10;
    private static final int PARTS_MAX = 128;
    private static final long SALT = 0x6B65_7973L;

    private final long[] words;

    /** @param bytesMax what a node can spare */
    KeyFilter(long keys, double bytesMax) {
        words = new long
                [Math.clamp(keys / KEYS_OF_A_WORD, 1, (int) Math.clamp(bytesMax, Long.BYTES, BYTES_MAX) / Long.BYTES)];
    }

    /** Each node reads the parts in another order, so that they do not all wait for the same holders. */
    KeyFilter(List<FileRef> parts, BiConsumer<FileRef, ByteBuffer> reader) {
        words = new long[Math.toIntExact(parts.stream().mapToLong(FileRef::size).sum() / Long.BYTES)];
        int first = ThreadLocalRandom.current().nextInt(parts.size());
        for (int turn = 0; turn < parts.size(); turn++) {
            int part = (first + turn) % parts.size();
            ByteBuffer bytes =
                    ByteBuffer.allocate(Math.toIntExact(parts.get(part).size()));
            reader.accept(parts.get(part), bytes);
            int start = Math.toIntExact(part * parts.getFirst().size() / Long.BYTES);
            bytes.clear().asLongBuffer().get(words, start, bytes.capacity() / Long.BYTES);
        }
    }

    synchronized void addAll(ByteBuffer keys) {
        while (keys.hasRemaining()) {
            long hash = RowHashes.combine(SALT, keys.getLong());
            words[wordOf(hash)] |= bitsOf(hash);
        }
    }

    public boolean mayContain(long key) {
        long hash = RowHashes.combine(SALT, key);
        return (~words[wordOf(hash)] & bitsOf(hash)) == 0;
    }

    private int wordOf(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, words.length);
    }

    private static long bitsOf(long hash) {
        return 1L << hash | 1L << (hash >> 6) | 1L << (hash >> 12) | 1L << (hash >> 18) | 1L << (hash >> 24);
    }

    /** Every node fetches all of it at once, so it is stored in about a part for each. */
    List<ByteBuffer> toParts(int nodes) {
        int each = Math.max(WORDS_OF_A_PART_MIN, Math.ceilDiv(words.length, Math.min(PARTS_MAX, nodes)));
        List<ByteBuffer> parts = new ArrayList<>();
        for (int first = 0; first < words.length; first += each) {
            int length = Math.min(each, words.length - first);
            parts.add(ByteBuffer.allocate(length * Long.BYTES));
            parts.getLast().asLongBuffer().put(words, first, length);
        }
        return parts;
    }
}

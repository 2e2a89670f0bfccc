package dev.weft.training.input.scan;

import dev.weft.training.encoding.RowHashes;
import java.nio.ByteBuffer;

/**
 * A Bloom filter of the hashes of some keys. Every row of the largest table is looked up, so all bits of a key are in one word, and
 * cost one miss of the cache. It takes about one in 200 other keys for its own, and more once it has reached its largest size.
 */
public final class KeyFilter {
    private static final int KEYS_OF_A_WORD = 4;
    private static final int BYTES_MAX = 128 << 20;
    private static final long SALT = 0x6B65_7973L;

    private final long[] words;

    /** @param bytesMax what a node can spare */
    KeyFilter(long keys, double bytesMax) {
        words = new long
                [Math.clamp(keys / KEYS_OF_A_WORD, 1, (int) Math.clamp(bytesMax, Long.BYTES, BYTES_MAX) / Long.BYTES)];
    }

    KeyFilter(byte[] stored) {
        words = new long[stored.length / Long.BYTES];
        ByteBuffer.wrap(stored).asLongBuffer().get(words);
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

    ByteBuffer toBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES);
        bytes.asLongBuffer().put(words);
        return bytes;
    }
}

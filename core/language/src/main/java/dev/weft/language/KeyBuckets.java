package dev.weft.language;

import dev.weft.tensor.Span;
import java.util.Arrays;

/**
 * Divides the keys among their owners. A key is a hash, and its leading bits are its bucket, so equal spans of buckets
 * hold about equally many keys, and sorted keys are sorted by bucket too.
 */
public final class KeyBuckets {
    private static final int BITS = 30;

    public static final Span ALL = Span.of(1 << BITS);

    private KeyBuckets() {}

    public static int of(long key) {
        return (int) (key >> (Long.SIZE - BITS)) + ALL.length() / 2;
    }

    public static Span share(int owner, int owners) {
        return new Span((int) ((long) ALL.length() * owner / owners), (int) ((owner + 1L) * ALL.length() / owners));
    }

    /** Which of some ascending keys lie in the buckets. */
    public static Span among(long[] keys, Span buckets) {
        return new Span(countBefore(keys, buckets.from()), countBefore(keys, buckets.to()));
    }

    private static int countBefore(long[] keys, int bucket) {
        if (bucket == ALL.to()) {
            return keys.length;
        }
        int found = Arrays.binarySearch(keys, (long) (bucket - ALL.length() / 2) << (Long.SIZE - BITS));
        return found >= 0 ? found : -found - 1;
    }
}

package dev.weft.executor;

import dev.weft.language.KeyedTable;
import dev.weft.tensor.Matrix;
import dev.weft.tensor.Span;

/** One node's share of a keyed table in a {@link FrozenVersion}. It offers the rows that changed since the last one. */
public interface FrozenRows {
    KeyedTable table();

    /** The {@linkplain dev.weft.language.KeyBuckets buckets} of keys that this share holds. */
    Span buckets();

    /** How many rows the share has in all. */
    long storedKeys();

    /**
     * The keys, in ascending order, whose rows changed since the version that the run kept before, or else the one that
     * it started from.
     */
    long[] changedKeys();

    /** The sum of the fingerprints that those rows had then, if they were stored. */
    long replacedFingerprint();

    /** Copies the rows of some of {@link #changedKeys}, with all slots side by side, as they are in this version. */
    void read(Span among, Matrix into);
}

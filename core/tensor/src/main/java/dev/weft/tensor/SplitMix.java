package dev.weft.tensor;

/**
 * SplitMix64 (Steele, Lea and Flood, 2014). Initial weights, dropout, the order of batches, fingerprints and generated
 * tables all depend on it, so it must never change.
 */
public final class SplitMix {
    /** What is added to get from one state of a sequence to the next. */
    public static final long STEP = 0x9e3779b97f4a7c15L;

    public static final long FIRST = 0xbf58476d1ce4e5b9L;
    public static final long SECOND = 0x94d049bb133111ebL;

    private SplitMix() {}

    /** The finaliser: a bijection in which every bit affects every other. */
    public static long mix(long x) {
        x = (x ^ (x >>> 30)) * FIRST;
        x = (x ^ (x >>> 27)) * SECOND;
        return x ^ (x >>> 31);
    }
}

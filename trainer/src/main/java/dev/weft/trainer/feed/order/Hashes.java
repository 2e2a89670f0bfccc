package dev.weft.trainer.feed.order;

/** The hash functions of the feed. Changing one changes every model's batches. */
public final class Hashes {
    static final long GOLDEN_RATIO = 0x9E37_79B9_7F4A_7C15L;

    private Hashes() {}

    /** The finaliser of SplitMix64: a bijection in which every bit affects every other. */
    public static long mix(long value) {
        value = (value ^ (value >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
        value = (value ^ (value >>> 27)) * 0x94D0_49BB_1331_11EBL;
        return value ^ (value >>> 31);
    }

    public static long combine(long hash, long value) {
        return mix(mix(hash + GOLDEN_RATIO) ^ value);
    }
}

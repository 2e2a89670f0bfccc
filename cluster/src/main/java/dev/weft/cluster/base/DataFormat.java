package dev.weft.cluster.base;

/**
 * The format of a node's folder and of a backup. The number must rise whenever something is stored that the release
 * before would misread or drop, which includes a new field of a record: unknown fields are ignored.
 * Older records reach this format by a {@code Migration}.
 */
public final class DataFormat {
    /** What this release writes. */
    public static final int CURRENT = 6;

    private static final int OLDEST = 1;

    private DataFormat() {}

    public static boolean isReadable(int format) {
        return OLDEST <= format && format <= CURRENT;
    }

    /** The end of a sentence about something whose format is not readable. */
    public static String describeUnreadable(int format) {
        return "has format %d, and this release reads formats %d to %d".formatted(format, OLDEST, CURRENT);
    }
}

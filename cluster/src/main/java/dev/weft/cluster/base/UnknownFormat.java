package dev.weft.cluster.base;

/**
 * Thrown for data that is intact, but was written in another release's format. Such data must be left as it is, and
 * never be taken for damage.
 */
public final class UnknownFormat extends ClusterException {
    private UnknownFormat(String message) {
        super(message);
    }

    /** @param what names the data, in words that can start a sentence */
    public static void check(String what, int found, int expected) {
        if (found != expected) {
            throw new UnknownFormat(
                    "%s has format %d, and this release reads format %d".formatted(what, found, expected));
        }
    }
}

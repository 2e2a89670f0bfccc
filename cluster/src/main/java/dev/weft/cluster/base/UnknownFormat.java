package dev.weft.cluster.base;

/** Something is whole, but was written by another release. It must be left as it is, and never be taken for damage. */
public final class UnknownFormat extends ClusterException {
    private UnknownFormat(String message) {
        super(message);
    }

    /** @param what as the start of a sentence */
    public static void check(String what, int found, int expected) {
        if (found != expected) {
            throw new UnknownFormat(
                    "%s has format %d, and this release reads format %d".formatted(what, found, expected));
        }
    }
}

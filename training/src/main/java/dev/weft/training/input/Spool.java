package dev.weft.training.input;

import dev.weft.store.FileRef;

/**
 * A spool holds the encoded examples of a range of iterations, in the store. This reference to one is about a hundred
 * bytes of JSON.
 */
public record Spool(long firstIteration, long lastIteration, FileRef index) {
    public boolean covers(long iteration) {
        return firstIteration <= iteration && iteration <= lastIteration;
    }
}

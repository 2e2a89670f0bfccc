package dev.weft.training.input;

import dev.weft.store.FileRef;

/** Where the batches of a range of iterations are. It is about a hundred bytes of JSON. */
public record Spool(long firstIteration, long lastIteration, FileRef index) {
    public boolean covers(long iteration) {
        return firstIteration <= iteration && iteration <= lastIteration;
    }
}

package dev.weft.tensor;

import java.util.concurrent.atomic.AtomicLong;

/** What this process holds outside the heap, by purpose. The JVM's own figures leave all of it out. */
public enum NativeUse {
    /** The pages of jobs' pools that have been used and not given back. */
    BLOCKS,
    /** The examples that jobs have loaded, unless the operating system pages them. */
    EXAMPLES,
    /** The kernels' working memory, which each thread keeps until it ends. */
    SCRATCH,
    /** The weights that scoring has cached. */
    WEIGHTS;

    @SuppressWarnings("ImmutableEnumChecker") // The figure belongs to the process.
    private final AtomicLong bytes = new AtomicLong();

    /** @param change negative for memory that is given back */
    public void add(long change) {
        bytes.addAndGet(change);
    }

    public long bytes() {
        return bytes.get();
    }
}

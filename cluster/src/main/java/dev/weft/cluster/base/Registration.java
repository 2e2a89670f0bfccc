package dev.weft.cluster.base;

/** A handle on a listener or a background task. Closing it stops the calls. */
public interface Registration extends AutoCloseable {
    @Override
    void close();
}

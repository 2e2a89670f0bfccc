package dev.weft.cluster.base;

/** A listener's place in a list. Closing it stops the calls. */
public interface Registration extends AutoCloseable {
    @Override
    void close();
}

package dev.weft.store.backup;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.function.Consumer;

/** A place that all nodes share: a mounted folder, or a folder on S3. A name has at most one slash, and any thread may call. */
public interface BackupTarget extends AutoCloseable {
    /** @param modified by the target's own clock */
    record Item(String name, long size, Instant modified) {}

    /** Bytes that can be read from any position, and more than once. */
    interface Content {
        void read(long position, ByteBuffer into);
    }

    /** Makes the place if need be, and returns whether it holds nothing. */
    boolean prepare() throws IOException;

    /** Shows what is in a folder, by the names within it. A folder that does not exist is empty. */
    void list(String folder, Consumer<Item> visitor) throws IOException;

    /** Creates or replaces an item, which appears whole or not at all. A crash may leave one of a longer name. */
    void put(String name, long size, Content content) throws IOException;

    default void put(String name, byte[] bytes) throws IOException {
        put(name, bytes.length, (position, into) -> into.put(bytes, (int) position, into.remaining()));
    }

    /** @throws NoSuchFileException if there is no such item */
    InputStream open(String name) throws IOException;

    default boolean has(String name) throws IOException {
        try {
            open(name).close();
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Does nothing if there is no such item. Returns false if a request had no answer, and so may delete the name once more later. */
    boolean delete(String name) throws IOException;

    /** Makes what was put into a folder, or deleted from it, survive a power loss. */
    default void sync(String folder) throws IOException {}

    @Override
    default void close() {}
}

package dev.weft.store.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;

/** One flat directory. Bytes survive a power loss after {@link Output#sync}, and names after {@link #syncNames}. */
public interface Disk {
    Output create(String name) throws IOException;

    /** @throws NoSuchFileException if there is no such file */
    Input open(String name) throws IOException;

    /** Atomically replaces any file that has the new name. */
    void rename(String from, String to) throws IOException;

    /** Deletes a file, or does nothing if there is no such file. */
    void delete(String name) throws IOException;

    List<String> list() throws IOException;

    void syncNames() throws IOException;

    long freeBytes() throws IOException;

    interface Output extends Closeable {
        /** Appends all the remaining bytes. */
        void write(ByteBuffer bytes) throws IOException;

        void sync() throws IOException;
    }

    interface Input extends Closeable {
        long size() throws IOException;

        /** Fills the buffer or fails. */
        void read(long position, ByteBuffer into) throws IOException;
    }
}

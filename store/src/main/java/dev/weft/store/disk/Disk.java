package dev.weft.store.disk;

import dev.weft.cluster.base.DiskRoom;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * One directory. Bytes survive a power loss after {@link Output#sync}, and names after {@link #syncNames}. A name with
 * slashes lies in folders, which a rename makes when they are needed.
 */
public interface Disk {
    Output create(String name) throws IOException;

    /** @throws NoSuchFileException if there is no such file */
    Input open(String name) throws IOException;

    /** Atomically replaces any file that has the new name. */
    void rename(String from, String to) throws IOException;

    /** Deletes a file or an empty folder, or does nothing if there is none. */
    void delete(String name) throws IOException;

    List<String> list() throws IOException;

    /** The names in a folder, or none if there is no such folder. They are read as they are needed; close the stream. */
    Stream<String> list(String folder) throws IOException;

    void syncNames() throws IOException;

    /** How many bytes hold nothing. */
    long freeBytes() throws IOException;

    default DiskRoom room() throws IOException {
        return new DiskRoom(this::freeBytes);
    }

    /** Tells this disk from the others of its machine, if other nodes may have their directories on it too. */
    default OptionalLong device() {
        return OptionalLong.empty();
    }

    interface Output extends Closeable {
        /** Appends all the remaining bytes. */
        void write(ByteBuffer bytes) throws IOException;

        void sync() throws IOException;
    }

    interface Input extends Closeable {
        long size() throws IOException;

        /** Says that these bytes are about to be read, and perhaps none behind them. */
        default void expect(long position, long length) {}

        /** Fills the buffer or fails. */
        void read(long position, ByteBuffer into) throws IOException;
    }
}

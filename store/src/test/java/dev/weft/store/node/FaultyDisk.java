package dev.weft.store.node;

import dev.weft.cluster.base.DiskRoom;
import dev.weft.store.disk.Disk;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** A real disk that can be told to be full, to fail its reads, its writes or its deletions, or to run out of memory just after a rename. */
final class FaultyDisk implements Disk {
    volatile boolean full;
    volatile boolean failsReads;
    volatile boolean failsWrites;
    volatile boolean failsDeletions;
    volatile boolean runsOutOfMemory;

    /** Whether other nodes have their directories on it too. */
    volatile boolean shared;

    volatile DiskRoom.Gauge room;

    /** Runs before a file is opened or made, and may hold that up. */
    volatile Runnable beforeOpening = () -> {};

    private final Disk real;

    FaultyDisk(Disk real) {
        this.real = real;
        this.room = real::freeBytes;
    }

    @Override
    public Output create(String name) throws IOException {
        failIf(failsWrites);
        beforeOpening.run();
        return real.create(name);
    }

    @Override
    public Input open(String name) throws IOException {
        failIf(failsReads);
        beforeOpening.run();
        return real.open(name);
    }

    @Override
    public void rename(String from, String to) throws IOException {
        real.rename(from, to);
        if (runsOutOfMemory) {
            throw new OutOfMemoryError("Java heap space");
        }
    }

    @Override
    public void delete(String name) throws IOException {
        failIf(failsDeletions);
        real.delete(name);
    }

    @Override
    public List<String> list() throws IOException {
        return real.list();
    }

    @Override
    public Stream<String> list(String folder) throws IOException {
        return real.list(folder);
    }

    @Override
    public void syncNames() throws IOException {
        real.syncNames();
    }

    @Override
    public long freeBytes() throws IOException {
        return full ? 0 : room.emptyBytes();
    }

    @Override
    public OptionalLong device() {
        return shared ? real.device() : OptionalLong.empty();
    }

    private static void failIf(boolean fails) throws IOException {
        if (fails) {
            throw new IOException("Input/output error");
        }
    }
}

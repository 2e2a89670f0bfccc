package dev.weft.training.simulation.world;

import dev.weft.store.disk.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** A disk that forgets, with the power, whatever was not synced. */
public final class MemoryDisk implements Disk {
    private final World world;
    private final Server server;
    private SortedMap<String, Inode> names = new TreeMap<>();
    private SortedMap<String, Inode> durableNames = new TreeMap<>();

    public boolean full;

    MemoryDisk(World world, Server server) {
        this.world = world;
        this.server = server;
    }

    void losePower() {
        names = new TreeMap<>(durableNames);
        names.values().forEach(inode -> inode.cached = inode.durable);
    }

    /** Installed copies never change, so the backup can share them. */
    public MemoryDisk backUp() {
        var backup = new MemoryDisk(world, server);
        backup.durableNames.putAll(durableNames);
        backup.names.putAll(durableNames);
        return backup;
    }

    public boolean has(String name) {
        return names.containsKey(name);
    }

    @Override
    public Output create(String name) {
        names.put(name, new Inode());
        return names.get(name);
    }

    @Override
    public Input open(String name) throws IOException {
        if (!has(name)) {
            throw new NoSuchFileException(name);
        }
        return names.get(name);
    }

    @Override
    public void rename(String from, String to) {
        names.put(to, names.remove(from));
    }

    @Override
    public void delete(String name) {
        if (names.remove(name) != null) {
            world.witness.deleted(server, name);
        }
    }

    @Override
    public List<String> list() {
        return List.copyOf(names.keySet());
    }

    @Override
    public void syncNames() {
        names.forEach((name, inode) -> {
            if (durableNames.get(name) != inode && inode.cached == inode.durable) {
                world.witness.synced(server, name);
            }
        });
        durableNames = new TreeMap<>(names);
    }

    @Override
    public long freeBytes() {
        return full ? 0 : Long.MAX_VALUE;
    }

    private final class Inode implements Input, Output {
        private byte[] cached = new byte[0];
        private byte[] durable = new byte[0];

        @Override
        public void write(ByteBuffer bytes) {
            int end = cached.length;
            cached = Arrays.copyOf(cached, end + bytes.remaining());
            bytes.get(cached, end, bytes.remaining());
        }

        @Override
        public void sync() {
            world.scheduler.pass(world.upTo(Duration.ofMillis(world.hollow ? 1_000 : 40)));
            durable = cached;
        }

        @Override
        public long size() {
            return cached.length;
        }

        @Override
        public void read(long position, ByteBuffer into) throws IOException {
            if (position + into.remaining() > size()) {
                throw new EOFException();
            }
            into.put(cached, (int) position, into.remaining());
        }

        @Override
        public void close() {}
    }
}

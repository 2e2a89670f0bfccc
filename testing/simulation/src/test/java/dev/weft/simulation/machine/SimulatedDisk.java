package dev.weft.simulation.machine;

import dev.weft.cluster.base.DiskReserve;
import dev.weft.store.disk.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A disk in memory that forgets whatever was not synced, and that drops the dirty pages when a sync fails, as Linux does. */
public final class SimulatedDisk {
    /** What a process that has mounted the disk lets the simulation see and delay. */
    public interface Observer {
        /** Takes the time that syncing a file takes. */
        default void duringSync() {}

        default void duringRead() {}

        /** The file's name and contents have both become durable. */
        default void synced(String name) {}

        default void deleted(String name) {}
    }

    private static final class Inode {
        byte[] cached = new byte[0];
        byte[] durable = new byte[0];
        boolean pagesDropped;
        boolean rotten;
    }

    private SortedMap<String, Inode> names = new TreeMap<>();
    private SortedMap<String, Inode> durableNames = new TreeMap<>();
    public boolean full;

    /** How many bytes it holds above its reserve while it is full. Without that, not even the reserve is free. */
    private OptionalLong capacity = OptionalLong.empty();

    /** Whether no file can be opened or made. The names can still be listed, as from a cache. */
    public boolean dead;

    public boolean failNextSync;
    public boolean failNextSyncOfNames;

    /** Has another program take all but the reserve and so many bytes. */
    public void fillNearly(long spareBytes) {
        full = true;
        capacity = OptionalLong.of(usedBytes() + spareBytes);
    }

    public void unfill() {
        full = false;
        capacity = OptionalLong.empty();
    }

    private long usedBytes() {
        return names.values().stream().mapToLong(inode -> inode.cached.length).sum();
    }

    public void losePower() {
        names = new TreeMap<>(durableNames);
        names.values().forEach(inode -> inode.cached = inode.durable);
    }

    public List<String> names() {
        return List.copyOf(names.keySet());
    }

    public boolean has(String name) {
        return names.containsKey(name);
    }

    /** Whether the file is there now, whole, and would be after a power loss. */
    public boolean keepsSafely(String name) {
        Inode inode = names.get(name);
        return !dead
                && inode != null
                && inode == durableNames.get(name)
                && !inode.rotten
                && inode.cached == inode.durable;
    }

    /** Like {@link #keepsSafely}, but the file may be in any folder, or on its way to one. */
    public boolean keepsSafelyAnywhere(String name) {
        return !dead
                && names.entrySet().stream()
                        .filter(file ->
                                file.getKey().equals(name) || file.getKey().endsWith("/" + name))
                        .map(Map.Entry::getValue)
                        .anyMatch(inode ->
                                durableNames.containsValue(inode) && !inode.rotten && inode.cached == inode.durable);
    }

    public byte[] contents(String name) {
        return names.get(name).cached;
    }

    public void overwrite(String name, byte[] contents) {
        Inode inode = names.get(name);
        inode.cached = contents;
        inode.durable = contents;
        inode.rotten = true;
    }

    /** Takes a file away, if it is there, without the knowledge of the process that has mounted the disk. */
    public void lose(String name) {
        names.remove(name);
        durableNames.remove(name);
    }

    public void flipBit(String name, int position) {
        byte[] contents = contents(name).clone();
        contents[position] ^= 4;
        overwrite(name, contents);
    }

    /** The disk as a backup taken now would have it. */
    public SimulatedDisk backUp() {
        var backup = new SimulatedDisk();
        durableNames.forEach((name, inode) -> {
            var copy = new Inode();
            copy.durable = inode.durable;
            copy.rotten = inode.rotten;
            backup.durableNames.put(name, copy);
        });
        backup.losePower();
        return backup;
    }

    public Disk mount() {
        return mount(new Observer() {});
    }

    public Disk mount(Observer observer) {
        return new Mount(observer);
    }

    private void requireAlive() throws IOException {
        if (dead) {
            throw new IOException("Input/output error");
        }
    }

    private final class Mount implements Disk {
        private final Observer observer;

        Mount(Observer observer) {
            this.observer = observer;
        }

        @Override
        public Output create(String name) throws IOException {
            requireAlive();
            names.put(name, new Inode());
            return new Handle(names.get(name), observer);
        }

        @Override
        public Input open(String name) throws IOException {
            requireAlive();
            if (!names.containsKey(name)) {
                throw new NoSuchFileException(name);
            }
            return new Handle(names.get(name), observer);
        }

        @Override
        public void rename(String from, String to) throws IOException {
            if (!names.containsKey(from)) {
                throw new NoSuchFileException(from);
            }
            names.put(to, names.remove(from));
        }

        @Override
        public void delete(String name) {
            if (names.remove(name) != null) {
                observer.deleted(name);
            }
        }

        @Override
        public List<String> list() {
            return names();
        }

        @Override
        public Stream<String> list(String folder) {
            return names().stream()
                    .filter(name -> name.startsWith(folder + "/"))
                    .map(name -> name.substring(folder.length() + 1).replaceFirst("/.*", ""))
                    .distinct();
        }

        @Override
        public void syncNames() throws IOException {
            if (failNextSyncOfNames) {
                failNextSyncOfNames = false;
                throw new IOException("Input/output error");
            }
            names.forEach((name, inode) -> {
                if (durableNames.get(name) != inode && inode.cached == inode.durable) {
                    observer.synced(name);
                }
            });
            durableNames = new TreeMap<>(names);
        }

        @Override
        public long freeBytes() {
            if (capacity.isPresent()) {
                return DiskReserve.BYTES + capacity.getAsLong() - usedBytes();
            }
            return full ? 0 : Long.MAX_VALUE;
        }
    }

    private final class Handle implements Disk.Input, Disk.Output {
        private final Inode inode;
        private final Observer observer;

        Handle(Inode inode, Observer observer) {
            this.inode = inode;
            this.observer = observer;
        }

        @Override
        public void write(ByteBuffer bytes) {
            int end = inode.cached.length;
            inode.cached = Arrays.copyOf(inode.cached, end + bytes.remaining());
            bytes.get(inode.cached, end, bytes.remaining());
        }

        @Override
        public void sync() throws IOException {
            observer.duringSync();
            requireAlive();
            if (failNextSync) {
                failNextSync = false;
                inode.pagesDropped = true;
                throw new IOException("Input/output error");
            }
            inode.durable = inode.pagesDropped ? inode.durable : inode.cached;
        }

        @Override
        public long size() {
            return inode.cached.length;
        }

        @Override
        public void read(long position, ByteBuffer into) throws IOException {
            observer.duringRead();
            if (position + into.remaining() > size()) {
                throw new EOFException();
            }
            into.put(inode.cached, (int) position, into.remaining());
        }

        @Override
        public void close() {}
    }
}

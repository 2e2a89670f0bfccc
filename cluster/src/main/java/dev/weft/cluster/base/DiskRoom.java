package dev.weft.cluster.base;

import com.google.common.math.LongMath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The room on a disk. Files that are kept only while nothing needs their place count as free, so whoever writes must
 * first {@link #make} the room real.
 */
public final class DiskRoom {
    /** This much more is freed than is lacking, so that a steady writer does not have to ask at every step. */
    private static final long SLACK_BYTES = 8 << 20;

    /** Room belongs to a device, and not to whichever part of the process writes there. */
    private static final Map<Long, List<Yielding>> YIELDING_BY_DEVICE = new ConcurrentHashMap<>();

    /** Tells how many bytes of a disk hold nothing. */
    public interface Gauge {
        long emptyBytes() throws IOException;
    }

    /** Files that give way to any other. */
    public interface Yielding {
        long bytes();

        /** Deletes files of at least so many bytes, if there are any, and returns how many bytes that has freed. */
        long giveUp(long bytes);
    }

    private final Gauge disk;
    private final List<Yielding> yielding;

    /** The room on a disk that nothing else in this process writes to. */
    public DiskRoom(Gauge disk) {
        this(disk, new CopyOnWriteArrayList<>());
    }

    private DiskRoom(Gauge disk, List<Yielding> yielding) {
        this.disk = disk;
        this.yielding = yielding;
    }

    /** The room on the disk on which the directory lies just now. */
    public static DiskRoom under(Path directory) throws IOException {
        return new DiskRoom(
                Files.getFileStore(directory)::getUsableSpace,
                YIELDING_BY_DEVICE.computeIfAbsent(deviceOf(directory), _ -> new CopyOnWriteArrayList<>()));
    }

    /** The number by which this machine knows the directory's file system. */
    public static long deviceOf(Path directory) throws IOException {
        return (Long) Files.getAttribute(directory, "unix:dev");
    }

    /** Counts some files as free. Those that were added first give way first. */
    public Registration add(Yielding files) {
        yielding.add(files);
        return () -> yielding.remove(files);
    }

    public long freeBytes() throws IOException {
        // Some file systems call themselves endless.
        return LongMath.saturatedAdd(
                disk.emptyBytes(), yielding.stream().mapToLong(Yielding::bytes).sum());
    }

    /** Empties so many bytes of the disk if it can, and returns how many are empty then. */
    public long make(long wantedBytes) throws IOException {
        long empty = disk.emptyBytes();
        // Some file systems take a while to show a deletion, so what is freed is counted rather than measured.
        for (Yielding files : yielding) {
            if (empty < wantedBytes) {
                empty += files.giveUp(wantedBytes - empty + SLACK_BYTES);
            }
        }
        return empty;
    }
}

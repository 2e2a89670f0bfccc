package dev.weft.cluster.base;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Tells how much of this JVM's heap is taken by live objects, as opposed to garbage. */
public final class Heap {
    public static final long BYTES = Runtime.getRuntime().maxMemory();
    private static final int LIVE_PERCENT_MAX = 78;

    private static final int CROWDED_PERCENT = 88;

    private static final long BYTES_PER_QUERY_CORE = 256 << 20;

    /**
     * G1's space for new objects, which grows to take whatever is free, so its size says nothing about pressure. It is
     * absent under the serial collector, where that space is fixed.
     */
    private static final Optional<MemoryPoolMXBean> ELASTIC_EDEN = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getName().contains("Eden") && pool.getUsage().getMax() < 0)
            .findFirst();

    /** The serial collector's space for old objects. */
    private static final Optional<MemoryPoolMXBean> TENURED = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getName().contains("Tenured"))
            .findFirst();

    private static final long CAPACITY_BYTES_MIN =
            TENURED.map(pool -> pool.getUsage().getMax()).orElse(BYTES);

    /** Null unless they are kept. */
    private static volatile SpareRegions spare;

    /**
     * The serial collector's space for old objects.
     *
     * @param sizeBytes what it holds without growing
     * @param survivedBytes what its last collection left
     * @param sinceCollection its age, if it was never collected
     */
    public record OldSpace(
            long usedBytes, long sizeBytes, long survivedBytes, Duration age, Duration sinceCollection) {}

    private Heap() {}

    /** How many of a node's cores run queries. Each of their threads allocates between two looks at the heap, so a small heap bears only a few. */
    public static int queryCores(int cores) {
        return (int) Math.min(cores, Math.max(2, BYTES / BYTES_PER_QUERY_CORE));
    }

    public static int queryThreads(int cores) {
        return Math.max(4, 2 * queryCores(cores));
    }

    /** Must be called often, or the collector takes the spare regions for want of use. It allocates nothing. */
    public static void keepSpareRegions() {
        if (spare != null) {
            spare.areSpent();
        }
    }

    /** Under G1, has a heap without free regions count as full, while there is still room for the queries of so many cores to stop. */
    public static void takeSpareRegions(int cores) {
        if (ELASTIC_EDEN.isPresent()) {
            spare = new SpareRegions(
                    Integer.parseInt(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                            .getVMOption("G1HeapRegionSize")
                            .getValue()),
                    queryThreads(cores));
        }
    }

    /**
     * Whether the heap is nearly full, garbage included. The check is cheap. When it is true, the collector is close to
     * a full collection anyway.
     */
    public static boolean isCrowded() {
        return spare != null && spare.areSpent() || isFullerThan(CROWDED_PERCENT, 0);
    }

    /** Whether objects and old garbage take more than a share of what the heap can hold, apart from so many bytes. The check is cheap. */
    public static boolean isFullerThan(int percent, long exceptBytes) {
        long used = usedBytes() - exceptBytes;
        return used > leastCapacityBytes() * percent / 100
                && used - ELASTIC_EDEN.map(eden -> eden.getUsage().getUsed()).orElse(0L)
                        > capacityBytes() * percent / 100;
    }

    /**
     * What the heap can surely hold just now, which is found without allocating. After a full collection that leaves little room, it is
     * all that the heap can hold.
     */
    public static long leastCapacityBytes() {
        return Math.max(CAPACITY_BYTES_MIN, Runtime.getRuntime().totalMemory());
    }

    /** The most live objects that leave the collector room to work. */
    public static long liveBytesMax() {
        return capacityBytes() * LIVE_PERCENT_MAX / 100;
    }

    /**
     * What the heap can hold just now. The serial collector enlarges its space for new objects only while that is empty, so a
     * heap that fills quickly is full well before its limit.
     */
    private static long capacityBytes() {
        return TENURED.map(MemoryPoolMXBean::getUsage)
                .map(old -> Runtime.getRuntime().totalMemory() - old.getCommitted() + old.getMax())
                .orElse(BYTES);
    }

    /**
     * Whether live objects nearly fill the heap. The check is cheap unless the heap is crowded, when it forces a
     * collection.
     */
    public static boolean isFull() {
        return isCrowded() && liveBytes() > liveBytesMax();
    }

    /** Measures the live objects, which stops all threads for a full collection. If they are many and leave no regions free, they count as the whole heap. */
    public static long liveBytes() {
        System.gc();
        long used = usedBytes();
        return spare == null || spare.renew() || used < BYTES / 2 ? used : BYTES;
    }

    /** It is absent under another collector. */
    public static Optional<OldSpace> oldSpace() {
        return TENURED.map(pool -> {
            Duration age =
                    Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime());
            long collectedAt = ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
                    .filter(collector -> List.of(collector.getMemoryPoolNames()).contains(pool.getName()))
                    .map(GarbageCollectorMXBean::getLastGcInfo)
                    .filter(Objects::nonNull)
                    .mapToLong(GcInfo::getEndTime)
                    .max()
                    .orElse(0);
            MemoryUsage now = pool.getUsage();
            return new OldSpace(
                    now.getUsed(),
                    now.getCommitted(),
                    pool.getCollectionUsage().getUsed(),
                    age,
                    age.minusMillis(collectedAt));
        });
    }

    /** What all objects take, with the garbage since the last collection. */
    public static long usedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    /** Whether so many more live bytes would leave the collector room to work. Only a near miss costs a collection. */
    public static boolean hasRoomFor(long bytes) {
        return usedBytes() + bytes <= liveBytesMax() || liveBytes() + bytes <= liveBytesMax();
    }
}

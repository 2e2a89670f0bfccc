package dev.weft.cluster.base;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.Optional;

/** How full this JVM's heap really is. */
public final class Heap {
    public static final long BYTES = Runtime.getRuntime().maxMemory();
    public static final long LIVE_BYTES_MAX = BYTES * 78 / 100;

    private static final long CROWDED_BYTES = BYTES * 88 / 100;
    private static final String FREE_PERCENT_MAX = "MaxHeapFreeRatio";

    /** G1 lets new objects take whatever is free, so their garbage says nothing. The serial collector's room for them is fixed. */
    private static final Optional<MemoryPoolMXBean> ELASTIC_EDEN = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getName().contains("Eden") && pool.getUsage().getMax() < 0)
            .findFirst();

    private Heap() {}

    /** Cheap, and counts garbage too. By then the collector is close to a full collection of its own. */
    public static boolean isCrowded() {
        long used = usedBytes();
        return used > CROWDED_BYTES
                && used - ELASTIC_EDEN.map(eden -> eden.getUsage().getUsed()).orElse(0L) > CROWDED_BYTES;
    }

    /** Of live objects. Cheap unless it is crowded. */
    public static boolean isFull() {
        return isCrowded() && liveBytes() > LIVE_BYTES_MAX;
    }

    /** Stops the world for a full collection. */
    public static long liveBytes() {
        System.gc();
        return usedBytes();
    }

    /** Stops the world, and gives back all but twice the live data. To do that after every full collection would cost speed. */
    public static void shrink() {
        var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        String usual = options.getVMOption(FREE_PERCENT_MAX).getValue();
        options.setVMOption(FREE_PERCENT_MAX, "50");
        System.gc();
        options.setVMOption(FREE_PERCENT_MAX, usual);
    }

    private static long usedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}

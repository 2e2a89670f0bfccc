package dev.weft.cluster.base;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells when G1 has run out of regions, which no count of bytes does: arrays of a few megabytes leave up to a third of each region unused.
 * A few regions are held softly, so the collector takes them back before it fails anybody's allocation. That is the sign, and it also
 * leaves room in which to stop a query.
 */
final class SpareRegions {
    /** Packing anew may waste one, and the node needs the rest to go on. */
    private static final int REGIONS_OF_NODE = 3;

    /** So many threads that are past their check may still fill a region. */
    private static final int THREADS_PER_REGION = 2;

    private static final int FURTHER_TRIAL_REGIONS = 2;

    private final int wanted;
    private final int regionBytes;
    private volatile List<SoftReference<byte[]>> held;

    SpareRegions(int regionBytes, int threads) {
        this.wanted = REGIONS_OF_NODE + Math.ceilDiv(threads, THREADS_PER_REGION);
        this.regionBytes = regionBytes;
        this.held = take(wanted);
    }

    /** Asking allocates nothing, and keeps the collector from taking them for want of use. */
    boolean areSpent() {
        return anyIsGone(held);
    }

    /** Returns whether they are held, or could be taken again with some to spare. One huge array spends them too. */
    synchronized boolean renew() {
        if (areSpent()) {
            List<SoftReference<byte[]>> trial = take(wanted + FURTHER_TRIAL_REGIONS);
            if (!anyIsGone(trial)) {
                held = List.copyOf(trial.subList(0, wanted));
            }
        }
        return !areSpent();
    }

    /** An array of over half a region gets a region to itself. */
    private List<SoftReference<byte[]>> take(int count) {
        List<SoftReference<byte[]>> regions = new ArrayList<>();
        while (regions.size() < count && !anyIsGone(regions)) {
            regions.add(new SoftReference<>(new byte[regionBytes / 2]));
        }
        return regions;
    }

    private static boolean anyIsGone(List<SoftReference<byte[]>> regions) {
        boolean gone = false;
        for (int index = 0; index < regions.size(); index++) {
            gone |= regions.get(index).get() == null;
        }
        return gone;
    }
}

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
    /** Threads that are past their check may still fill two, packing anew may waste one, and the node needs the rest to go on. */
    private static final int REGIONS = 5;

    private static final int TRIAL_REGIONS = REGIONS + 2;

    private final int regionBytes;
    private volatile List<SoftReference<byte[]>> held;

    SpareRegions(int regionBytes) {
        this.regionBytes = regionBytes;
        this.held = take(REGIONS);
    }

    /** Asking allocates nothing, and keeps the collector from taking them for want of use. */
    boolean areSpent() {
        return anyIsGone(held);
    }

    /** Returns whether they are held, or could be taken again with some to spare. One huge array spends them too. */
    synchronized boolean renew() {
        if (areSpent()) {
            List<SoftReference<byte[]>> trial = take(TRIAL_REGIONS);
            if (!anyIsGone(trial)) {
                held = List.copyOf(trial.subList(0, REGIONS));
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

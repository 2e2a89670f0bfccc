package dev.weft.training.job.layout;

import dev.weft.executor.RunProfile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** The times of an attempt's latest iterations on each of its nodes. The more nodes there are, the fewer iterations it holds. */
public final class IterationLog {
    static final int ENTRIES_MAX = 40_000;
    private static final int ENTRIES_PER_NODE_MAX = 1_000;

    /** For each place, the last version that was made without it. */
    private final List<Long> fromVersions = new ArrayList<>();

    private RunProfile[] latest = {};
    private final Deque<IterationTime> times = new ArrayDeque<>();

    public IterationLog(int nodes, long fromVersion) {
        growTo(nodes, fromVersion);
    }

    public synchronized void growTo(int nodes, long fromVersion) {
        fromVersions.addAll(Collections.nCopies(nodes - latest.length, fromVersion));
        latest = Arrays.copyOf(latest, nodes);
    }

    /**
     * Returns what the node has done in the iterations since its last report, if it has finished any.
     *
     * @param total all that the node had done when it finished some iteration
     */
    public synchronized Optional<RunProfile> add(int place, RunProfile total) {
        RunProfile lately = latest[place] == null ? total : total.since(latest[place]);
        if (lately.iterations() > 0) {
            latest[place] = total;
            times.add(IterationTime.of(place, fromVersions.get(place) + total.iterations(), lately));
        }
        if (times.size() > Math.min(ENTRIES_MAX, ENTRIES_PER_NODE_MAX * latest.length)) {
            times.removeFirst();
        }
        return Optional.of(lately).filter(_ -> lately.iterations() > 0);
    }

    public synchronized List<IterationTime> times() {
        return List.copyOf(times);
    }
}

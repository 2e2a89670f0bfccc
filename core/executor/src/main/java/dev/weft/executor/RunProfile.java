package dev.weft.executor;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/**
 * What one node has done since its run began.
 *
 * @param seconds summed over threads: processor time, but elapsed time for waiting, being displaced and commits
 * @param flops of the products
 * @param bytesSentTo by the id of the node that they went to
 * @param path the seconds of each part of the {@link CriticalPath} that ended its latest iteration
 * @param shifts how often tiles have changed hands
 */
public record RunProfile(
        double elapsedSeconds,
        int threads,
        long iterations,
        Map<Activity, Double> seconds,
        double flops,
        Map<String, Long> bytesSentTo,
        long bytesReceived,
        long peakMemoryBytes,
        Spills spills,
        double recomputedFlops,
        Map<CriticalPath.Part, Double> path,
        int shifts) {
    /** @param seconds spent on the disk, which are also a part of whatever needed the memory */
    public record Spills(long bytesWritten, long bytesRead, double seconds) {
        public static final Spills NONE = new Spills(0, 0, 0);

        Spills since(Spills earlier) {
            return new Spills(
                    bytesWritten - earlier.bytesWritten, bytesRead - earlier.bytesRead, seconds - earlier.seconds);
        }
    }

    public double seconds(Activity activity) {
        return seconds.getOrDefault(activity, 0.0);
    }

    /** The part of the critical path that messages spent between two nodes' threads. */
    public double wireSeconds() {
        return elapsedSeconds
                - path.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    public long bytesSent() {
        return bytesSentTo.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Elapsed time in which the node had work of its own to do. */
    public double busySeconds() {
        return elapsedSeconds - seconds(Activity.WAITING) / threads;
    }

    public RunProfile since(RunProfile earlier) {
        Map<Activity, Double> spent = new EnumMap<>(Activity.class);
        seconds.forEach((activity, time) -> spent.put(activity, time - earlier.seconds(activity)));
        Map<CriticalPath.Part, Double> lately = new EnumMap<>(CriticalPath.Part.class);
        path.forEach((part, time) -> lately.put(part, time - earlier.path.getOrDefault(part, 0.0)));
        Map<String, Long> sent = new HashMap<>(bytesSentTo);
        earlier.bytesSentTo.forEach((peer, bytes) -> sent.merge(peer, -bytes, Long::sum));
        return new RunProfile(
                elapsedSeconds - earlier.elapsedSeconds,
                threads,
                iterations - earlier.iterations,
                spent,
                flops - earlier.flops,
                sent,
                bytesReceived - earlier.bytesReceived,
                peakMemoryBytes,
                spills.since(earlier.spills),
                recomputedFlops - earlier.recomputedFlops,
                lately,
                shifts - earlier.shifts);
    }
}

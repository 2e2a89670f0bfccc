package dev.weft.trainer.exec;

import java.util.EnumMap;
import java.util.Map;

/**
 * What one node has done since its run began.
 *
 * @param seconds summed over threads: processor time, but elapsed time for waiting, being displaced and commits
 * @param flops of the products
 */
public record Profile(
        double elapsedSeconds,
        int threads,
        long iterations,
        Map<Activity, Double> seconds,
        double flops,
        long bytesSent,
        long bytesReceived,
        long peakMemoryBytes) {

    public double seconds(Activity activity) {
        return seconds.getOrDefault(activity, 0.0);
    }

    /** Elapsed time in which the node had work of its own to do. */
    public double busySeconds() {
        return elapsedSeconds - seconds(Activity.WAITING) / threads;
    }

    public Profile since(Profile earlier) {
        Map<Activity, Double> spent = new EnumMap<>(Activity.class);
        seconds.forEach((activity, time) -> spent.put(activity, time - earlier.seconds(activity)));
        return new Profile(
                elapsedSeconds - earlier.elapsedSeconds,
                threads,
                iterations - earlier.iterations,
                spent,
                flops - earlier.flops,
                bytesSent - earlier.bytesSent,
                bytesReceived - earlier.bytesReceived,
                peakMemoryBytes);
    }
}

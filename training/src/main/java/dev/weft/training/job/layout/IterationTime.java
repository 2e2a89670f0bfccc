package dev.weft.training.job.layout;

import dev.weft.executor.Activity;
import dev.weft.executor.RunProfile;

/**
 * Where one node's time went in an iteration, from when it had finished the one before. All times are seconds of the whole node,
 * and {@code arithmetic + links + waiting = seconds}.
 *
 * @param place the node's position in the layout
 * @param iterations 1, unless iterations are so short that the node reports on several at once. The figures are then their means
 * @param arithmetic the processor time of products, packing and element-wise work
 * @param links the rest of the time in which the node had work to do: mostly its links, with all that the operating system does for
 *     them, but also commits and queries
 * @param shifted whether tiles changed hands
 */
public record IterationTime(
        int place,
        long iteration,
        int iterations,
        float seconds,
        float products,
        float arithmetic,
        float links,
        float waiting,
        float gigaflops,
        float megabytesSent,
        boolean shifted) {
    static IterationTime of(int place, long iteration, RunProfile profile) {
        int count = (int) profile.iterations();
        double products = profile.seconds(Activity.PRODUCTS) / profile.threads();
        double arithmetic = products
                + (profile.seconds(Activity.PACKING) + profile.seconds(Activity.ELEMENTWISE)) / profile.threads();
        return new IterationTime(
                place,
                iteration,
                count,
                (float) (profile.elapsedSeconds() / count),
                (float) (products / count),
                (float) (arithmetic / count),
                (float) ((profile.busySeconds() - arithmetic) / count),
                (float) ((profile.elapsedSeconds() - profile.busySeconds()) / count),
                (float) (profile.flops() / 1e9 / count),
                (float) (profile.bytesSent() / 1e6 / count),
                profile.shifts() > 0);
    }

    public double busy() {
        return arithmetic + links;
    }
}

package dev.weft.trainer.job.driver;

import dev.weft.cluster.rpc.Address;
import dev.weft.planner.cost.NodeLoad;
import dev.weft.trainer.exec.Activity;
import dev.weft.trainer.exec.Profile;

/**
 * What a node was expected to do in an iteration, and what it did in some whole iterations.
 *
 * @param flops the speed of one core that the plan assumed
 */
public record NodeProfile(Address node, double flops, NodeLoad expected, Profile profile) {
    public double perIteration(double total) {
        return total / Math.max(1, profile.iterations());
    }

    /**
     * How long an iteration would take this node if it never had to wait. Its links also work while it waits, and that
     * time would then no longer be free.
     */
    public double neededSeconds() {
        double elapsed = perIteration(profile.elapsedSeconds());
        double busy = perIteration(profile.busySeconds());
        return busy + (elapsed - busy) / elapsed * Math.min(elapsed, expected.networkSeconds());
    }

    /** What the links, with all that the kernel does for them, take from the arithmetic in an iteration. */
    double linkSeconds() {
        double displaced = perIteration(profile.seconds(Activity.DISPLACED)) / profile.threads();
        return displaced * profile.elapsedSeconds() / profile.busySeconds();
    }
}

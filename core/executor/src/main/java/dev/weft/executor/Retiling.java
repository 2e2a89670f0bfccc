package dev.weft.executor;

import dev.weft.planner.frame.cut.ByteCutter;
import dev.weft.planner.layout.Layout;
import java.util.List;
import java.util.Optional;

/**
 * New shares for the nodes of a run. They hold from the first frame that begins at or after an iteration. If nodes join, a frame
 * begins at that very iteration.
 *
 * @param from an iteration that no node had been allowed to begin when this was decided
 */
public record Retiling(long from, Layout layout, Optional<Joining> joining) {
    /**
     * More nodes, which take the places after those of the others. Every node must know of them before any is allowed the
     * retiling's iteration.
     *
     * @param before the latest layout without them
     */
    public record Joining(Layout before, List<RunSpec.Peer> newcomers) {}

    public Retiling(long from, Layout layout) {
        this(from, layout, Optional.empty());
    }

    /** Whether a run can change from one layout to another. How it cuts its frames, and whether it waits for saves, is settled at its start. */
    public static boolean canFollow(Layout before, Layout after) {
        return (before.thrift().window() > 0 || after.thrift().window() == 0)
                && (before.thrift().waitsForSaves() || !after.thrift().waitsForSaves());
    }

    /** The first iteration at which nodes can join. A frame that has begun with the last one allowed may hold several more. */
    public static long earliestJoining(long allowed) {
        return allowed + ByteCutter.DEFAULT.iterationsMax();
    }
}

package dev.weft.executor;

import java.util.Optional;

/**
 * One operation on a timeline, or one end of a message's way over a link.
 *
 * @param thread a compute thread's number, or {@link #FEED} or {@link #LINK}
 * @param startMicros since 1970, by the node's clock when its run began
 * @param row the first row of the batch that it worked on
 * @param deferred whether it was a sum over the batch, which fills idle time
 */
public record TraceEvent(
        int thread,
        Activity activity,
        long iteration,
        int row,
        boolean deferred,
        long startMicros,
        int micros,
        Optional<Hop> hop) {
    public static final int FEED = -1;
    public static final int LINK = -2;

    /**
     * @param peer the place of the node at the link's other end
     * @param transfer with the iteration and the row, it tells which departure an arrival belongs to
     */
    public record Hop(int peer, int transfer, int bytes) {}
}

package dev.weft.executor;

/**
 * One operation on a timeline.
 *
 * @param startMicros since 1970, by the node's clock when its run began
 * @param row the first row of the batch that it worked on
 * @param deferred whether it was a sum over the batch, which fills idle time
 */
public record TraceEvent(
        int thread, Activity activity, long iteration, int row, boolean deferred, long startMicros, int micros) {}

package dev.weft.planner.cost;

/**
 * What one node is expected to do in an iteration. Times are for the node as a whole, with all its cores at work.
 *
 * @param reliefSeconds spent on spilling, and on recomputing that is not yet among its tasks
 * @param deferredSeconds the part of its time that goes to sums over the batch, which nobody waits for
 * @param flops of its products
 * @param fanIn how many nodes it receives from
 */
public record NodeLoad(
        double arithmeticSeconds,
        double packingSeconds,
        double networkSeconds,
        double reliefSeconds,
        double deferredSeconds,
        double flops,
        long bytesSent,
        long bytesReceived,
        long memoryBytes,
        int fanIn) {

    public double computeSeconds() {
        return arithmeticSeconds + packingSeconds + reliefSeconds;
    }

    public double busySeconds() {
        return computeSeconds() + networkSeconds;
    }

    NodeLoad holding(long bytes, double seconds) {
        return new NodeLoad(
                arithmeticSeconds,
                packingSeconds,
                networkSeconds,
                seconds,
                deferredSeconds,
                flops,
                bytesSent,
                bytesReceived,
                bytes,
                fanIn);
    }

    public long bytesMoved() {
        return bytesSent + bytesReceived;
    }
}

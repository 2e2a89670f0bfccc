package dev.weft.executor;

/**
 * What a node has got done since its run began, up to this very moment, and how long it had work to do.
 *
 * @param bytesMoved sent and received
 */
public record WorkCounters(double elapsedSeconds, double busySeconds, double flops, long bytesMoved) {
    public static final WorkCounters NONE = new WorkCounters(0, 0, 0, 0);

    public static WorkCounters of(RunProfile profile) {
        return new WorkCounters(
                profile.elapsedSeconds(),
                profile.busySeconds(),
                profile.flops(),
                profile.bytesSent() + profile.bytesReceived());
    }

    public WorkCounters since(WorkCounters earlier) {
        return new WorkCounters(
                elapsedSeconds - earlier.elapsedSeconds,
                busySeconds - earlier.busySeconds,
                flops - earlier.flops,
                bytesMoved - earlier.bytesMoved);
    }
}

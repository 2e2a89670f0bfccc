package dev.weft.trainer.exec;

/**
 * What a node has got done since its run began, up to this very moment, and how long it had work to do.
 *
 * @param bytesMoved sent and received
 */
public record Exertion(double elapsedSeconds, double busySeconds, double flops, long bytesMoved) {
    public static final Exertion NONE = new Exertion(0, 0, 0, 0);

    public static Exertion of(Profile profile) {
        return new Exertion(
                profile.elapsedSeconds(),
                profile.busySeconds(),
                profile.flops(),
                profile.bytesSent() + profile.bytesReceived());
    }

    public Exertion since(Exertion earlier) {
        return new Exertion(
                elapsedSeconds - earlier.elapsedSeconds,
                busySeconds - earlier.busySeconds,
                flops - earlier.flops,
                bytesMoved - earlier.bytesMoved);
    }
}

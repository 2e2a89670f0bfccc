package dev.weft.cluster.base;

/** A failure whose message is one line, fit to show to a user or an operator as it is. */
public class ClusterException extends RuntimeException {
    public ClusterException(String message) {
        super(message);
    }

    public ClusterException(String message, Throwable cause) {
        super(message, cause);
    }
}

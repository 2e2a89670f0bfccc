package dev.weft.cluster.base;

/** A mistake in a node's options, which no restart will mend. */
public final class SettingsException extends ClusterException {
    public SettingsException(String message) {
        super(message);
    }

    public SettingsException(String message, Throwable cause) {
        super(message, cause);
    }
}

package dev.weft.tensor.onednn;

/** The library cannot run here, or cannot be trusted. */
public final class OneDnnException extends RuntimeException {
    OneDnnException(String message) {
        super(message);
    }

    OneDnnException(String message, Throwable cause) {
        super(message, cause);
    }
}

package dev.weft.training.input;

/** Something is wrong with the model's query or its rows, so trying again will not help. The message is for the user. */
public final class FeedException extends RuntimeException {
    public FeedException(String message) {
        super(message);
    }

    public FeedException(String message, Throwable cause) {
        super(message, cause);
    }
}

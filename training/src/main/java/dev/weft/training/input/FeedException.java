package dev.weft.training.input;

/** Something is wrong with the model's query or its rows, so trying again will not help. The message is for the user. */
public final class FeedException extends RuntimeException {
    public FeedException(String message) {
        super(message);
    }

    public FeedException(String message, Throwable cause) {
        super(message, cause);
    }

    public static FeedException olderBatches() {
        return new FeedException(
                "An older release trained this iteration, and a fault that has been mended since may have changed its rows, so only that release can list its batch");
    }
}

package dev.weft.training.input;

/** Something is wrong with the model's query or its rows, so trying again will not help. The message is for the user. */
public sealed class FeedException extends RuntimeException {
    /** Its message quotes nothing of the source, so whoever sees the job may read it. */
    public static final class NothingHeldOut extends FeedException {
        public NothingHeldOut() {
            super("No row of the model's source is held out; it needs more rows, or a larger holdout");
        }
    }

    public FeedException(String message) {
        super(message);
    }

    public FeedException(String message, Throwable cause) {
        super(message, cause);
    }
}

package dev.weft.training.input;

/** Something is wrong with the model's query or its rows, so trying again will not help. The message is for the user. */
public sealed class FeedException extends RuntimeException {
    /** Its message quotes nothing of the source, so whoever sees the job may read it. */
    public static final class NothingHeldOut extends FeedException {
        public NothingHeldOut() {
            super("No row of the model's source is held out; it needs more rows, or a larger holdout");
        }
    }

    public static final class SharedIds extends FeedException {
        public SharedIds() {
            super(
                    "Many rows of the model's source now share a few ids, so its rows can no longer be drawn by their ids; mend the ids, or REFIT the model");
        }
    }

    public FeedException(String message) {
        super(message);
    }

    public FeedException(String message, Throwable cause) {
        super(message, cause);
    }
}

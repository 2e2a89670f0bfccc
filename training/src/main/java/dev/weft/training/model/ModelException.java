package dev.weft.training.model;

/** A request about a model is refused, and asking again will not help. The message is one line, for the user. */
public final class ModelException extends RuntimeException {
    public enum Reason {
        NOT_FOUND,
        ALREADY_EXISTS,
        INVALID,
        BUSY,
        TOO_LARGE,
        LOST
    }

    private final Reason reason;

    public ModelException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    public static ModelException invalid(String format, Object... arguments) {
        return new ModelException(Reason.INVALID, format.formatted(arguments));
    }

    public Reason reason() {
        return reason;
    }
}

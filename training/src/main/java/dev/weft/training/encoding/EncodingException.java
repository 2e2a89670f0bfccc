package dev.weft.training.encoding;

/** A column or a value cannot be turned into numbers. The message is for the user. */
public final class EncodingException extends RuntimeException {
    public EncodingException(String message) {
        super(message);
    }
}

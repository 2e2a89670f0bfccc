package dev.weft.training.job.records;

/** A driver has acted on a job that has moved on without it. */
public final class FencedException extends RuntimeException {
    FencedException(String message) {
        super(message);
    }
}

package dev.weft.trainer.job.ledger;

/** A driver has acted on a job that has moved on without it. */
public final class Fenced extends RuntimeException {
    Fenced(String message) {
        super(message);
    }
}

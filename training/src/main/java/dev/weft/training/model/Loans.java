package dev.weft.training.model;

import dev.weft.executor.NodeMemory;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeoutException;

/** Borrows memory for a user's request, or tells the user why there is none. */
public final class Loans {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private Loans() {}

    /** @param purpose begins the message of a refusal, which goes on with "needs" */
    public static NodeMemory.Loan take(NodeMemory memory, long bytes, String purpose) {
        try {
            return memory.borrow(bytes, PATIENCE).orElseThrow(() -> refusal(memory, bytes, purpose));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException(purpose + " was cancelled");
        }
    }

    /** Whether a refusal was only for memory that others held at the time. */
    public static boolean isForNow(ModelException refusal) {
        return refusal.getCause() instanceof TimeoutException;
    }

    private static ModelException refusal(NodeMemory memory, long bytes, String purpose) {
        String needs = "%s needs %d MB on one node, ".formatted(purpose, bytes >> 20);
        if (bytes > memory.budgetBytes()) {
            return new ModelException(
                    ModelException.Reason.TOO_LARGE,
                    needs + "whose memory limit for that is %d MB".formatted(memory.budgetBytes() >> 20));
        }
        var refusal = new ModelException(
                ModelException.Reason.TOO_LARGE,
                needs + "and jobs or other requests hold its memory; try again when they have ended");
        refusal.initCause(new TimeoutException(refusal.getMessage()));
        return refusal;
    }
}

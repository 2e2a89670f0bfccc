package dev.weft.trainer.job.protocol;

import java.util.Optional;

/**
 * Why a node cannot go on with an epoch.
 *
 * @param blamed the node that the next epoch had better do without, if there is one
 */
public record Failure(Kind kind, String message, Optional<String> blamed) {
    public enum Kind {
        /** A link or a disk failed, a file is out of reach, or too few machines are up. */
        CLUSTER,
        /** A file of the spool could not be read. */
        SPOOL,
        /** A weight is NaN or infinite. Replay would make it so again. */
        DIVERGED,
        /** Anything else, such as a lack of memory or a bug. */
        UNEXPECTED
    }

    public static Failure of(Kind kind, String message) {
        return new Failure(kind, message, Optional.empty());
    }
}

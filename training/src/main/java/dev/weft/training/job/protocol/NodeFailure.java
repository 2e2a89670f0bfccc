package dev.weft.training.job.protocol;

import java.util.Optional;

/**
 * Why a node cannot go on with an attempt.
 *
 * @param blamed the node that the next attempt had better do without, if there is one
 */
public record NodeFailure(Kind kind, String message, Optional<String> blamed) {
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

    public static NodeFailure of(Kind kind, String message) {
        return new NodeFailure(kind, message, Optional.empty());
    }
}

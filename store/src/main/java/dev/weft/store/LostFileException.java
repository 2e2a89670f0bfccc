package dev.weft.store;

import com.google.common.base.Throwables;
import dev.weft.cluster.rpc.RemoteFailure;
import java.util.List;
import java.util.Optional;

/**
 * A file is needed, and each of its holders has just looked and has no good copy, or has been drained or replaced. Trying
 * again is of no use. The file is back if a replaced disk returns, so nothing may be written off for good because of this.
 */
public final class LostFileException extends UnreadableFileException {
    public LostFileException(FileRef file, List<String> machines, String details) {
        super(Reason.LOST, "File %s is lost (%s)".formatted(file, details), file, machines);
    }

    /** The message about a lost file, if that is what caused the failure, on this node or on another. */
    public static Optional<String> messageIn(Throwable failure) {
        return Throwables.getCausalChain(failure).stream()
                .filter(LostFileException::standsForOne)
                .map(Throwable::getMessage)
                .findFirst();
    }

    /** The SQL engine's copy of another node's exception prints itself as the original does, with the class first. */
    private static boolean standsForOne(Throwable cause) {
        return cause instanceof RemoteFailure remote
                ? remote.is(LostFileException.class)
                : cause.toString().startsWith(LostFileException.class.getName());
    }
}

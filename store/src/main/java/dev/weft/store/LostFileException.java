package dev.weft.store;

import java.util.List;

/**
 * A file is needed, and each of its holders has just looked and has no good copy, or has been drained or replaced. Trying
 * again is of no use. The file is back if a replaced disk returns, so nothing may be written off for good because of this.
 */
public final class LostFileException extends UnreadableFileException {
    public LostFileException(FileRef file, List<String> machines, String details) {
        super(Reason.LOST, "File %s is lost (%s)".formatted(file, details), file, machines);
    }
}

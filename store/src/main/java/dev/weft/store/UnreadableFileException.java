package dev.weft.store;

import java.util.List;

/** No good copy of a file could be read. */
public final class UnreadableFileException extends StoreException {
    private final FileRef file;
    private final List<String> machines;

    public UnreadableFileException(FileRef file, List<String> machines, boolean lost, String details) {
        super(
                lost ? Reason.LOST : Reason.UNREACHABLE,
                (lost ? "File %s is lost (%s)" : "File %s cannot be reached now (%s); this can be retried")
                        .formatted(file, details));
        this.file = file;
        this.machines = List.copyOf(machines);
    }

    public FileRef file() {
        return file;
    }

    /** The machines that should have had a copy. */
    public List<String> machines() {
        return machines;
    }

    public boolean lost() {
        return reason() == Reason.LOST;
    }
}

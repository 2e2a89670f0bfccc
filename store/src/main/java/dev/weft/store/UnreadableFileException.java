package dev.weft.store;

import java.util.List;

/** No good copy of a file could be read. Trying again may work, unless this is a {@link LostFileException}. */
public sealed class UnreadableFileException extends StoreException permits LostFileException {
    private final FileRef file;
    private final List<String> machines;

    UnreadableFileException(Reason reason, String message, FileRef file, List<String> machines) {
        super(reason, message);
        this.file = file;
        this.machines = List.copyOf(machines);
    }

    /** Some holder has not answered, or could not look. */
    public static UnreadableFileException unreachable(FileRef file, List<String> machines, String details) {
        return new UnreadableFileException(
                Reason.UNREACHABLE,
                "File %s cannot be reached now (%s); this can be retried".formatted(file, details),
                file,
                machines);
    }

    /** The file was rightly deleted, after the pin or the lease that kept it for this reader had lapsed. */
    public static UnreadableFileException collected(FileRef file, List<String> machines) {
        return new UnreadableFileException(
                Reason.LEASE_ENDED,
                "File %s is no longer kept, because the snapshot that needed it has expired; the statement can be retried"
                        .formatted(file),
                file,
                machines);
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

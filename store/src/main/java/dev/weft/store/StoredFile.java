package dev.weft.store;

import java.util.List;

/**
 * A file that has been written, and where its copies are.
 *
 * @param machines the distinct machines that have synced a copy
 */
public record StoredFile(FileRef ref, List<String> machines) {
    public StoredFile {
        machines = List.copyOf(machines);
    }
}

package dev.weft.sql.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.airlift.log.Logger;
import io.trino.filesystem.Location;
import io.trino.spi.TrinoException;
import java.io.IOException;

/** The file that tells other engines the number of a table's latest version. Weft itself never goes by it. */
record VersionHint(TableFolder home) {
    static final String NAME = "version-hint.text";

    /** A table that keeps changing for so long has writers enough to keep its hint. */
    private static final int ROUNDS_MAX = 10;

    boolean says(int version) {
        return home.catalog()
                .readIfPresent(location())
                .filter(hint -> new String(hint, UTF_8).strip().equals(String.valueOf(version)))
                .isPresent();
    }

    /**
     * Writes the hint, or deletes it for the version zero. A slow write may undo that of a later commit, so the folder is looked at
     * afterwards. A failure is made good by the next statement on the table.
     */
    void set(int version) {
        try {
            int written = -1;
            int highest = version;
            for (int round = 0; round < ROUNDS_MAX && highest != written; round++) {
                write(highest);
                written = highest;
                highest = VersionFile.highest(VersionFile.in(home));
            }
        } catch (IOException | TrinoException e) {
            Logger.get(VersionHint.class).warn("Cannot update %s for other engines: %s", location(), e.getMessage());
        }
    }

    private void write(int version) throws IOException {
        if (version == 0) {
            home.catalog().files().deleteFile(location());
        } else {
            home.catalog()
                    .files()
                    .newOutputFile(location())
                    .createOrOverwrite(String.valueOf(version).getBytes(UTF_8));
        }
    }

    private Location location() {
        return home.metadata().appendPath(NAME);
    }
}

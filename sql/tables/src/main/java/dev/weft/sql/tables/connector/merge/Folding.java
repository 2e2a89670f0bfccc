package dev.weft.sql.tables.connector.merge;

import dev.weft.sql.tables.catalog.manifest.LiveRows.Worn;
import java.time.Duration;
import java.time.Instant;

/** Says when a file is worth rewriting only to leave out its deleted rows. See journal/deleted-rows.md. */
final class Folding {
    /** No current file holds a deleted row for much longer than this. */
    static final Duration AGE_MAX = Duration.ofDays(7);

    /** With one row in so many deleted, a rewrite costs as much as a few dozen scans waste. */
    private static final int ROWS_PER_DELETED = 8;

    private static final long SPARED_BYTES_MIN = 1 << 20;

    /** Each bitmap that is not inline costs every split of the file a read. */
    private static final int PACKED_BITMAPS_MAX = 16;

    private Folding() {}

    /** A date far ahead counts as old, or a clock that was wrong would keep rows on the disks. */
    static boolean isDue(Worn file, Instant now) {
        double share = (double) file.deleted().count() / file.stored();
        return (share * ROWS_PER_DELETED >= 1 && share * file.file().size() >= SPARED_BYTES_MIN)
                || file.deleted().packs().count() >= PACKED_BITMAPS_MAX
                || Duration.between(file.since(), now).abs().compareTo(AGE_MAX) >= 0;
    }
}

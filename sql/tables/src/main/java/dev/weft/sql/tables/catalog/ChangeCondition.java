package dev.weft.sql.tables.catalog;

import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import java.util.function.Predicate;
import org.roaringbitmap.RoaringBitmap;

/** The rows of its own table on which a DELETE, UPDATE or MERGE depends. It passes the files that may hold some, and the manifests above them. */
public interface ChangeCondition extends Predicate<ManifestEntry> {
    /** Whether it may match a row of a file, other than those at some positions. */
    default boolean mayMatch(ManifestEntry file, RoaringBitmap except) {
        return true;
    }

    /** Whether a row that the statement leaves alone can matter to it, as one does that keeps a MERGE from inserting its key. */
    default boolean dependsOnKeptRows() {
        return true;
    }
}

package dev.weft.sql.tables.connector.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.sql.tables.catalog.manifest.Blob;
import dev.weft.sql.tables.catalog.manifest.DeletedRows;
import dev.weft.sql.tables.catalog.manifest.LiveRows.Worn;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class FoldingTest {
    @Test
    void aFileIsRewrittenOnlyIfThatSparesMuch() {
        assertThat(isDue(100 << 20, 100, 1, Duration.ofDays(6))).isFalse();
        assertThat(isDue(100 << 20, 125, 1, Duration.ZERO)).isTrue();
        assertThat(isDue(1 << 20, 900, 1, Duration.ZERO)).isFalse();
        assertThat(isDue(100 << 20, 16, 16, Duration.ZERO)).isTrue();
    }

    @Test
    void noDeletedRowStaysLongerThanAWeekWhateverTheClockSaid() {
        assertThat(isDue(1000, 1, 0, Duration.ofDays(7))).isTrue();
        assertThat(isDue(1000, 1, 0, Duration.ofDays(-365))).isTrue();
    }

    private static boolean isDue(long bytes, long deletedOfAThousand, int packedBitmaps, Duration age) {
        var file = new FileRef(new FileId(1, 1), 0, bytes, 0, false);
        var bitmap = new Blob(Optional.empty(), Optional.of(file), 0, 1);
        var rows = new DeletedRows(deletedOfAThousand, Collections.nCopies(packedBitmaps, bitmap));
        return Folding.isDue(new Worn(file, rows, 1000, Instant.EPOCH), Instant.EPOCH.plus(age));
    }
}

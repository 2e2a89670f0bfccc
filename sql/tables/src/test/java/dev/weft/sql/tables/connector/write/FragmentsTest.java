package dev.weft.sql.tables.connector.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.sql.tables.catalog.manifest.DeletedRows;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.FileChanges.FileRows;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import io.airlift.slice.Slice;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

final class FragmentsTest {
    private final List<FileRows> deleted = IntStream.range(0, 100_000)
            .mapToObj(serial -> new FileRows(
                    new FileRef(new FileId(1, serial), 0, 1000, serial, false),
                    DeletedRows.of(RoaringBitmap.bitmapOf(serial))))
            .toList();
    private final Collection<Slice> fragments = Fragments.encode(FileChanges.deleting(deleted));

    @Test
    void manyRemovalsTravelInSmallPieces() {
        assertThat(fragments).allMatch(fragment -> fragment.length() < 1 << 20);
        assertThat(Fragments.decode(fragments).deleted()).isEqualTo(deleted);
    }

    @Test
    void moreThanTheGatewayCanHoldAreRefused() {
        assertThatThrownBy(() -> Fragments.decode(fragments, 1 << 20)).hasMessageContaining("nothing was changed");
    }
}

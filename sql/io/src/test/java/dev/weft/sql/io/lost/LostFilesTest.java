package dev.weft.sql.io.lost;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.LostFileException;
import dev.weft.store.Store;
import dev.weft.store.backup.Fan;
import dev.weft.testkit.MemoryCatalog;
import dev.weft.training.job.records.JobDrawings;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

final class LostFilesTest {
    private static final FileRef PIECE = new FileRef(new FileId(1, 1), 1, 10, 0, false);
    private static final FileRef HELD_OUT = new FileRef(new FileId(1, 2), 1, 10, 0, false);
    private static final Fan FAN = new Fan(Runnable::run);

    private final Catalog catalog = new MemoryCatalog();
    private final Store emptyStore = Reflection.newProxy(Store.class, (_, _, arguments) -> {
        if (arguments[0] instanceof Collection<?> located) {
            return located.stream().collect(Collectors.toMap(file -> file, _ -> List.of()));
        }
        throw new LostFileException((FileRef) arguments[0], List.of("machine"), "");
    });

    @Test
    void whatAJobCanDrawAgainIsNotLostUnlessSomethingElseNeedsIt() {
        catalog.update(snapshot -> Transaction.on(snapshot)
                .put(JobDrawings.PREFIX + 7, Map.of(), FileRef.names(List.of(PIECE, HELD_OUT)))
                .put("anything", Map.of(), FileRef.names(List.of(HELD_OUT)))
                .build());

        assertThat(LostFiles.in(catalog.snapshot(), emptyStore, FAN).lost().stream())
                .containsExactly(HELD_OUT);
        assertThat(new LostFilesTable(catalog.snapshot(), emptyStore, FAN).rows())
                .extracting(row -> row.get(3))
                .containsExactly("anything");
    }
}

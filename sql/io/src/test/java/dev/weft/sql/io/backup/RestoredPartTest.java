package dev.weft.sql.io.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import io.trino.spi.connector.SchemaTableName;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RestoredPartTest {
    @Test
    void aNewNameWithASlashIsRefused() {
        for (RestoredPart part : List.of(
                RestoredPart.model("m", "a/b"),
                RestoredPart.table(new SchemaTableName("main", "t"), new SchemaTableName("main", "a/b")))) {
            assertThatThrownBy(() -> part.requireFree(Transaction.on(Snapshot.EMPTY)))
                    .hasMessageStartingWith("A new name may have only");
        }
    }
}

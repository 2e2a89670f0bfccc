package dev.weft.sql.tables.connector.write;

import static io.trino.spi.type.BigintType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableColumn;
import dev.weft.sql.tables.catalog.TableDefinition;
import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.catalog.TableVersion;
import dev.weft.sql.tables.catalog.manifest.FileOrigin;
import dev.weft.sql.tables.connector.handle.WeftColumn;
import dev.weft.sql.tables.connector.handle.WriteHandle;
import dev.weft.store.Lease;
import io.trino.spi.Page;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.connector.ConnectorInsertTableHandle;
import io.trino.spi.connector.SchemaTableName;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class TableSinkTest {
    private static final Page NULL = new Page(RunLengthEncodedBlock.create(BIGINT, null, 1));

    private final Sinks sinks = new Sinks(null, null, Runnable::run, new WriterMemory(1 << 30, 1 << 30));

    @Test
    void refusesANullThatThePlanLetThrough() {
        var sink = sinks.createPageSink(null, null, (ConnectorInsertTableHandle) write(), Optional.empty(), null);

        assertThatThrownBy(() -> sink.appendPage(NULL)).hasMessage("NULL value not allowed for NOT NULL column: id");
    }

    /** An older release may have stored such a row, or one that is now too large. */
    @Test
    void optimizingCopiesARowThatWouldBeRefusedAsANewOne() {
        var sink = new TableSink(write(), null, null, Runnable::run, new WriterMemory(1 << 30, 1 << 30));

        sink.copy(NULL, new FileOrigin(FileOrigin.Kind.DEALT, 1, 1, 0, 2));

        assertThat(sink.getMemoryUsage()).isPositive();
    }

    private static WriteHandle write() {
        SchemaTableName name = new SchemaTableName("main", "t");
        var id = new TableColumn("id", "id", "bigint", false, Optional.empty());
        var definition = new TableDefinition(List.of(id), List.of(), List.of(), 1, Optional.empty());
        var table = new Relation.Table(
                "t", 1, 0, 1, new TableVersion(1, Instant.EPOCH, TableOperation.CREATE, definition, List.of()));
        return new WriteHandle(
                name,
                table,
                List.of(new WeftColumn("id", "id", BIGINT)),
                new Lease("lease", 1),
                TableOperation.INSERT,
                Optional.empty());
    }
}

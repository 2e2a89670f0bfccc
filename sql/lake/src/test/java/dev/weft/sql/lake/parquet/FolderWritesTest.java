package dev.weft.sql.lake.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.sql.lake.UnheardCatalog;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.tables.catalog.WeftError;
import io.trino.plugin.hive.HiveStorageFormat;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorOutputTableHandle;
import io.trino.spi.connector.ConnectorTableMetadata;
import io.trino.spi.connector.RetryMode;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.type.BigintType;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FolderWritesTest {
    @Test
    void aCreationWhoseGatewayDoesNotHearTheCatalogsAnswerKeepsItsFilesAndIsFinished(@TempDir Path dir) {
        var catalog = UnheardCatalog.create();
        var lake = new LakeFolder(Map.of("location", dir.toString()));
        var writes = new FolderWrites(new Manifests(lake, catalog.unheard()));
        var table = new ConnectorTableMetadata(
                new SchemaTableName(LakeFolder.SCHEMA, "t"),
                List.of(new ColumnMetadata("x", BigintType.BIGINT)),
                Map.of("format", HiveStorageFormat.PARQUET));
        ConnectorOutputTableHandle write =
                writes.beginCreateTable(null, table, Optional.empty(), RetryMode.NO_RETRIES, false);

        assertThatThrownBy(() -> writes.finishCreateTable(null, write, List.of(), List.of()))
                .isInstanceOfSatisfying(TrinoException.class, failure -> {
                    assertThat(failure.getErrorCode()).isEqualTo(WeftError.OUTCOME_UNKNOWN.toErrorCode());
                    assertThat(failure.getErrorCode().isFatal())
                            .as("whether a restart is ruled out")
                            .isTrue();
                });
        writes.abandon();

        assertThat(dir.resolve("t/_weft_files.json")).doesNotExist();
        assertThat(TableFiles.list(new Manifests(lake, catalog.heard()), lake.locate("t")))
                .hasSize(1);
        assertThat(dir.resolve("t/_weft_files.json")).exists();
    }
}

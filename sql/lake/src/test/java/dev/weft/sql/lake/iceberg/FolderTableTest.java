package dev.weft.sql.lake.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.sql.lake.UnheardCatalog;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.tables.attached.TablePointers;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.testkit.MemoryCatalog;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A change whose gateway does not hear the catalog's answer is in doubt, and a later statement finishes it. */
final class FolderTableTest {
    @TempDir
    private Path dir;

    private FolderTable table;
    private FolderTable unheard;
    private FolderTable readOnly;
    private TableMetadata first;

    @BeforeEach
    void attach() {
        var catalog = UnheardCatalog.create();
        var lake = new LakeFolder(Map.of("location", dir.toString()));
        table = FolderTable.at(lake, lake.locate("t"), catalog.heard());
        unheard = FolderTable.at(lake, lake.locate("t"), catalog.unheard());
        readOnly = FolderTable.at(
                new LakeFolder(Map.of("location", dir.toString(), "read_only", "true")),
                lake.locate("t"),
                catalog.heard());
        first = TableMetadata.newTableMetadata(
                new Schema(Types.NestedField.optional(1, "x", Types.LongType.get())),
                PartitionSpec.unpartitioned(),
                lake.locate("t").toString(),
                Map.of());
    }

    @Test
    void aCreation() {
        assertThatThrownBy(() -> unheard.commit(Optional.empty(), first))
                .isInstanceOf(CommitStateUnknownException.class);

        assertThat(readOnly.exists()).isFalse();
        assertThat(current(table).uuid()).isEqualTo(first.uuid());
        assertThat(dir.resolve("t/metadata/version-hint.text")).hasContent("1");
    }

    @Test
    void aVersionThatIsNumberedByItsTimeIsNotPassedOver() throws IOException {
        Path metadata = Files.createDirectories(dir.resolve("t/metadata"));
        for (String number : List.of("1", "1767225600")) {
            writeVersion(metadata, number);
        }
        assertThat(current(readOnly).properties()).containsEntry("number", "1767225600");

        for (String number : List.of("1767225600000000001", "1767225600000000002")) {
            writeVersion(metadata, number);
        }
        assertThatThrownBy(() -> current(table)).hasMessageContaining("v17672256000000000");
    }

    private void writeVersion(Path metadata, String number) throws IOException {
        TableMetadata version = TableMetadata.buildFrom(first)
                .setProperties(Map.of("number", number))
                .build();
        Files.writeString(metadata.resolve("v" + number + ".metadata.json"), TableMetadataParser.toJson(version));
    }

    @Test
    void aCommit() {
        table.commit(Optional.empty(), first);
        TableMetadata base = current(table);
        TableMetadata next = TableMetadata.buildFrom(base)
                .setProperties(Map.of("changed", "yes"))
                .build();

        assertThatThrownBy(() -> unheard.commit(Optional.of(base), next))
                .isInstanceOf(CommitStateUnknownException.class);

        assertThat(current(readOnly).properties()).doesNotContainKey("changed");
        assertThat(dir.resolve("t/metadata/v2.metadata.json")).doesNotExist();
        assertThat(current(table).properties()).containsKey("changed");
        assertThat(dir.resolve("t/metadata/version-hint.text")).hasContent("2");
    }

    @Test
    void aDrop() {
        table.commit(Optional.empty(), first);

        assertThatThrownBy(unheard::drop).isInstanceOfSatisfying(TrinoException.class, failure -> {
            assertThat(failure.getErrorCode()).isEqualTo(WeftError.OUTCOME_UNKNOWN.toErrorCode());
            assertThat(failure.getErrorCode().isFatal())
                    .as("whether a restart is ruled out")
                    .isTrue();
        });

        assertThat(readOnly.exists()).isFalse();
        assertThat(table.exists()).isFalse();
        assertThat(dir.resolve("t/metadata/v1.metadata.json")).exists();

        table.prepareCreation();
        assertThat(dir.resolve("t")).doesNotExist();
    }

    @Test
    void aCreationThatOtherNodesDoNotSeeIsNeverFinished() {
        var pointers = new TablePointers(new MemoryCatalog(), "cluster", draft -> {
            assertThat(draft).exists();
            throw new TrinoException(StandardErrorCode.NOT_SUPPORTED, "not shared");
        });
        var alone = new FolderTable(table.home(), pointers);

        assertThatThrownBy(() -> alone.commit(Optional.empty(), first)).hasMessage("not shared");
        assertThat(alone.exists()).isFalse();
    }

    private static TableMetadata current(FolderTable table) {
        TableStanding standing = table.look();
        return standing.current().flatMap(standing::read).orElseThrow();
    }
}

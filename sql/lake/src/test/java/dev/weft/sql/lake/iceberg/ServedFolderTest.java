package dev.weft.sql.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.knownbugs.KnownBug;
import io.trino.filesystem.Location;
import io.trino.filesystem.TrinoFileSystem;
import io.trino.filesystem.memory.MemoryFileSystem;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class ServedFolderTest {
    /** A table that has lost all its versions names no files, so its drop asks only for the folder's own. */
    @Test
    @KnownBug(value = "drop-of-a-damaged-table-deletes-its-successor", failsWith = "the other table's files")
    void aTableThatHasLostItsVersionsSparesALaterOneInItsFolder() throws IOException {
        TrinoFileSystem files = new MemoryFileSystem();
        Location folder = Location.of("memory:///sales");
        Schema columns = new Schema(Types.NestedField.optional(1, "n", Types.LongType.get()));
        TableMetadata later =
                TableMetadata.newTableMetadata(columns, PartitionSpec.unpartitioned(), folder.toString(), Map.of());
        files.newOutputFile(folder.appendPath("metadata/00000-" + later.uuid() + ".metadata.json"))
                .createOrOverwrite(TableMetadataParser.toJson(later).getBytes(UTF_8));
        files.newOutputFile(folder.appendPath("data/00000-0-" + later.uuid() + ".parquet"))
                .createOrOverwrite(new byte[1]);

        assertThat(ServedFolder.list(files, folder).ownFiles(Set.of()))
                .as("the other table's files")
                .isEmpty();
    }
}

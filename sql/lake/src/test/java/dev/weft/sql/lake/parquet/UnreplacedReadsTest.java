package dev.weft.sql.lake.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Json;
import dev.weft.sql.lake.UnheardCatalog;
import dev.weft.sql.lake.folder.EntityTags;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.lake.parquet.PinnedFolder.PinnedFile;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class UnreplacedReadsTest {
    @Test
    void aWriteAfterAListingHasAnotherTimeWhereOnlySecondsAreKept(@TempDir Path dir) throws IOException {
        var lake = new LakeFolder(Map.of("location", dir.toString()));
        var manifests = new Manifests(lake, UnheardCatalog.create().heard());
        Path file = Files.createDirectories(dir.resolve("t")).resolve("a.parquet");
        Instant written = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        Files.setLastModifiedTime(Files.writeString(file, "rows"), FileTime.from(written));

        assertThat(TableFiles.list(manifests, lake.locate("t"))).hasSize(1);
        assertThat(Instant.now()).isAfterOrEqualTo(written.plusSeconds(2));
    }

    @Test
    void aPinHoldsAFileToItsTagIfItHasOne() {
        var file = new FileEntry(Location.of("s3://lake/t/a"), 4, Instant.EPOCH, Optional.empty());
        FileEntry first = EntityTags.with(Optional.of("1"), file);
        FileEntry second = EntityTags.with(Optional.of("2"), file);
        PinnedFile pinned = Json.read(Json.write(PinnedFile.of("a", first)), PinnedFile.class);
        assertThat(pinned.isStill(first)).isTrue();
        assertThat(pinned.isStill(second)).isFalse();

        String untagged = "{\"path\":\"a\",\"length\":4,\"modifiedMillis\":0}";
        PinnedFile older = Json.read(untagged, PinnedFile.class);
        assertThat(older.isStill(second)).isTrue();
        assertThat(Json.write(older)).isEqualTo(untagged);
    }
}

package dev.weft.sql.lake.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.Json;
import dev.weft.sql.lake.UnheardCatalog;
import dev.weft.sql.lake.folder.ChangeTags;
import dev.weft.sql.lake.folder.EntityTags;
import dev.weft.sql.lake.folder.LakeFolder;
import dev.weft.sql.lake.folder.PinnedFile;
import io.trino.filesystem.FileEntry;
import io.trino.filesystem.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

final class UnreplacedReadsTest {
    /** The store's clock is decades behind ours, and it may give all files one ETag. */
    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"changed 1970-01-01T00:00:00Z", "00000000000000000000000000000000-1"})
    void aWriteAfterAListingHasAnotherTimeWhereOnlySecondsAreKept(String tag, @TempDir Path dir) {
        var lake = new LakeFolder(Map.of("location", dir.toString()));
        var file = new FileEntry(lake.locate("t").appendPath("a"), 4, Instant.EPOCH, Optional.empty());
        long began = System.nanoTime();

        UnreplacedReads.settle(lake, List.of(EntityTags.with(Optional.ofNullable(tag), file)));
        assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThanOrEqualTo(Duration.ofSeconds(2));
    }

    /** A listing's own work may take a tick while its code is cold, so there are many. */
    @Test
    void everyListingOfAChangedTableWaitsForATick(@TempDir Path dir) throws IOException {
        var lake = new LakeFolder(Map.of("location", dir.toString()));
        var manifests = new Manifests(lake, UnheardCatalog.create().heard());
        Path file = Files.createDirectories(dir.resolve("t")).resolve("a.parquet");
        for (int length = 1; length <= 10; length++) {
            Files.write(file, new byte[length]);
            long began = System.nanoTime();
            assertThat(TableFiles.list(manifests, lake.locate("t"))).hasSize(1);
            assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThanOrEqualTo(Duration.ofMillis(20));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"written over", "renamed over", "swapped with its folder"})
    void aFileOnAMountThatKeepsItsSizeAndTimeIsNotTakenForItsPredecessor(String how, @TempDir Path dir)
            throws IOException {
        var lake = new LakeFolder(Map.of("location", dir.toString()));
        var manifests = new Manifests(lake, UnheardCatalog.create().heard());
        Path file = Files.writeString(Files.createDirectories(dir.resolve("t")).resolve("a.parquet"), "rows");
        Path other = Files.writeString(Files.createDirectories(dir.resolve("u")).resolve("a.parquet"), "ROWS");
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        Files.setLastModifiedTime(other, FileTime.fromMillis(0));
        FileEntry listed =
                TableFiles.list(manifests, lake.locate("t")).firstEntry().getValue();
        PinnedFile pinned = Json.read(Json.write(PinnedFile.of("a.parquet", listed)), PinnedFile.class);
        ScopedValue.CallableOp<Object, IOException> read = () -> EntityTags.reading(
                lake, listed.location(), EntityTags.of(listed), () -> lake.readIfPresent(listed.location()));
        read.call();
        assertThat(pinned.isStill(TableFiles.list(manifests, lake.locate("t")).get("a.parquet")))
                .isTrue();

        switch (how) {
            case "written over" -> Files.setLastModifiedTime(Files.writeString(file, "ROWS"), FileTime.fromMillis(0));
            case "renamed over" -> Files.move(other, file, StandardCopyOption.ATOMIC_MOVE);
            default -> {
                Files.move(file.getParent(), dir.resolve("old"));
                Files.move(other.getParent(), file.getParent());
            }
        }
        assertThatThrownBy(read::call).hasMessageContaining("has been changed");
        assertThat(pinned.isStill(TableFiles.list(manifests, lake.locate("t")).get("a.parquet")))
                .isFalse();
    }

    @Test
    void nodesCompareInodesOnlyIfBothOfTheirMountsKeepThem() {
        String time = "changed 2026-01-01T00:00:00.5Z";
        assertThat(ChangeTags.match(time + " inode 1", time + " inode 2")).isFalse();
        assertThat(ChangeTags.match(time + " inode 1", time)).isTrue();
        assertThat(ChangeTags.match(time.replace(".5", ".6"), time + " inode 1"))
                .isFalse();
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

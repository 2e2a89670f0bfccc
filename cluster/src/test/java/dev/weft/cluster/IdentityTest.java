package dev.weft.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class IdentityTest {
    @TempDir
    private Path directory;

    private Path first;
    private Path spare;
    private String nodeId;

    @BeforeEach
    void joinACluster() throws IOException {
        first = directory.resolve("identity.json");
        spare = directory.resolve("identity-spare.json");
        try (Identity identity = Identity.open(directory)) {
            identity.bindTo("ours");
            nodeId = identity.nodeId();
        }
    }

    /** Each start mends the copy, or the damage to the other one would find no sound copy left. */
    @Test
    void eitherCopyMayBeEmptiedChangedOrRemoved() throws IOException {
        for (Path copy : List.of(first, spare, first)) {
            Files.writeString(copy, "");
            opensAsBefore();
            Files.writeString(copy, Files.readString(copy).replace("ours", "curs"));
            opensAsBefore();
            Files.writeString(copy, "null");
            opensAsBefore();
            Files.delete(copy);
            opensAsBefore();
        }
    }

    /** Two of those bits raise the number of the format. */
    @Test
    void anyBitOfTheFormatMayFlipInEitherCopy() throws IOException {
        byte[] sound = Files.readAllBytes(first);
        int digit = Files.readString(first).indexOf("\"format\":") + "\"format\":".length();
        for (Path copy : List.of(first, spare)) {
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                byte[] flipped = sound.clone();
                flipped[digit] ^= (byte) (1 << bit);
                Files.write(copy, flipped);
                opensAsBefore();
                assertThat(copy).hasBinaryContent(sound);
            }
        }
    }

    @Test
    void withoutASoundCopyNothingIsChanged() throws IOException {
        Files.delete(first);
        Files.writeString(spare, "");

        assertThatThrownBy(() -> Identity.open(directory)).hasMessageContaining("no sound copy");
        assertThat(first).doesNotExist();
        assertThat(spare).isEmptyFile();
    }

    /** The releases of format 1 refuse any other number in this file, and look nowhere else. */
    @Test
    void anOlderFolderIsMarkedAsNewerAtTheFirstStart() throws IOException {
        Files.writeString(first, Files.readString(first).replaceFirst("\"format\":\\d+", "\"format\":1"));
        Files.deleteIfExists(spare);

        opensAsBefore();
        assertThat(first).content().contains("\"format\":6");
    }

    @Test
    void aNewerFormatInEitherCopyIsNotTakenForDamage() throws IOException {
        for (Path copy : List.of(first, spare)) {
            String sound = Files.readString(copy);
            Files.writeString(copy, "{\"format\":99,\"nodeId\":{}}");

            assertThatThrownBy(() -> Identity.open(directory)).hasMessageContaining("it has format 99");
            assertThat(copy).hasContent("{\"format\":99,\"nodeId\":{}}");
            Files.writeString(copy, sound);
        }
    }

    private void opensAsBefore() throws IOException {
        try (Identity identity = Identity.open(directory)) {
            assertThat(identity.nodeId()).isEqualTo(nodeId);
            assertThat(identity.clusterId()).isEqualTo("ours");
        }
    }
}

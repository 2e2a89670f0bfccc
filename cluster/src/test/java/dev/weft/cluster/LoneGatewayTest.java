package dev.weft.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** With no other copy, an entry that a power loss tore looks just like a commit that has rotted. */
@Isolated("It sets a system property")
final class LoneGatewayTest {
    private static final String ACCEPT_DAMAGE = "weft.catalog.accept-damage";

    @Test
    void aTornLogStopsItUntilTheOperatorAcceptsTheDamage(@TempDir Path root) throws IOException {
        try (var cluster = new TestCluster(root, 1, 0)) {
            cluster.put(0, "key", "whole");
            cluster.put(0, "key", "torn");
            cluster.stop(0);
            tearAt("torn", cluster.directory(0));

            assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining(ACCEPT_DAMAGE);

            System.setProperty(ACCEPT_DAMAGE, "true");
            try {
                cluster.start(0);
            } finally {
                System.clearProperty(ACCEPT_DAMAGE);
            }
            assertThat(cluster.get(0, "key")).contains("whole");
            cluster.put(0, "key", "later");

            cluster.stop(0);
            cluster.start(0);
            assertThat(cluster.get(0, "key")).contains("later");
        }
    }

    /** The log is allocated as zeros, which is what a page that was never written still holds. */
    private static void tearAt(String text, Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            Path log = files.filter(file -> file.getFileName().toString().startsWith("log_inprogress"))
                    .findAny()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(log);
            Arrays.fill(bytes, new String(bytes, ISO_8859_1).indexOf(text), bytes.length, (byte) 0);
            Files.write(log, bytes);
        }
    }
}

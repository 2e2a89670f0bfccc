package dev.weft.cluster;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With no other copy, a gateway must tell an entry that a power loss tore from a commit that has rotted. */
@Isolated("It sets a system property")
final class LoneGatewayTest {
    private static final String ACCEPT_DAMAGE = "weft.catalog.accept-damage";
    private static final String BOTH_MARKS = "confirmed.*";

    private TestCluster cluster;
    private CatalogFiles files;

    @BeforeEach
    void start(@TempDir Path root) {
        cluster = new TestCluster(root, 1, 0);
        files = CatalogFiles.of(cluster, 0);
        cluster.put(0, "key", "whole");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aTornEntryThatWasNeverConfirmedDoesNotStopIt() throws IOException {
        cluster.stop(0);
        Files.write(files.openSegment(), Arrays.copyOf(new byte[] {100, 8, 1, 16}, 4096), APPEND);
        cluster.start(0);
        assertThat(cluster.get(0, "key")).contains("whole");
        assertThat(files.setAside()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"zeroed tail", "short file", "zeroed start", "earlier segment"})
    void aLogThatLacksAConfirmedChangeStopsItUntilTheOperatorAcceptsTheDamage(String damage) throws IOException {
        restart();
        cluster.put(0, "key", "torn");
        if (damage.equals("earlier segment")) {
            restart();
            cluster.put(0, "key", "beyond");
        }
        long lostRevision = cluster.catalog(0).latest().revision();
        cluster.stop(0);
        Path log = damage.equals("earlier segment") ? files.named("log_[1-9].*").getFirst() : files.openSegment();
        byte[] bytes = Files.readAllBytes(log);
        int at = CatalogFiles.find(bytes, "torn");
        switch (damage) {
            case "zeroed tail" -> Arrays.fill(bytes, at, bytes.length, (byte) 0);
            case "short file" -> bytes = Arrays.copyOf(bytes, at);
            case "zeroed start" -> Arrays.fill(bytes, 0, at, (byte) 0);
            default -> bytes[at] ^= 1;
        }
        Files.write(log, bytes);

        assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining(ACCEPT_DAMAGE);
        assertThat(log).hasBinaryContent(bytes);

        startAcceptingDamage();
        assertThat(cluster.get(0, "key")).contains("whole");
        assertThat(cluster.catalog(0).latest().revision()).isGreaterThan(lostRevision);
        cluster.put(0, "key", "later");

        restart();
        assertThat(cluster.get(0, "key")).contains("later");
    }

    @Test
    void aLostMarkAloneDoesNotStopIt() throws IOException {
        cluster.stop(0);
        Files.delete(files.root().resolve("confirmed"));
        cluster.start(0);
        assertThat(cluster.get(0, "key")).contains("whole");
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "emptied"})
    void aLastSegmentThatIsLostTogetherWithTheMarkStopsIt(String damage) throws IOException {
        restart();
        cluster.put(0, "key", "vanished");
        cluster.stop(0);
        delete(BOTH_MARKS);
        if (damage.equals("deleted")) {
            Files.delete(files.openSegment());
        } else {
            Files.write(files.openSegment(), new byte[0]);
        }
        assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining(ACCEPT_DAMAGE);

        startAcceptingDamage();
        restart();
        assertThat(cluster.get(0, "key")).contains("whole");
    }

    @ParameterizedTest
    @ValueSource(strings = {"confirmed", BOTH_MARKS})
    void aLogThatIsCutBetweenTwoEntriesAndHasLostItsMarkStopsIt(String lost) throws IOException {
        byte[] earlier = Files.readAllBytes(files.openSegment());
        cluster.put(0, "key", "vanished");
        cluster.stop(0);
        Files.write(files.openSegment(), earlier);
        delete(lost);
        assertThat(catchThrowable(() -> cluster.start(0)))
                .as("the start on a cut log")
                .hasMessageContaining(ACCEPT_DAMAGE);
    }

    private void delete(String names) throws IOException {
        for (Path file : files.named(names)) {
            Files.delete(file);
        }
    }

    private void startAcceptingDamage() {
        System.setProperty(ACCEPT_DAMAGE, "true");
        try {
            cluster.start(0);
        } finally {
            System.clearProperty(ACCEPT_DAMAGE);
        }
    }

    private void restart() {
        cluster.stop(0);
        cluster.start(0);
    }
}

package dev.weft.acceptance.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.LocalNode;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damages only the files of its own tables, so it can share a cluster. */
final class StoreMaintenanceTest {
    private final LocalCluster cluster = LocalCluster.shared();
    private final Disks disks = new Disks(cluster);
    private final Sql sql = cluster.connect();

    @AfterEach
    void disconnect() {
        sql.close();
    }

    @Test
    void flippedBitsAreReadAroundAndRepaired() throws IOException {
        List<Path> copies = copiesOfNewTable("upkeep_flipped");
        byte[] sound = Files.readAllBytes(copies.getFirst());
        flipBit(copies.get(0));
        flipBit(copies.get(1));

        assertThat(sql.longValue("SELECT sum(n) FROM upkeep_flipped")).isEqualTo(500_500);
        Await.until("all copies are sound", () -> {
            for (Path copy : copies) {
                if (!Arrays.equals(Files.readAllBytes(copy), sound)) {
                    return false;
                }
            }
            return true;
        });
        sql.execute("DROP TABLE upkeep_flipped");
    }

    @Test
    void aFileWithNoGoodCopyIsAnErrorThatNamesIt() throws IOException {
        List<Path> copies = copiesOfNewTable("upkeep_lost");
        for (Path copy : copies) {
            flipBit(copy);
        }
        assertThatThrownBy(() -> sql.value("SELECT sum(n) FROM upkeep_lost"))
                .hasMessageContaining("File " + copies.getFirst().getFileName() + " is lost");
        sql.execute("DROP TABLE upkeep_lost");
    }

    @Test
    void aDroppedTableIsCollectedButNotUnderAReader() throws SQLException {
        List<String> beingRead = createTable("upkeep_read");
        try (Sql reader = cluster.connect(1);
                Statement statement = reader.connection().createStatement();
                // Far more rows than any buffer holds, so the query runs until we close it.
                ResultSet rows = statement.executeQuery("SELECT n * a + b FROM upkeep_read,"
                        + " UNNEST(sequence(1, 10000)) x(a), UNNEST(sequence(1, 1000)) y(b)")) {
            assertThat(rows.next()).isTrue();
            sql.execute("DROP TABLE upkeep_read");

            // When a table that was dropped later has gone, collection has had its chance.
            List<String> unread = createTable("upkeep_unread");
            sql.execute("DROP TABLE upkeep_unread");
            disks.awaitCopies(unread, 0);
            assertThat(beingRead).allMatch(file -> disks.holders(file).size() == Disks.COPIES);
        }
        disks.awaitCopies(beingRead, 0);
    }

    @Test
    void aDroppedTableIsNotCollectedUnderABackup(@TempDir Path folder) throws Exception {
        List<String> needed = createTable("upkeep_backed_up");
        String order = """
                {"address": {"location": "%s"}, "action": {"@type": "Take", "keep": 1, "clientSharesFolder": true}}""".formatted(folder);
        String backup = callBackups("POST", "", order).replace("\"", "");
        try {
            Await.until(
                    "the backup has its snapshot",
                    () -> callBackups("GET", "/" + backup, "").contains("writers/"));
            sql.execute("DROP TABLE upkeep_backed_up");
            List<String> later = createTable("upkeep_later");
            sql.execute("DROP TABLE upkeep_later");
            disks.awaitCopies(later, 0);
            assertThat(needed).allMatch(file -> disks.holders(file).size() == Disks.COPIES);
        } finally {
            callBackups("DELETE", "/" + backup, "");
        }
        disks.awaitCopies(needed, 0);
    }

    @Test
    void aDroppedModelsInputsAreNotCollectedUnderAReader() throws IOException, SQLException {
        sql.execute(
                "CREATE MODEL upkeep_model WITH (label = 'y', hidden = ARRAY[2]) AS SELECT n * 0.5e0 upkeep_input, n % 2 y FROM UNNEST(sequence(1, 100)) t(n)");
        List<String> encoding = filesThatMention("upkeep_input");
        assertThat(encoding).isNotEmpty();
        try (Sql reader = cluster.connect(1);
                Statement statement = reader.connection().createStatement();
                ResultSet rows = statement.executeQuery("SELECT position * a + b FROM upkeep_model.inputs,"
                        + " UNNEST(sequence(1, 10000)) x(a), UNNEST(sequence(1, 10000)) y(b)")) {
            assertThat(rows.next()).isTrue();
            sql.execute("DROP MODEL upkeep_model");
            List<String> later = createTable("upkeep_after_model");
            sql.execute("DROP TABLE upkeep_after_model");
            disks.awaitCopies(later, 0);

            assertThat(encoding).allMatch(file -> disks.holders(file).size() == Disks.COPIES);
        }
        disks.awaitCopies(encoding, 0);
    }

    private List<String> filesThatMention(String word) throws IOException {
        Set<String> found = new TreeSet<>();
        for (LocalNode node : cluster.nodes()) {
            try (DirectoryStream<Path> copies =
                    Files.newDirectoryStream(node.dir().resolve("store"), "f-*")) {
                for (Path copy : copies) {
                    try {
                        if (Files.size(copy) < 10_000
                                && Files.readString(copy, ISO_8859_1).contains(word)) {
                            found.add(copy.getFileName().toString());
                        }
                    } catch (NoSuchFileException _) {
                        // Another test's file has just been collected.
                    }
                }
            }
        }
        return List.copyOf(found);
    }

    /** As {@code weft backup} begins and ends, but with no hurry in between. */
    private String callBackups(String method, String path, String body) throws Exception {
        var request = HttpRequest.newBuilder(cluster.server(1).resolve("/weft/backups/v6" + path))
                .header("X-Trino-User", "test")
                .method(method, BodyPublishers.ofString(body));
        try (var http = HttpClient.newHttpClient()) {
            var response = http.send(request.build(), BodyHandlers.ofString());
            assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
            return response.body();
        }
    }

    private List<String> createTable(String table) {
        sql.execute("CREATE TABLE " + table + " AS SELECT n FROM UNNEST(sequence(1, 1000)) t(n)");
        List<String> files = disks.filesOf(table);
        assertThat(files).isNotEmpty();
        disks.awaitCopies(files, Disks.COPIES);
        return files;
    }

    private List<Path> copiesOfNewTable(String table) {
        String file = createTable(table).getFirst();
        return disks.holders(file).stream().map(node -> Disks.copy(node, file)).toList();
    }

    /** Flips a bit in place, since a copy that was briefly short would be caught by its length instead. */
    private static void flipBit(Path copy) throws IOException {
        byte[] bytes = Files.readAllBytes(copy);
        bytes[100] ^= 1;
        Files.write(copy, bytes, StandardOpenOption.WRITE);
    }
}

package dev.weft.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.PortRange;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster of one node, with the default retention, on a small disk that is mounted where only this test sees it. */
final class MountedDiskTest {
    /** About 65 MB, of which the disk holds one beside its reserve, and not two. */
    private static final String ROWS = """
            SELECT a * 1000 + b AS id, sha512(to_big_endian_64(a * 1000 + b)) AS noise
            FROM UNNEST(sequence(1, 1000)) x(a), UNNEST(sequence(1, 1000)) y(b)""";

    private final PortRange ports = PortRange.claim(4);
    private final List<Process> namespace = new ArrayList<>();
    private boolean hasOwnUsers;
    private Path dir;
    private Path disk;

    @BeforeEach
    void makeTheMountPoint(@TempDir Path temporary) throws IOException {
        dir = temporary.toRealPath();
        disk = Files.createDirectory(dir.resolve("disk"));
    }

    @AfterEach
    void stop() {
        if (!namespace.isEmpty()) {
            local("stop");
            namespace.getFirst().destroy();
        }
        ports.close();
    }

    @Test
    void keptFilesGiveWayAndTheNodeStartsOnlyWhileADiskIsMounted() throws IOException {
        makeAUsersNamespace();
        mountAnEmptyDisk();
        start().orThrow();
        try (Sql sql = connect()) {
            sql.execute("CREATE TABLE first AS " + ROWS);
            Await.until(
                    "its bytes are counted", () -> sql.longValue("SELECT stored_bytes FROM system.nodes") > 60 << 20);
            long free = sql.longValue("SELECT free_bytes FROM system.nodes");
            assertThat(free - (256 << 20)).as("the room above the reserve").isLessThan(60 << 20);

            sql.execute("DROP TABLE first");
            Await.until(
                    "its files are kept, and their room counts as free",
                    () -> sql.longValue(
                                    "SELECT count_if(stored_bytes = 0 AND kept_bytes > 60e6 AND free_bytes > %d + 60e6) FROM system.nodes"
                                            .formatted(free))
                            == 1);
            sql.execute("CREATE TABLE second AS " + ROWS);
            assertThat(sql.longValue("SELECT count_if(noise IS NOT NULL) FROM second"))
                    .isEqualTo(1_000_000);
        }
        local("stop").orThrow();

        inside("umount", "--lazy", disk.toString()).orThrow();
        Command refused = start();
        assertThat(refused.err())
                .contains("is not mounted at " + disk, "If it is gone for good", "create the file " + disk);
        assertThat(disk.resolve("node-0/cluster")).doesNotExist();

        mountAnEmptyDisk();
        start().orThrow();
        try (Sql sql = connect()) {
            assertThat(sql.column("SHOW TABLES")).isEmpty();
        }
    }

    @Test
    void keptFilesGiveWayToANodeThatStartsOnAFullDisk() throws IOException {
        makeAUsersNamespace();
        mountAnEmptyDisk();
        start().orThrow();
        try (Sql sql = connect()) {
            sql.execute("CREATE TABLE first AS " + ROWS);
            sql.execute("DROP TABLE first");
            Await.until(
                    "its files are kept",
                    () -> sql.longValue("SELECT count_if(kept_bytes > 60e6) FROM system.nodes") == 1);
        }
        local("stop").orThrow();
        shell("cat /dev/zero > \"$0/filler\" || truncate -s -16K \"$0/filler\"");

        start().orThrow();
        try (Sql sql = connect()) {
            assertThat(sql.column("SHOW TABLES")).isEmpty();
        }
    }

    @Test
    void aGatewayStartsOnAFullDiskThatHasNoKeptFiles() throws IOException {
        makeAUsersNamespace();
        mountAnEmptyDisk();
        start().orThrow();
        try (Sql sql = connect()) {
            sql.execute("CREATE TABLE t AS SELECT 7 AS x");
        }
        local("stop").orThrow();
        shell("rm -rf \"$0/node-0/jvm-temp\"; cat /dev/zero > \"$0/filler\" || truncate -s -16K \"$0/filler\"");

        start().orThrow();

        try (Sql sql = connect()) {
            assertThat(sql.longValue("SELECT x FROM t")).isEqualTo(7);
            sql.execute("DROP TABLE t");
        }
    }

    /** A container that is made anew has lost the note that its node left on the machine. */
    @Test
    void theCatalogKeepsANodeFromJoiningWithoutItsDisk() throws IOException {
        makeAUsersNamespace();
        shell("mkdir \"$0/node-1\"; mount -t tmpfs -o size=1g none \"$0/node-1\"");
        String[] start = {"start", "--nodes=2", "--memory=1800M", "--port=" + ports.first()};
        local(start).orThrow();
        local("stop").orThrow();
        shell("umount --lazy \"$0/node-1\"; rm -r \"$0/../state\"");

        assertThat(local(start).err()).contains("is not mounted at " + disk.resolve("node-1"));

        Files.createFile(disk.resolve("node-1/without-disk"));
        // The gateway may have outlived the refusal. One that starts anew must not wait for the disk that was given up.
        local("stop");
        local(start).orThrow();
    }

    /** Two megabytes above its reserve is where a disk that Weft has filled comes to rest. */
    @Test
    void aLargeWriteAvoidsANearlyFullDisk() throws IOException {
        makeAUsersNamespace();
        shell("mkdir \"$0/node-3\"; mount -t tmpfs -o size=1g none \"$0/node-3\"");
        local("start", "--nodes=4", "--memory=1800M", "--port=" + ports.first()).orThrow();
        try (Sql sql = connect()) {
            sql.execute("CREATE TABLE source WITH (partitioned_by = ARRAY['part']) AS SELECT *, id % 12 AS part FROM ("
                    + ROWS + ")");
            shell(
                    "fallocate -l $(($(df -k --output=avail \"$0/node-3\" | tail -1) - 258 * 1024))K \"$0/node-3/filler\"");

            for (int attempt = 0; attempt < 3; attempt++) {
                sql.execute("CREATE OR REPLACE TABLE copy AS SELECT * FROM source");
            }
            assertThat(sql.longValue("SELECT count(*) FROM copy")).isEqualTo(1_000_000);
        }
    }

    /** The file system is told to write nothing by itself for ten minutes. */
    @Test
    void aFolderThatWasCopiedIntoPlaceSurvivesALossOfPower() throws IOException {
        assumeTrue(
                succeeds("command -v xfs_io && truncate -s 1G \"$0.image\" && mkfs.ext4 -q \"$0.image\""
                        + " && unshare -m mount -o loop \"$0.image\" \"$0\""),
                "Cutting a disk's power takes root, e2fsprogs and xfsprogs");
        makeANamespace("-m");
        String mount = "mount -o loop,commit=600 \"$0.image\" \"$0\"";
        shell(mount + "; mkdir -p \"$0/node-0/logs\"; echo copied > \"$0/node-0/logs/earlier.log\"");
        start().orThrow();

        shell("kill -9 $(cat \"$0/node-0.pid\"); xfs_io -x -c shutdown \"$0\"");
        Await.until(
                "the node has ended", () -> inside("umount", disk.toString()).exitCode() == 0);

        assertThat(shell(mount + "; cat \"$0/node-0/logs/earlier.log\"")).isEqualTo("copied\n");
    }

    private boolean succeeds(String script) {
        return Command.run("sh", "-c", "command -v nsenter && " + script, disk.toString())
                        .exitCode()
                == 0;
    }

    private void makeAUsersNamespace() throws IOException {
        assumeTrue(succeeds("unshare -rm mount -t tmpfs none \"$0\""), "This machine lets no test mount a disk");
        makeANamespace("-rm");
    }

    /** Its shell ends with its input, and so with this process. */
    private void makeANamespace(String kinds) throws IOException {
        namespace.add(new ProcessBuilder("unshare", kinds, "sh", "-c", "echo; read line").start());
        assertThat(namespace.getFirst().getInputStream().read()).isEqualTo('\n');
        hasOwnUsers = kinds.contains("r");
    }

    private String shell(String script) {
        return inside("sh", "-ec", script, disk.toString()).orThrow().out();
    }

    private void mountAnEmptyDisk() {
        inside("mount", "-t", "tmpfs", "-o", "size=380m", "none", disk.toString())
                .orThrow();
    }

    private Sql connect() {
        return Sql.connect("jdbc:trino://127.0.0.1:%d/weft/main".formatted(ports.first()));
    }

    private Command start() {
        return local("start", "--nodes=1", "--memory=1800M", "--port=" + ports.first());
    }

    private Command local(String... arguments) {
        List<String> words = new ArrayList<>(List.of(Distribution.launcher().toString(), "local"));
        words.addAll(List.of(arguments));
        words.add("--dir=" + disk);
        return inside(words.toArray(String[]::new));
    }

    private Command inside(String... command) {
        List<String> words = new ArrayList<>(List.of(
                "nsenter",
                "--mount",
                "--preserve-credentials",
                "--target=" + namespace.getFirst().pid()));
        if (hasOwnUsers) {
            words.add("--user");
        }
        words.addAll(List.of(command));
        return Command.run(words, Map.of("XDG_STATE_HOME", dir.resolve("state").toString(), "WEFT_RETENTION", ""));
    }
}

package dev.weft.acceptance.tables;

import static io.trino.spi.type.BigintType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.NodeSettings;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Secret;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.PortRange;
import dev.weft.harness.Sql;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.TableCommitter;
import dev.weft.sql.tables.catalog.TableOperation;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.sql.tables.catalog.manifest.ColumnSummary;
import dev.weft.sql.tables.catalog.manifest.DistinctCounts;
import dev.weft.sql.tables.catalog.manifest.FileChanges;
import dev.weft.sql.tables.catalog.manifest.ManifestEntry;
import dev.weft.sql.tables.catalog.manifest.ManifestTree;
import dev.weft.store.CopyPlacement;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.store.OpenLease;
import dev.weft.store.Store;
import dev.weft.store.node.StoreNode;
import io.trino.spi.connector.SchemaTableName;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table of a million files, all but a few of which exist only as entries. A query that failed to skip one would fail. */
final class MillionFilesTest {
    private static final int FILES = 1_000_000;
    private static final int ROWS_PER_FILE = 1000;
    private static final SchemaTableName NAME = new SchemaTableName("main", "readings");
    private static final String LOOKUP = "SELECT reading FROM readings WHERE id = 500000123";

    @Test
    void commitsAnswersALookupAndSurvivesARestart(@TempDir Path directory) {
        try (LocalCluster cluster = LocalCluster.of(1).start();
                PortRange ports = PortRange.claim(1)) {
            try (Sql sql = cluster.connect()) {
                sql.execute("CREATE TABLE readings (id BIGINT, reading VARCHAR)");
                addFiles(cluster, directory, ports.first(), MillionFilesTest::syntheticFiles);
                sql.execute("INSERT INTO readings VALUES (500000123, 'real')");

                assertThat(sql.value(LOOKUP)).isEqualTo("real");
                assertThat(sql.longValue("SELECT max(file_count) FROM \"readings$versions\""))
                        .isEqualTo(FILES + 1);
            }
            cluster.node(0).restart();
            try (Sql sql = cluster.connect()) {
                assertThat(sql.value(LOOKUP)).isEqualTo("real");
                assertThat(sql.execute("UPDATE readings SET reading = 'changed' WHERE id = 500000123"))
                        .isEqualTo(1);
                assertThat(sql.value(LOOKUP)).isEqualTo("changed");
                assertThat(sql.rows("SHOW STATS FOR readings").getLast().get(4))
                        .isEqualTo((double) FILES * ROWS_PER_FILE + 1);
            }
        }
    }

    /** The files are copies of one, and their entries have the summaries of a wide table. Together those are larger than the heap. */
    @Test
    void optimizeMergesMoreFilesThanTheHeapCouldList(@TempDir Path directory) {
        try (LocalCluster cluster = LocalCluster.of(1).javaOptions("-Xmx512m").start();
                PortRange ports = PortRange.claim(1);
                Sql sql = cluster.connect()) {
            sql.execute("CREATE TABLE readings AS SELECT 7 AS id");
            FileRef file = FileRef.parse((String) sql.value("SELECT file FROM \"readings$files\""));
            Map<String, ColumnSummary> wide = IntStream.range(0, 500)
                    .boxed()
                    .collect(Collectors.toMap(
                            column -> "c" + column, _ -> ColumnSummary.between(BIGINT, 1L, 2L, 1, 0, 8)));
            addFiles(cluster, directory, ports.first(), (store, open) -> {
                byte[] bytes = store.readAll(file);
                return IntStream.range(0, 9_999)
                        .parallel()
                        .mapToObj(_ -> store.write(open.lease(), CopyPlacement.table(), ByteBuffer.wrap(bytes)))
                        .map(copy -> ManifestEntry.ofFile(copy.ref(), 1, 0, wide))
                        .toList();
            });

            sql.execute("ALTER TABLE readings EXECUTE optimize");

            assertThat(sql.longValue("SELECT sum(id) FROM readings")).isEqualTo(70_000);
            assertThat(sql.longValue("SELECT count(*) FROM \"readings$files\"")).isLessThan(20);
        }
    }

    private static List<ManifestEntry> syntheticFiles(Store store, OpenLease open) {
        FileRef real = store.write(open.lease(), CopyPlacement.table(), ByteBuffer.allocate(1))
                .ref();
        return IntStream.range(0, FILES)
                .mapToObj(index -> {
                    // Each file covers the upper half of its thousand ids, which leaves room for the real row.
                    long last = (long) index * ROWS_PER_FILE + 999;
                    return ManifestEntry.ofFile(
                            new FileRef(new FileId(open.lease().number(), index), real.group(), 40_000_000, 0, false),
                            ROWS_PER_FILE,
                            0,
                            Map.of(
                                    "id",
                                    ColumnSummary.between(
                                            BIGINT, last - 499, last, ROWS_PER_FILE, 0, 8 * ROWS_PER_FILE)));
                })
                .toList();
    }

    /** Joins the cluster as a node, commits as a gateway would, and leaves. */
    private static void addFiles(
            LocalCluster cluster, Path directory, int port, BiFunction<Store, OpenLease, List<ManifestEntry>> entries) {
        NodeSettings settings = NodeSettings.builder(directory, List.of(new Address("127.0.0.1", cluster.port())), port)
                .secret(Secret.read(cluster.dir().resolve("secret")))
                .computes(false)
                .build();
        try (ClusterNode node = ClusterNode.start(settings);
                Store store = StoreNode.start(node, directory);
                OpenLease open = store.openLease("synthetic files")) {
            List<ManifestEntry> files = entries.apply(store, open);
            Relation.Table table = Tables.table(node.catalog().snapshot(), NAME).orElseThrow();
            new TableCommitter(node.catalog(), store, new ManifestTree(store, 0))
                    .change(
                            NAME,
                            table,
                            TableOperation.INSERT,
                            open.lease(),
                            new FileChanges(files, DistinctCounts.NONE, List.of()),
                            List.of());
            node.membership().remove(node.self().id());
        }
    }
}

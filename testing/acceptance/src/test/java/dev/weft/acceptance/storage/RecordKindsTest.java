package dev.weft.acceptance.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.sql.io.backup.BackupListing;
import dev.weft.store.backup.Archive;
import dev.weft.store.backup.FolderTarget;
import dev.weft.store.backup.TargetAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fails on any kind of record that a table or a model gains, and that a restore of it alone or a drop does not know. */
final class RecordKindsTest {
    private static final Set<String> OF_NO_OBJECT = Set.of("settled");
    private static final Set<String> NOT_RESTORED_ALONE = Set.of("schedule");

    private record Index(BackupListing listing) {}

    @Test
    void everyRecordOfAWellUsedCatalogComesBackWithItsObjectAndGoesWithIt(@TempDir Path target) throws IOException {
        try (LocalCluster cluster = LocalCluster.start(2);
                Sql sql = cluster.connect()) {
            List.of(
                            "CREATE TABLE t WITH (keep_versions = 50) AS SELECT id, id % 7 * 1e0 AS x, id % 7 > 3 AS y FROM UNNEST(sequence(1, 1000)) u(id)",
                            "INSERT INTO t VALUES (0, 0, false)",
                            "ALTER TABLE t EXECUTE optimize",
                            "DELETE FROM t WHERE id = 5",
                            "ALTER TABLE t ADD COLUMN z integer",
                            "COMMENT ON TABLE t IS 'rows'",
                            "CREATE VIEW v AS SELECT id, x, y FROM t",
                            "CREATE MODEL m WITH (label = 'y', id = 'id', hidden = ARRAY[4], holdout = 0.2) AS SELECT * FROM v",
                            "TRAIN MODEL m FOR 4 ITERATIONS SEARCH (learning_rate = ARRAY[0.003, 0.01]) WITH (trials = 2)",
                            "ALTER MODEL m SET TAG early TO VERSION 4",
                            "ALTER MODEL m SET (hidden = ARRAY[8])",
                            "TRAIN MODEL m FOR 2 ITERATIONS",
                            "COMMENT ON MODEL m IS 'weights'",
                            "ALTER MODEL m SET SCHEDULE '0 3 29 2 *' FOR 2 ITERATIONS",
                            "SETTLE WRITES")
                    .forEach(sql::execute);
            Multiset<String> once = kindsInANewBackup(cluster, target);
            assertThat(once).contains("table", "model", "version", "recipe", "tags", "comment", "schedule");

            for (String part : List.of("table=t", "table=v", "model=m")) {
                cluster.weft("restore", target.toString(), "--" + part, "--as=" + part.replace('=', '_'))
                        .orThrow();
            }
            Multiset<String> twice = TreeMultiset.create(once);
            once.stream().filter(kind -> !NOT_RESTORED_ALONE.contains(kind)).forEach(twice::add);
            assertThat(kindsInANewBackup(cluster, target)).isEqualTo(twice);

            List.of("MODEL m", "MODEL model_m", "VIEW v", "VIEW table_v", "TABLE t", "TABLE table_t")
                    .forEach(object -> sql.execute("DROP " + object));
            assertThat(kindsInANewBackup(cluster, target)).isEmpty();
        }
    }

    /** A backup takes every record that it does not know to be the cluster's own. */
    private static Multiset<String> kindsInANewBackup(LocalCluster cluster, Path target) throws IOException {
        cluster.weft("backup", target.toString()).orThrow();
        try (var archive = new Archive(TargetAddress.of(target), new FolderTarget(target))) {
            return TreeMultiset.create(
                    archive.index(archive.dates().getLast(), Index.class).listing().records().stream()
                            .map(record -> record.key().split("/", -1))
                            // Versions go into pages at any time, so each object counts once for its whole history.
                            .map(parts -> parts[0].matches("table-(version|history)")
                                    ? List.of("history", parts[1])
                                    : List.of(parts))
                            .distinct()
                            .map(List::getFirst)
                            .filter(kind -> !OF_NO_OBJECT.contains(kind))
                            .toList());
        }
    }
}

package dev.weft.acceptance.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.trino.spi.StandardErrorCode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Another client of Iceberg's reference REST catalog acts before or during one of Weft's statements, and loses nothing by it. */
@ExtendWith(SharedLake.Provider.class)
final class ServedTablesTest {
    private final SharedLake lake;

    ServedTablesTest(SharedLake lake) {
        this.lake = lake;
    }

    @Test
    void anExpirySparesAFileThatWasDeletedAndAddedAgain() throws IOException {
        String table = "served.main.readded";
        lake.on(table, "CREATE TABLE # AS SELECT 1 id", "INSERT INTO # VALUES 2", "DELETE FROM #");
        lake.engine().tell("add-again readded " + lake.snapshots(table).getFirst());
        lake.age(table);
        lake.on(table, "ALTER TABLE # EXECUTE expire_snapshots");

        assertThat(lake.ids(table)).containsExactly(1);
        assertThat(SharedLake.filesIn(lake.folderOf(table).resolve("data"))).hasSize(1);
    }

    @Test
    void aFitHoldsAServedTableToItsFiles() throws IOException {
        String table = "served.main.fitted";
        String fit = "CREATE MODEL of_served WITH (label = 'odd') AS SELECT id, id % 2 AS odd FROM #";
        lake.on(table, "CREATE TABLE # AS SELECT * FROM UNNEST(sequence(1, 99)) t(id)", fit, "DROP MODEL of_served");
        File file;
        try (Stream<Path> files = Files.list(lake.folderOf(table).resolve("data"))) {
            file = files.findFirst().orElseThrow().toFile();
        }
        lake.store().follow((request, server) -> {
            if (request.line().contains(file.getName())) {
                lake.heal();
                assertThat(file.setLastModified(0)).isTrue();
            }
            return server.call();
        });

        assertThat(catchThrowable(() -> lake.on(table, fit))).hasMessageContaining("has been changed");
    }

    @Test
    void anExpiryDoesNotUndoARollbackThatOvertakesIt() throws IOException {
        String table = "served.main.rolled_back";
        Object first = createWithOldRow(table);
        lake.service()
                .before(
                        "remove-snapshots",
                        () -> lake.on(table, "ALTER TABLE # EXECUTE rollback_to_snapshot(%s)".formatted(first)));
        lake.on(table, "ALTER TABLE # EXECUTE expire_snapshots");

        assertThat(lake.ids(table)).containsExactly(1);
        assertThat(lake.snapshots(table)).containsExactly(first);
    }

    @Test
    void anExpiryThatTakesANewTagWithItSaysSoAndKeepsItsFiles() throws IOException, InterruptedException {
        String table = "served.main.tagged";
        Object first = createWithOldRow(table);
        lake.service().before("remove-snapshots", () -> lake.engine().tell("tag tagged audit " + first));
        Throwable failure = catchThrowable(() -> lake.on(table, "ALTER TABLE # EXECUTE expire_snapshots"));

        assertThat(failure).hasMessageContaining("audit is in s3://");
        lake.engine()
                .register("audited", String.valueOf(failure.getMessage()).replaceFirst(".* is in (\\S*json).*", "$1"));
        assertThat(lake.ids("served.main.audited FOR VERSION AS OF 'audit'")).containsExactly(1);
    }

    @Test
    void anExpirySparesTheFilesOfASecondNameOfItsTable() throws IOException, InterruptedException {
        String table = "served.main.doubled";
        lake.on(table, "CREATE TABLE # AS SELECT 1 id");
        lake.engine().register("second", lake.latestVersion(table));
        lake.on(table, "DELETE FROM #");
        lake.age(table);
        lake.on(table, "ALTER TABLE # EXECUTE expire_snapshots");

        assertThat(lake.ids("served.main.second")).containsExactly(1);
    }

    @Test
    void aColumnStaysIfRowsAreDeletedByItWhileItsDropIsOnItsWay() throws IOException {
        lake.engine().tell("create keyed 2");
        lake.engine().tell("append keyed 0 3");
        lake.service().before("add-schema", () -> lake.engine().tell("delete-like keyed id 1"));

        assertIsConflict(catchThrowable(() -> lake.sql().execute("ALTER TABLE served.main.keyed DROP COLUMN id")));
        assertThat(lake.ids("served.main.keyed")).containsExactly(0, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"served", "iceberg"})
    void aLostRaceIsAConflictThatChangedNothing(String catalog) {
        String table = catalog + ".main.raced";
        lake.on(table, "CREATE TABLE # AS SELECT 1 id");
        lake.store().before("manifest_entry", () -> lake.on(table, "UPDATE # SET id = 2"));

        assertIsConflict(catchThrowable(() -> lake.on(table, "UPDATE # SET id = 3")));
        assertThat(lake.ids(table)).containsExactly(2);
    }

    @Test
    void aDeletionOfWholeFilesReportsItsOwnCount() {
        String table = "served.main.counted";
        lake.on(table, "CREATE TABLE # WITH (partitioning = ARRAY['id']) AS SELECT * FROM (VALUES 1, 2, 2) t (id)");
        lake.service().follow((request, service) -> {
            String answer = service.call();
            if (request.body().contains("add-snapshot")) {
                lake.heal();
                lake.on(table, "DELETE FROM # WHERE id = 2");
            }
            return answer;
        });

        assertThat(lake.sql().execute("DELETE FROM %s WHERE id = 1".formatted(table)))
                .isOne();
        assertThat(lake.ids(table)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"parquet, 2", "orc, 2", "avro, 2", "parquet, 3"})
    void itsCountIgnoresDeletionsThatNoLongerApply(String format, int version) {
        String table = "served.main.recounted_" + format + version;
        lake.on(
                table,
                "CREATE TABLE # WITH (partitioning = ARRAY['p'], format = '%s') AS SELECT id, id %% 3 p FROM UNNEST(sequence(1, 30)) t (id)"
                        .formatted(format),
                "DELETE FROM # WHERE id <= 21",
                "ALTER TABLE # SET PROPERTIES format_version = " + version,
                "DELETE FROM # WHERE id <= 24",
                "ALTER TABLE # EXECUTE optimize WHERE p > 0 AND \"$file_modified_time\" > TIMESTAMP '2000-01-01 00:00:00 UTC'");

        for (int partition = 0; partition < 3; partition++) {
            assertThat(lake.sql().execute("DELETE FROM %s WHERE p = %d".formatted(table, partition)))
                    .isEqualTo(2);
        }
        assertThat(lake.ids(table)).isEmpty();
    }

    @Test
    void aPartitionWithDeletedRowsStillGoesByWholeFiles() {
        String table = "served.main.thinned";
        lake.on(
                table,
                "CREATE TABLE # WITH (partitioning = ARRAY['p']) AS SELECT id, 0 p FROM (VALUES 1, 2, 3) t (id)",
                "DELETE FROM # WHERE id = 1");

        assertThat(lake.sql().execute("DELETE FROM %s WHERE p = 0".formatted(table)))
                .isEqualTo(2);
        assertThat(lake.sql().column("SELECT file_path FROM " + SharedLake.part(table, "files")))
                .isEmpty();
    }

    @Test
    void aDropSparesATableThatIsRenamedBeforeItAndAgainDuringItsSearch() {
        lake.on("served.main.moving", "CREATE TABLE # AS SELECT 1 id");
        lake.service().follow((request, service) -> {
            if (request.line().startsWith("DELETE")) {
                lake.engine().tell("rename-table moving moved");
                lake.engine().tell("create moving 2");
            }
            String answer = service.call();
            if (request.line().matches(".*/main/tables(\\?.*)?")) {
                lake.heal();
                lake.engine().tell("rename-table moved settled");
            }
            return answer;
        });
        lake.on("served.main.moving", "DROP TABLE #");

        assertThat(lake.ids("served.main.settled")).containsExactly(1);
    }

    @ParameterizedTest
    @CsvSource({"listed, .*/main/tables(\\?.*)?", "loaded, .*/tables/hidden_loaded(\\?.*)?"})
    void aDropSparesATableThatIsRenamedToWhereWeftMayNotLook(String name, String closed) {
        lake.on("served.main." + name, "CREATE TABLE # AS SELECT 1 id");
        var renamed = new AtomicBoolean();
        lake.service().follow((request, service) -> {
            if (request.line().startsWith("DELETE")) {
                lake.engine().tell("rename-table %s hidden_%1$s".formatted(name));
                lake.engine().tell("create %s 2".formatted(name));
                renamed.set(true);
            }
            return renamed.get() && request.line().matches(closed) ? FaultyRelay.FORBIDDEN : service.call();
        });
        lake.on("served.main." + name, "DROP TABLE #");
        lake.heal();

        assertThat(lake.ids("served.main.hidden_" + name)).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"served", "iceberg"})
    void aTableWhoseFilesAreSharedLosesNone(String catalog) throws IOException, InterruptedException {
        String table = catalog + ".main.shared";
        lake.on(table, "CREATE TABLE # AS SELECT 1 id");
        Path version = lake.file(lake.latestVersion(table));
        String shared = Files.readString(version)
                .replace("\"properties\":{\"write", "\"properties\":{\"gc.enabled\":\"false\",\"write");
        Files.writeString(version, shared);
        String branch = "s3://lake/%s-branch.metadata.json".formatted(catalog);
        Files.writeString(lake.file(branch), shared);
        List<Throwable> refusals = Stream.of("expire_snapshots", "remove_orphan_files")
                .map(procedure -> catchThrowable(() -> lake.on(table, "ALTER TABLE # EXECUTE " + procedure)))
                .toList();
        lake.on(table, "DROP TABLE #");

        lake.engine().register("branch_" + catalog, branch);
        assertThat(lake.ids("served.main.branch_" + catalog)).containsExactly(1);
        assertThat(refusals).allSatisfy(refusal -> assertThat(refusal).hasMessageContaining("gc.enabled = false"));
    }

    /** Returns the first snapshot, which alone has the row 1, and is old enough to expire. */
    private Object createWithOldRow(String table) throws IOException {
        lake.on(table, "CREATE TABLE # AS SELECT 1 id", "DELETE FROM #", "INSERT INTO # VALUES 2");
        lake.age(table);
        return lake.snapshots(table).getFirst();
    }

    private static void assertIsConflict(Throwable failure) {
        assertThat(failure)
                .hasMessageContaining("Nothing was changed")
                .cause()
                .isInstanceOfSatisfying(
                        SQLException.class,
                        cause -> assertThat(cause.getErrorCode())
                                .isEqualTo(StandardErrorCode.TRANSACTION_CONFLICT
                                        .toErrorCode()
                                        .getCode()));
    }
}

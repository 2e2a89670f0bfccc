package dev.weft.acceptance.security;

import static dev.weft.acceptance.security.GuardedCluster.passwordOf;
import static dev.weft.acceptance.security.GuardedCluster.signedInAs;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ObjectArrays;
import dev.weft.harness.Await;
import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nobody gains or loses a right by a rename, a clone, a restore or a transaction, and no secret or deed slips past the records. */
final class RightsTest {
    private static final String PATIENTS =
            "SELECT id, IF(id = 1, 'flu', 'rare') diagnosis, id % 2 = 0 y FROM UNNEST(sequence(1, 40)) t(id)";

    private static final Pattern NEXT_PATH = Pattern.compile("\"nextUri\":\"https://[^/]+([^\"]+)");

    private static GuardedCluster cluster;
    private static Sql admin;

    @BeforeAll
    static void start() throws IOException {
        cluster = new GuardedCluster();
        cluster.launch(2, 1);
        admin = cluster.admin(0);
        cluster.awaitAllNodes(admin);
    }

    @AfterAll
    static void stop() {
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void aViewOfACatalogServiceReadsOnlyItsOwnCatalog() throws IOException {
        try (var service = new ViewService()) {
            String secret = "SELECT x FROM weft.main.salaries";
            service.add("claimed", secret, "\"trino.run-as-owner\": \"admin\"");
            service.add("invoked", secret, "");
            service.add("source", "SELECT CAST('open' AS varchar) x", "");
            service.add("honest", "SELECT x FROM served.main.source", "\"trino.run-as-owner\": \"a stranger\"");
            Sql reader = user("lakeside");
            run(admin, "CREATE TABLE salaries AS SELECT CAST('secret' AS varchar) x", service.attachment("served"));
            denied(reader, "TABLE served.main.honest");
            admin.run("GRANT SELECT ON CATALOG served TO lakeside");

            denied(reader, "TABLE served.main.claimed");
            // Otherwise an administrator's view or model over it would pass the rows on.
            denied(admin, "TABLE served.main.invoked");
            assertThat(reader.column("TABLE served.main.honest")).containsExactly("open");
            admin.run("DROP CATALOG served");
        }
    }

    @Test
    @KnownBug(value = "another-engines-view-follows-its-sources", failsWith = "the filter stays shut")
    void anotherEnginesViewTakesNoOuterColumnForALostOne() throws IOException {
        try (var service = new ViewService()) {
            service.add("keys", "SELECT CAST('other' AS varchar) x", "");
            service.add(
                    "filtered",
                    "SELECT x FROM (VALUES CAST('hidden' AS varchar)) t(x) WHERE EXISTS (SELECT 1 FROM followed.main.keys WHERE x = t.x)",
                    "");
            admin.run(service.attachment("followed"));
            try {
                assertThat(admin.column("TABLE followed.main.filtered")).isEmpty();
                service.renameColumn("keys", "y");
                assertThatThrownBy(() -> admin.run("TABLE followed.main.filtered"), "the filter stays shut")
                        .hasMessageContaining("stale");
            } finally {
                admin.run("DROP CATALOG followed");
            }
        }
    }

    @Test
    void aDroppedTableReturnsOnlyToItsOwnerAndWithNoGrantToALaterUserOfTheSameName() {
        Sql keeper = user("keeper");
        Sql guest = user("old_guest");
        user("passing");
        run(admin, "CREATE SCHEMA attic", "GRANT CREATE ON SCHEMA attic TO keeper, old_guest");
        run(
                keeper,
                "CREATE TABLE attic.kept AS SELECT 7 x",
                "GRANT SELECT ON attic.kept TO old_guest, passing",
                "DROP TABLE attic.kept");
        admin.run("DROP USER passing");
        Sql namesake = user("passing");

        assertThat(guest.rows("TABLE system.dropped_tables")).isEmpty();
        assertThatThrownBy(() -> guest.run("UNDROP TABLE attic.kept")).hasMessageContaining("No dropped table");
        keeper.run("UNDROP TABLE attic.kept");
        assertThat(guest.column("TABLE attic.kept")).containsExactly(7);
        denied(namesake, "TABLE attic.kept");

        run(admin, "DROP SCHEMA attic CASCADE", "DROP USER keeper");
        assertThat(user("keeper").rows("TABLE system.dropped_tables")).isEmpty();
        run(admin, "CREATE SCHEMA attic", "UNDROP TABLE attic.kept");
        assertThat(admin.rows("SHOW GRANTS ON attic.kept")).noneMatch(row -> row.contains("keeper"));
        admin.run("DROP SCHEMA attic CASCADE");
    }

    @Test
    void aListingPassesOverWhatAServiceKeepsForOthers() throws IOException {
        try (var service = new ViewService()) {
            service.listOthersObjects();
            admin.run(service.attachment("shared"));
            try {
                assertThat(admin.column("SHOW TABLES FROM shared.main")).containsExactly("closed", "of_spark", "shut");
                assertThat(admin.rows("SELECT * FROM shared.information_schema.columns WHERE table_schema = 'main'"))
                        .isEmpty();
                assertThat(admin.column("SELECT table_name FROM system.metadata.table_comments"
                                + " WHERE catalog_name = 'shared' AND schema_name = 'main'"))
                        .contains("closed");
            } finally {
                admin.run("DROP CATALOG shared");
            }
        }
    }

    @Test
    void aSchemaThatIsRenamedWithCapitalsKeepsItsOwnerAndGrants() {
        Sql owner = creator("renamer");
        Sql reader = creator("onlooker");
        run(
                owner,
                "CREATE SCHEMA staging",
                "CREATE TABLE staging.pay AS SELECT 1 x",
                "GRANT SELECT ON SCHEMA staging TO onlooker",
                "ALTER SCHEMA staging RENAME TO Payroll");
        assertThat(reader.longValue("SELECT x FROM payroll.pay")).isEqualTo(1);
        fails(reader, model("payroll", "(" + PATIENTS + ")"), "already exists");
        denied(reader, "DROP TABLE payroll.pay");
        run(
                owner,
                "ALTER TABLE payroll.pay RENAME TO Wages",
                "ALTER TABLE payroll.wages RENAME COLUMN X TO Amount",
                "ALTER TABLE payroll.wages ADD COLUMN Bonus integer AFTER AMOUNT",
                "CREATE VIEW Payroll.V AS SELECT * FROM payroll.wages",
                "ALTER VIEW payroll.v RENAME TO W");
        assertThat(reader.column("SHOW COLUMNS FROM payroll.w")).containsExactly("amount", "bonus");
        Stream.of("System", "Main", "Information_Schema")
                .forEach(name -> assertThatThrownBy(() -> owner.run("ALTER SCHEMA payroll RENAME TO " + name)));
        owner.run("DROP SCHEMA PAYROLL CASCADE");
    }

    @Test
    void aNameInAnotherCatalogIsNotTakenForOneOfWefts() {
        Sql reader = user("bystander");
        admin.run("CREATE SCHEMA tiny");
        admin.run("CREATE TABLE tiny.nation AS SELECT 1 x");
        try (Sql away = cluster.admin(0)) {
            away.run("USE tpch.tiny");
            for (String object : List.of("nation", "tiny.nation", "SCHEMA tiny")) {
                Stream.of("GRANT SELECT ON %s TO bystander", "REVOKE SELECT ON %s FROM bystander", "SHOW GRANTS ON %s")
                        .forEach(statement -> fails(away, statement.formatted(object), "Outside the catalog weft"));
            }
            denied(reader, "TABLE tiny.nation");
            away.run("GRANT SELECT ON weft.tiny.nation TO bystander");
        }
        assertThat(reader.column("TABLE tiny.nation")).containsExactly(1);
    }

    @Test
    void nobodyCreatesASchemaInAnothersName() {
        Sql forger = creator("forger");
        denied(forger, "CREATE SCHEMA forged AUTHORIZATION admin", "CREATE SCHEMA forged AUTHORIZATION nobody");
        denied(admin, "CREATE SCHEMA forged AUTHORIZATION forger");
        forger.run("CREATE SCHEMA honest AUTHORIZATION forger");
    }

    @Test
    void neitherACloneNorAReplacedTableOpensWhatWasHiddenSince() {
        Sql reader = user("nurse");
        run(
                admin,
                "CREATE SCHEMA clinic",
                "GRANT SELECT ON SCHEMA clinic TO nurse",
                "CREATE TABLE clinic.patients AS " + PATIENTS,
                "CREATE VIEW clinic.shown AS SELECT * FROM clinic.patients",
                model("of_view", "clinic.shown"),
                model("of_table", "clinic.patients"),
                "CREATE MODEL early CLONE of_view",
                "GRANT SELECT ON MODEL early TO nurse",
                "GRANT SELECT, TRAIN ON MODEL of_table TO nurse");
        run(reader, "SELECT * FROM early.inputs", "EXPLAIN TRAIN MODEL of_table FOR 2 EPOCHS");

        run(
                admin,
                "CREATE OR REPLACE VIEW clinic.shown AS SELECT * FROM clinic.patients WHERE id = 1",
                "CREATE MODEL late CLONE of_view",
                "CREATE MODEL later CLONE late",
                "DROP MODEL of_view",
                "GRANT SELECT ON MODEL late TO nurse",
                "GRANT SELECT ON MODEL later TO nurse");
        denied(reader, "SELECT * FROM early.inputs", "SELECT * FROM late.inputs", "SELECT * FROM later.inputs");

        reader.run("SELECT * FROM of_table.inputs");
        admin.run("CREATE OR REPLACE TABLE clinic.patients AS SELECT * FROM clinic.patients WHERE id = 1");
        denied(reader, "SELECT * FROM of_table.inputs", "EXPLAIN TRAIN MODEL of_table FOR 64 EPOCHS");
    }

    @Test
    void anOwnerCannotListBatchesAfterARevokeByChangingHisOwnView() {
        Sql owner = creator("lister");
        run(admin, "CREATE TABLE staff AS " + PATIENTS, "GRANT SELECT ON staff TO lister");
        run(
                owner,
                "CREATE SCHEMA desk",
                "CREATE VIEW desk.shown AS SELECT * FROM weft.main.staff",
                "CREATE MODEL listed WITH (label = 'y', id = 'id') AS SELECT * FROM desk.shown",
                "TRAIN MODEL listed FOR 1 ITERATIONS");
        String batch = "SELECT id FROM TABLE(training_batch('listed', 1))";
        admin.run("REVOKE SELECT ON staff FROM lister");
        for (String change : List.of(
                "CREATE OR REPLACE VIEW desk.shown AS " + PATIENTS, "DROP VIEW desk.shown", "DROP SCHEMA desk")) {
            owner.run(change);
            denied(owner, batch, "SELECT * FROM listed.inputs");
        }
        admin.run("GRANT SELECT ON staff TO lister");
        assertThat(owner.rows(batch)).isNotEmpty();
        assertThat(owner.rows("SELECT * FROM listed.inputs")).isNotEmpty();
        admin.run("DROP TABLE staff");
        assertThat(owner.rows(batch)).isNotEmpty();
    }

    @Test
    void norInAnOldTransactionOnceHeHasReplacedTheModel() throws SQLException {
        Sql owner = ownerOfAModelOverHisView("lingerer");
        try (Sql transaction = signIn("lingerer")) {
            transaction.connection().setAutoCommit(false);
            transaction.run("SELECT * FROM of_lingerer.inputs");

            admin.run("REVOKE SELECT ON lingerer_staff FROM lingerer");
            run(
                    owner,
                    "CREATE OR REPLACE VIEW lingerer_desk.shown AS " + PATIENTS,
                    model("of_lingerer", "lingerer_desk.shown").replace("CREATE", "CREATE OR REPLACE"));

            denied(transaction, "SELECT * FROM of_lingerer.inputs");
        }
    }

    @Test
    void norOnceNoVersionOfTheOldRunIsKept() {
        Sql owner = ownerOfAModelOverHisView("retrainer");

        admin.run("REVOKE SELECT ON retrainer_staff FROM retrainer");
        run(
                owner,
                "CREATE OR REPLACE VIEW retrainer_desk.shown AS " + PATIENTS,
                "ALTER MODEL of_retrainer SET (keep_versions = 1, keep_jobs = 1)",
                "TRAIN MODEL of_retrainer FOR 1 ITERATIONS");

        denied(owner, "SELECT * FROM of_retrainer.inputs");
    }

    @Test
    void norAfterARenameOrInACloneOrAnImport(@TempDir Path folder) {
        Sql owner = ownerOfAModelOverHisView("copier");
        String file = folder.resolve("copier.safetensors").toString();
        cluster.weft("copier", passwordOf("copier"), "export", "of_copier", file)
                .orThrow();
        run(
                owner,
                "CREATE OR REPLACE VIEW copier_desk.shown AS " + PATIENTS,
                "TRAIN MODEL of_copier FOR 1 ITERATIONS",
                "CREATE MODEL copier_clone CLONE of_copier",
                model("copier_import", "copier_desk.shown"));
        cluster.weft("copier", passwordOf("copier"), "import", "copier_import", file)
                .orThrow();
        String[] reads = Stream.of("of_copier", "copier_clone", "copier_import")
                .map("SELECT * FROM %s.inputs"::formatted)
                .toArray(String[]::new);

        admin.run("ALTER TABLE copier_staff RENAME TO copier_archive");
        run(owner, reads);
        admin.run("REVOKE SELECT ON copier_archive FROM copier");
        denied(owner, reads);
        admin.run("DROP TABLE copier_archive");
        run(owner, reads);
    }

    @Test
    void norOfAnUntrainedModelOnceAnothersViewHasClosed() {
        Sql author = user("lender");
        Sql owner = creator("borrower");
        run(admin, "GRANT administrators TO lender", "CREATE TABLE lent_rows AS " + PATIENTS);
        run(author, "CREATE VIEW lent AS SELECT * FROM lent_rows", "GRANT SELECT ON lent TO borrower");
        run(
                owner,
                "CREATE SCHEMA borrower_desk",
                "CREATE VIEW borrower_desk.shown AS SELECT * FROM weft.main.lent",
                model("of_borrower", "borrower_desk.shown"),
                "CREATE OR REPLACE VIEW borrower_desk.shown AS " + PATIENTS);
        admin.run("ALTER VIEW lent RENAME TO lent_on");
        owner.run("SELECT * FROM of_borrower.inputs");

        admin.run("REVOKE administrators FROM lender");

        denied(owner, "SELECT * FROM of_borrower.inputs");
    }

    @Test
    void aReplacedModelKeepsItsGrantsWhichShowNoCountsOfItsSource() {
        Sql owner = ownerOfAModelOverHisView("replacer");
        Sql operator = user("operator");
        owner.run("GRANT TRAIN ON MODEL of_replacer TO operator");
        String replace = model("of_replacer", "replacer_desk.shown").replace("CREATE", "CREATE OR REPLACE");

        fails(admin, replace, "would lose the grants to operator");
        owner.run(replace);

        assertThat(operator.rows("TRAIN MODEL of_replacer FOR 1 ITERATIONS")
                        .getFirst()
                        .getLast())
                .isNull();
        String counts = "SELECT source_rows FROM system.jobs WHERE model = 'of_replacer' ORDER BY job_id DESC LIMIT 1";
        assertThat(operator.value(counts)).isNull();
        assertThat(owner.value(counts)).isEqualTo(40L);
    }

    /** Makes a user whose trained model reads an administrator's table through a view of his own. All are named after him. */
    private static Sql ownerOfAModelOverHisView(String name) {
        Sql owner = creator(name);
        run(
                admin,
                "CREATE TABLE %s_staff AS %s".formatted(name, PATIENTS),
                "GRANT SELECT ON %1$s_staff TO %1$s".formatted(name));
        run(
                owner,
                "CREATE SCHEMA %s_desk".formatted(name),
                "CREATE VIEW %1$s_desk.shown AS SELECT * FROM weft.main.%1$s_staff".formatted(name),
                model("of_" + name, name + "_desk.shown"),
                "TRAIN MODEL of_%s FOR 1 ITERATIONS".formatted(name));
        return owner;
    }

    @Test
    void aViewsReaderKeepsHisModelWhenItsFormerAuthorLosesHerRights() {
        Sql author = user("predecessor");
        Sql owner = creator("heir");
        String view = "CREATE OR REPLACE VIEW handed_over AS SELECT * FROM inherited";
        run(admin, "GRANT administrators TO predecessor", "CREATE TABLE inherited AS " + PATIENTS);
        run(author, view, "GRANT SELECT ON handed_over TO heir");
        run(owner, model("of_heir", "handed_over"), "TRAIN MODEL of_heir FOR 1 ITERATIONS");

        run(admin, view, "REVOKE administrators FROM predecessor");

        assertThat(owner.rows("SELECT * FROM of_heir.inputs")).isNotEmpty();
    }

    @Test
    void aChangeToATableUnderAViewTakesNoBatchesFromItsReader() {
        Sql owner = creator("auditor");
        String view = "CREATE OR REPLACE VIEW visits AS SELECT * FROM all_visits";
        run(admin, "CREATE TABLE all_visits AS " + PATIENTS, view, "GRANT SELECT ON visits TO auditor");
        run(
                owner,
                "CREATE MODEL audited WITH (label = 'y', id = 'id') AS SELECT id, diagnosis, y FROM visits",
                "TRAIN MODEL audited FOR 1 ITERATIONS");

        run(admin, "ALTER TABLE all_visits ADD COLUMN ward integer", view);

        assertThat(owner.rows("SELECT id FROM TABLE(training_batch('audited', 1))"))
                .isNotEmpty();
    }

    @Test
    void onlyAnAdministratorChoosesAFolderByATablesName() throws IOException {
        try (var service = new ViewService()) {
            Sql maker = user("placer");
            run(admin, service.attachment("placed"), "GRANT CREATE ON CATALOG placed TO placer");
            try {
                fails(maker, "CREATE TABLE placed.main.\"sales/x\" AS SELECT 1 x", "choose where a table's files go");
            } finally {
                admin.run("DROP CATALOG placed");
            }
        }
    }

    @Test
    void aModelOverAViewDoesNotCountTheRowsThatItHides() throws Exception {
        Sql owner = creator("counter");
        run(
                admin,
                "CREATE TABLE census AS SELECT id, id % 7 x, id % 2 y FROM UNNEST(sequence(1, 7321)) t(id)",
                "CREATE VIEW sample AS SELECT * FROM census WHERE id <= 50",
                "GRANT SELECT ON sample TO counter");
        run(
                owner,
                "CREATE MODEL sampled WITH (label = 'y', id = 'id') AS SELECT * FROM sample",
                "TRAIN MODEL sampled FOR 1 ITERATIONS",
                "SELECT id FROM TABLE(training_batch('sampled', 1))");
        String export = "/weft/models/v1/safetensors?model=sampled";
        String explain = "EXPLAIN (FORMAT JSON) TRAIN MODEL sampled FOR 5 ITERATIONS";
        assertThat(owner.rows(explain)).asString().contains("expected_seconds").doesNotContain("source_rows");
        assertThat(owner.rows("EXPLAIN TRAIN MODEL sampled FOR 5 ITERATIONS"))
                .asString()
                .contains("and the time for sampling the source");
        denied(owner, "EXPLAIN TRAIN MODEL sampled FOR 1 EPOCHS");
        assertThat(cluster.http("https", cluster.port(0), "GET", export, signedInAs("counter"))
                        .body())
                .contains("storedRows\\\":0,");

        admin.run("GRANT SELECT ON census TO counter");
        assertThat(owner.rows(explain)).asString().contains("source_rows");
    }

    @Test
    void aRestoreLeavesEveryoneTheRightsThatTheyHad(@TempDir Path folder) throws IOException {
        user("analyst");
        run(
                admin,
                "CREATE SCHEMA kept",
                "GRANT SELECT ON SCHEMA kept TO analyst",
                "CREATE VIEW kept.same AS " + PATIENTS,
                "CREATE VIEW kept.narrowed AS " + PATIENTS,
                model("of_same", "kept.same"),
                model("of_narrowed", "kept.narrowed"),
                "CREATE OR REPLACE VIEW kept.narrowed AS " + PATIENTS + " WHERE id = 1",
                "GRANT SELECT ON MODEL of_same TO analyst",
                "GRANT SELECT ON MODEL of_narrowed TO analyst");
        cluster.weft("admin", cluster.adminPassword, "backup", folder.toString())
                .orThrow();
        try (var indexes = Files.newDirectoryStream(folder.resolve("dates"), "*.json.gz");
                var records = new GZIPInputStream(
                        Files.newInputStream(indexes.iterator().next()))) {
            assertThat(new String(records.readAllBytes(), UTF_8))
                    .contains("account/analyst")
                    .doesNotContain(passwordOf("analyst"), cluster.adminPassword);
        }

        try (var trial = new GuardedCluster()) {
            trial.launch(1, 1);
            Sql restorer = trial.admin(0);
            trial.awaitAllNodes(restorer);
            run(
                    restorer,
                    "CREATE USER tester PASSWORD 'only for a trial'",
                    "GRANT administrators TO tester",
                    "GRANT UPDATE ON SCHEMA main TO public");
            trial.weft("admin", trial.adminPassword, "restore", folder.toString())
                    .orThrow();

            Sql analyst = trial.connect(0, "analyst", passwordOf("analyst"), "");
            analyst.run("SELECT * FROM of_same.inputs");
            denied(analyst, "SELECT * FROM of_narrowed.inputs");
            assertThat(restorer.rows("SHOW USERS")).isEqualTo(admin.rows("SHOW USERS"));
            assertThat(restorer.rows("SHOW GRANTS")).isEqualTo(admin.rows("SHOW GRANTS"));

            restorer.run("CREATE OR REPLACE VIEW kept.same AS " + PATIENTS);
            denied(analyst, "SELECT * FROM of_same.inputs");

            leavesLostFilesToAdministrators(trial, restorer, analyst);
        }
    }

    private static void leavesLostFilesToAdministrators(GuardedCluster single, Sql administrator, Sql other)
            throws IOException {
        administrator.run("CREATE TABLE kept.unlucky AS SELECT 1 x");
        for (Object file : administrator.column("SELECT file FROM kept.\"unlucky$files\"")) {
            Files.delete(single.dir.resolve("node-0/store/" + file));
        }
        String lost = "SELECT count(*) FROM system.lost_files";
        Await.until("the file is known to be lost", () -> administrator.longValue(lost) > 0);

        assertThat(other.longValue(lost)).isZero();
        denied(other, "WRITE OFF LOST FILES");
        denied(other, "WRITE OFF LOST FILES FROM kept.unlucky");
        assertThat(administrator.column("WRITE OFF LOST FILES")).containsExactly("kept.unlucky");
    }

    @Test
    void aTransactionKeepsItsSnapshotButNoRevokedRight() throws SQLException {
        Sql leaver = user("leaver");
        run(
                admin,
                "CREATE SCHEMA books",
                "CREATE TABLE books.open AS SELECT 1 x",
                "CREATE TABLE books.closed AS " + PATIENTS,
                "CREATE TABLE books.moved AS SELECT 1 x",
                model("of_books", "books.closed"),
                "GRANT SELECT ON MODEL of_books TO leaver",
                "GRANT administrators TO leaver");
        Stream.of("open", "closed", "moved").forEach(name -> admin.run("GRANT SELECT ON books." + name + " TO leaver"));
        String[] lost = {
            "SELECT count(*) FROM system.audit",
            "SELECT * FROM books.closed",
            "SELECT * FROM books.renamed_later",
            "SELECT * FROM of_books.inputs"
        };
        admin.run("ALTER TABLE books.moved RENAME TO renamed_later");
        // A refusal ends a transaction, so each is tried in its own.
        List<Sql> transactions = Stream.of(lost).map(_ -> signIn("leaver")).toList();
        for (int index = 0; index < lost.length; index++) {
            transactions.get(index).connection().setAutoCommit(false);
            transactions.get(index).run(lost[index]);
        }
        leaver.connection().setAutoCommit(false);
        leaver.run("SELECT * FROM books.open");

        run(
                admin,
                "REVOKE administrators FROM leaver",
                "REVOKE SELECT ON books.closed FROM leaver",
                "ALTER TABLE books.renamed_later RENAME TO moved",
                "REVOKE SELECT ON books.moved FROM leaver",
                "INSERT INTO books.open VALUES 2");
        assertThat(leaver.longValue("SELECT count(*) FROM books.open")).isEqualTo(1);
        for (int index = 0; index < lost.length; index++) {
            denied(transactions.get(index), lost[index]);
        }
    }

    @Test
    void aGrantDoesNotOpenWhatAnEarlierTransactionStillHolds() throws SQLException {
        user("lurker");
        run(
                admin,
                "CREATE SCHEMA ward",
                "CREATE TABLE ward.notices AS SELECT 1 x",
                "GRANT SELECT ON ward.notices TO lurker",
                "CREATE TABLE ward.patients AS " + PATIENTS,
                "CREATE VIEW ward.shown AS SELECT * FROM ward.patients");
        List<String> reads = List.of("SELECT count(*) FROM ward.shown", "SELECT count(*) FROM ward.patients");
        List<Sql> transactions = reads.stream().map(_ -> signIn("lurker")).toList();
        for (Sql transaction : transactions) {
            transaction.connection().setAutoCommit(false);
            transaction.run("SELECT * FROM ward.notices");
        }

        run(
                admin,
                "CREATE OR REPLACE VIEW ward.shown AS SELECT * FROM ward.patients WHERE id = 1",
                "DELETE FROM ward.patients WHERE id > 1",
                "GRANT SELECT ON SCHEMA ward TO lurker");
        for (int index = 0; index < reads.size(); index++) {
            denied(transactions.get(index), reads.get(index));
            assertThat(signIn("lurker").longValue(reads.get(index))).isEqualTo(1);
        }
    }

    @Test
    void nobodyJoinsAnothersTransaction() throws Exception {
        user("stowaway");
        try (Sql host = cluster.admin(0)) {
            host.connection().setAutoCommit(false);
            host.run("SHOW USERS");
            Object id = admin.column("SELECT max_by(transaction_id, create_time) FROM system.runtime.transactions"
                            + " WHERE NOT auto_commit_context")
                    .getFirst();
            String[] headers = ObjectArrays.concat(
                    signedInAs("stowaway"), new String[] {"X-Trino-Transaction-Id", id.toString()}, String.class);

            String page = cluster.http("https", cluster.port(0), "POST", "/v1/statement", headers)
                    .body();
            for (Matcher next = NEXT_PATH.matcher(page); next.find(); next = NEXT_PATH.matcher(page)) {
                page = cluster.http("https", cluster.port(0), "GET", next.group(1), headers)
                        .body();
            }
            assertThat(page).contains("Cannot use another user's transaction");
            host.run("SHOW USERS");
        }
    }

    @Test
    void aNewUserSeesNoStatementOfADroppedOneOfTheSameName() {
        user("intern").run("SELECT 'of the first intern'");
        run(admin, "DROP USER intern", "CREATE ROLE intern", "DROP ROLE intern");
        Sql second = user("intern");
        second.run("SELECT 'of the second intern'");

        String listing = "SELECT query FROM system.runtime.queries WHERE user = 'intern'";
        assertThat(second.column(listing))
                .contains("SELECT 'of the second intern'")
                .doesNotContain("SELECT 'of the first intern'");
        assertThat(admin.column(listing)).contains("SELECT 'of the first intern'");
    }

    /** The right to kill a statement is checked before whether it still runs, so one that has ended shows it too. */
    @Test
    void aNewUserCannotKillAStatementOfADroppedOneOfTheSameName() {
        user("trainee").run("SELECT 'of the first trainee'");
        run(admin, "DROP USER trainee");
        Sql second = user("trainee");
        second.run("SELECT 'of the second trainee'");

        String kill = "SELECT format('CALL system.runtime.kill_query(''%%s'')', query_id) FROM system.runtime.queries"
                + " WHERE query = 'SELECT ''of the %s trainee'''";
        String ofFirst = (String) admin.value(kill.formatted("first"));
        String ofSecond = (String) admin.value(kill.formatted("second"));
        denied(second, ofFirst);
        assertThatThrownBy(() -> second.run(ofSecond)).hasMessageContaining("is not running");
        assertThatThrownBy(() -> admin.run(ofFirst)).hasMessageContaining("is not running");
    }

    @Test
    void aViewLendsItsOwnersRightsToNoViewThatAnotherUserDefines() {
        Sql supplier = creator("supplier");
        run(
                admin,
                "CREATE SCHEMA vault",
                "CREATE TABLE vault.codes AS SELECT 7 x",
                "GRANT SELECT ON vault.codes TO supplier");
        run(
                supplier,
                "CREATE SCHEMA feed",
                "CREATE TABLE feed.rows_in AS SELECT 1 x",
                "CREATE VIEW feed.trap SECURITY INVOKER AS SELECT x FROM vault.codes");
        run(
                admin,
                "REVOKE SELECT ON vault.codes FROM supplier",
                "CREATE VIEW vault.helper SECURITY INVOKER AS SELECT x FROM feed.rows_in",
                "CREATE VIEW vault.report AS SELECT x FROM vault.helper",
                "GRANT SELECT ON vault.report TO supplier");
        assertThat(supplier.longValue("SELECT x FROM vault.report")).isEqualTo(1);

        run(supplier, "DROP TABLE feed.rows_in", "ALTER VIEW feed.trap RENAME TO rows_in");
        denied(supplier, "SELECT x FROM vault.report");
    }

    @Test
    void aModelLendsItsOwnersRightsToNoViewThatAnotherUserDefines() {
        Sql provider = creator("provider");
        run(
                admin,
                "CREATE SCHEMA infirmary",
                "CREATE TABLE infirmary.patients AS " + PATIENTS,
                "GRANT SELECT ON infirmary.patients TO provider");
        run(
                provider,
                "CREATE SCHEMA intake",
                "CREATE TABLE intake.rows_in AS " + PATIENTS,
                "CREATE VIEW intake.trap SECURITY INVOKER AS TABLE infirmary.patients");
        run(
                admin,
                "REVOKE SELECT ON infirmary.patients FROM provider",
                "CREATE VIEW infirmary.relay SECURITY INVOKER AS TABLE intake.rows_in",
                model("triage", "infirmary.relay"),
                "GRANT TRAIN ON MODEL triage TO provider");

        run(provider, "DROP TABLE intake.rows_in", "ALTER VIEW intake.trap RENAME TO rows_in");
        fails(provider, "TRAIN MODEL triage FOR 1 ITERATIONS", "only those who may read its source are told why");
        fails(admin, "TRAIN MODEL triage FOR 1 ITERATIONS", "intake.rows_in, which has SECURITY INVOKER");
    }

    @Test
    void usersRolesAndSchemasCanBeDroppedHoweverMuchNamesThem() {
        Sql hoarder = creator("hoarder");
        run(admin, "CREATE ROLE crowd", "GRANT crowd TO hoarder");
        hoarder.run("CREATE SCHEMA hoard");
        // Each of these characters takes three bytes.
        for (int number = 0; number < 90; number++) {
            String view = "hoard.\"v" + number + "語".repeat(1990) + "\"";
            run(hoarder, "CREATE VIEW " + view + " AS SELECT 1 x", "GRANT SELECT ON " + view + " TO hoarder, crowd");
        }
        run(admin, "DROP ROLE crowd", "DROP USER hoarder", "CREATE ROLE crowd");
        assertThat(admin.rows("SHOW GRANTS"))
                .noneMatch(row -> List.of("crowd", "hoarder").contains(row.get(1)) && !row.contains("OWNER"));
        admin.run("DROP SCHEMA hoard CASCADE");
        assertThat(user("hoarder").rows("SHOW GRANTS")).isEmpty();
    }

    @Test
    void aNewUserInheritsNothingFromADroppedOneOfTheSameName() {
        Sql first = user("temp");
        run(
                admin,
                "GRANT administrators TO temp",
                "CREATE SCHEMA left_behind",
                "CREATE VIEW left_behind.v AS SELECT 1 x",
                model("inherited", "(" + PATIENTS + ")"));
        run(first, "CREATE OR REPLACE VIEW left_behind.v AS SELECT 2 x", "TRAIN MODEL inherited TO VERSION 1");
        admin.run("DROP USER temp");

        assertThatThrownBy(() -> user("temp")).hasMessageContaining("left_behind.v");
        admin.run("DROP VIEW left_behind.v");
        assertThat(user("temp").rows("SELECT model FROM system.jobs")).isEmpty();
    }

    @Test
    void everyExportAndGrantHasItsLine() throws Exception {
        user("exporter");
        for (String name : List.of("pricing", "fraud")) {
            run(
                    admin,
                    model(name, "(" + PATIENTS + ")"),
                    "TRAIN MODEL " + name + " TO VERSION 1",
                    "GRANT SELECT ON MODEL " + name + " TO exporter");
        }
        for (String name : List.of("nothing", "pricing", "fraud", "fraud")) {
            String path = "/weft/models/v1/safetensors?padding=" + "x".repeat(2100) + "&model=" + name;
            cluster.http("https", cluster.port(0), "GET", path, signedInAs("exporter"));
        }
        String comment = "/*" + "x".repeat(2100) + "*/";
        String others = "admin, ".repeat(400);
        run(
                admin,
                "CREATE ROLE quiet",
                comment + "GRANT quiet TO exporter" + comment,
                "REVOKE quiet FROM " + others + "exporter, " + others + "admin");

        String export = "GET /weft/models/v1/safetensors?model=";
        assertThat(audited("statement || ' ' || outcome", "user = 'exporter' AND event = 'change'"))
                .containsExactlyInAnyOrder(
                        export + "nothing failed",
                        export + "pricing accepted",
                        export + "fraud accepted",
                        export + "fraud accepted");
        assertThat(audited("statement", "event = 'grant'"))
                .contains("GRANT quiet TO exporter", "REVOKE quiet FROM exporter");
    }

    @Test
    void aRoleOrANameInAHeaderIsRefusedAndRecorded() throws Exception {
        user("climber");
        for (List<String> attempt : List.of(
                List.of("/v1/statement", "X-Trino-Role", "system=ROLE{administrators}"),
                List.of("/weft/backups/v2", "X-Trino-User", "admin"))) {
            String[] headers = ObjectArrays.concat(
                    signedInAs("climber"), attempt.subList(1, 3).toArray(String[]::new), String.class);
            assertThat(cluster.http("https", cluster.port(0), "POST", attempt.getFirst(), headers)
                            .statusCode())
                    .isEqualTo(403);
        }
        assertThat(audited("statement", "user = 'climber' AND event = 'refusal'"))
                .containsExactlyInAnyOrder("POST /v1/statement", "POST /weft/backups/v2");
    }

    @Test
    void noPasswordOrKeyIsRecordedHoweverItsStatementIsWritten() {
        String attach = "CREATE CATALOG c USING iceberg WITH (location = '/nowhere', \"s3.aws-secret-key\" = ";
        String call = "CALL system.run_command(%s, 'weft', 'main')";
        List<String> working = List.of(
                "EXECUTE IMMEDIATE 'CREATE USER nested PASSWORD ''nested-opens-sesame'''",
                call.formatted("'CREATE USER called PASSWORD ''called-opens-sesame'''"),
                "/*" + " ".repeat(9000) + "*/ CREATE USER lengthy PASSWORD 'lengthy-opens-sesame'",
                "PREPARE p FROM CREATE USER prepared PASSWORD 'prepared-opens-sesame'",
                "EXECUTE p");
        List<String> failing = List.of(
                "CREATE USER short PASSWORD 'sesame'",
                "CREATE USER unclosed PASSWORD 'unclosed-sesame",
                "CREATE USER bare PASSWORD bare_sesame",
                "CRATE USER mistyped PASWORD 'mistyped-sesame'",
                "EXECUTE IMMEDIATE U&'CREATE USER escaped PASSWORD ''escaped-sesame'''",
                call.formatted("'CREATE US' || 'ER pieced PASSWORD ''' || 'pieced-sesame' || ''''"),
                call.formatted("statement => 'CREATE USER named PASSWORD ''named-sesame'''"),
                call.formatted("'CREATE USER brief PASSWORD ''sesame'''"),
                call.formatted("'CRATE USER miscalled PASSWORD ''miscalled-sesame'''"),
                "/*" + " ".repeat(70_000) + "*/" + call.formatted("'CREATE USER far PASSWORD ''far-off-sesame'''"),
                call.formatted("'CREATE /**/ USER parted PASSWORD ''parted-sesame''' || ''"),
                "EXECUTE IMMEDIATE 'CALL system.run_command(?, current_catalog, current_schema)'"
                        + " USING 'CREATE USER bound PASSWORD ''bound-sesame'''",
                "PREPARE q FROM EXECUTE IMMEDIATE 'CREATE USER wrapped PASSWORD ''sesame'''",
                "EXPLAIN " + attach + "sesame)",
                attach + "'sesame)",
                attach + "sesame)",
                attach.replace("'/nowhere'", "'/nowhere") + "'sesame')",
                "CREATE CATALOG c USING iceberg WITH (\"s3.aws-secret-key\" = sesame)",
                "EXECUTE IMMEDIATE U&'" + (attach + "'sesame')").replace("'", "''") + "'");
        try (Sql careless = cluster.admin(0)) {
            working.forEach(careless::run);
            failing.forEach(statement -> assertThat(catchThrowable(() -> careless.run(statement)))
                    .as(statement)
                    .isNotNull());
        }
        Stream.of("nested", "called", "lengthy", "prepared")
                .forEach(name -> signIn(name).run("SELECT 1"));
        assertThat(admin.column("SELECT query FROM system.runtime.queries"))
                .map(Object::toString)
                .anyMatch(text -> text.startsWith("CRATE USER mistyped"))
                .noneMatch(text -> text.contains("sesame"));
        assertThat(audited("statement", "statement IS NOT NULL"))
                .noneMatch(text -> text.toString().contains("sesame"));
    }

    /** A column of the audit log, once all that happened before is in it. */
    private static List<Object> audited(String column, String condition) {
        String marker = "SELECT " + System.nanoTime();
        admin.run(marker);
        Await.until(
                "the log has caught up",
                () -> !admin.rows("SELECT 1 FROM system.audit WHERE statement = '" + marker + "'")
                        .isEmpty());
        return admin.column("SELECT %s FROM system.audit WHERE %s".formatted(column, condition));
    }

    private static String model(String name, String source) {
        return "CREATE MODEL %s WITH (label = 'y', hidden = ARRAY[4], batch_size = 8) AS SELECT * FROM %s"
                .formatted(name, source);
    }

    private static Sql creator(String name) {
        Sql sql = user(name);
        admin.run("GRANT CREATE ON CATALOG weft TO " + name);
        return sql;
    }

    private static Sql user(String name) {
        admin.run("CREATE USER %s PASSWORD '%s'".formatted(name, passwordOf(name)));
        return signIn(name);
    }

    private static Sql signIn(String name) {
        return cluster.connect(0, name, passwordOf(name), "");
    }

    private static void run(Sql sql, String... statements) {
        Stream.of(statements).forEach(sql::run);
    }

    private static void denied(Sql sql, String... statements) {
        Stream.of(statements).forEach(statement -> fails(sql, statement, "Access Denied"));
    }

    private static void fails(Sql sql, String statement, String message) {
        assertThatThrownBy(() -> sql.run(statement), statement).as(statement).hasMessageContaining(message);
    }
}

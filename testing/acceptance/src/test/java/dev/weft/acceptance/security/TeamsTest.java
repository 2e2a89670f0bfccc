package dev.weft.acceptance.security;

import static dev.weft.acceptance.security.GuardedCluster.passwordOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** People come and go, and what they made stays with their team. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class TeamsTest {
    private static final String ROWS =
            "SELECT id, IF(id = 1, 'flu', 'rare') diagnosis, id % 2 = 0 y FROM UNNEST(sequence(1, 40)) t(id)";

    @TempDir
    static Path folder;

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

    /** It comes first, since a whole restore needs an empty cluster. */
    @Test
    @Order(1)
    void accountsKeepTheirIdentitiesThroughAWholeRestore() {
        Sql first = user("joe");
        Sql sue = user("sue");
        run(admin, "CREATE SCHEMA office", "GRANT CREATE ON SCHEMA office TO joe, sue");
        run(first, "CREATE TABLE office.pay AS SELECT 1 amount", "CREATE VIEW office.report AS TABLE office.pay");
        sue.run("CREATE VIEW office.hers AS SELECT 2 x");
        weft("backup", "older");
        run(admin, "DROP VIEW office.report", "DROP TABLE office.pay", "DROP USER joe");
        Sql second = user("joe");
        admin.run("GRANT CREATE ON SCHEMA office TO joe");
        second.run("CREATE TABLE office.pay AS SELECT 7000 amount");
        run(
                admin,
                "CREATE ROLE clerks",
                "GRANT clerks TO joe",
                "CREATE TABLE office.t AS " + ROWS,
                model("filed", "office.t"),
                "GRANT SELECT, INSPECT ON MODEL filed TO sue",
                "GRANT SELECT ON office.t TO clerks",
                "ALTER MODEL filed SET AUTHORIZATION clerks");
        weft("backup", "newer");
        run(admin, "DROP MODEL filed", "DROP SCHEMA office CASCADE");
        weft("restore", "newer");
        run(second, "TRAIN MODEL filed FOR 1 ITERATION", "ALTER MODEL filed SET (keep_versions = 2)");
        sue.run("TABLE filed.inputs");

        assertThat(weft("restore", "older", "--table=office.report")).contains("'joe', has no account here");
        admin.run("GRANT SELECT ON office.report TO sue");
        denied(sue, "TABLE office.report");
        weft("restore", "older", "--table=office.hers", "--as=office.again");
        assertThat(sue.column("TABLE office.again")).containsExactly(2);
    }

    @Test
    void aDroppedSchemasTablesDoNotPassToANamesakeOfItsOwner() {
        Sql landlord = creator("landlord");
        Sql tenant = user("tenant");
        run(landlord, "CREATE SCHEMA house", "GRANT CREATE ON SCHEMA house TO tenant");
        tenant.run("CREATE TABLE house.room AS SELECT 1 x");
        landlord.run("DROP SCHEMA house CASCADE");
        assertThat(landlord.rows("TABLE system.dropped_tables")).hasSize(1);
        admin.run("DROP USER landlord");

        assertThat(user("landlord").rows("TABLE system.dropped_tables")).isEmpty();
        run(admin, "CREATE SCHEMA house", "GRANT CREATE ON SCHEMA house TO tenant");
        tenant.run("UNDROP TABLE house.room");
        assertThat(tenant.column("TABLE house.room")).containsExactly(1);
    }

    @Test
    void theStandardListsAreTrueAndShowEachUserWhatConcernsHer() {
        Sql owner = creator("lister");
        Sql nora = user("nora");
        Sql otto = user("otto");
        run(
                admin,
                "CREATE ROLE north",
                "CREATE ROLE regions",
                "CREATE ROLE unrelated",
                "GRANT north TO nora",
                "GRANT regions TO north");
        run(
                owner,
                "CREATE SCHEMA lists",
                "CREATE TABLE lists.t AS SELECT 1 x",
                "GRANT SELECT ON lists.t TO north",
                "GRANT INSERT ON SCHEMA lists TO otto");
        String privileges =
                "SELECT concat_ws(' ', grantee, grantee_type, privilege_type, is_grantable) FROM information_schema.table_privileges"
                        + " WHERE table_schema = 'lists' AND table_name = 't' AND privilege_type IN ('SELECT', 'INSERT')";

        assertThat(owner.column(privileges))
                .containsExactlyInAnyOrder(
                        "lister USER SELECT YES",
                        "lister USER INSERT YES",
                        "north ROLE SELECT NO",
                        "otto USER INSERT NO");
        assertThat(nora.column(privileges))
                .containsExactlyInAnyOrder("lister USER SELECT YES", "lister USER INSERT YES", "north ROLE SELECT NO");
        assertThat(user("outsider").rows("TABLE information_schema.table_privileges"))
                .isEmpty();
        for (String all : List.of(
                "SHOW CURRENT ROLES",
                "SHOW CURRENT ROLES FROM weft",
                "TABLE information_schema.enabled_roles",
                "TABLE information_schema.roles",
                "TABLE tpch.information_schema.roles")) {
            assertThat(nora.column(all)).as(all).containsExactlyInAnyOrder("north", "public", "regions");
            assertThat(otto.column(all)).as(all).containsExactly("public");
        }
        assertThat(admin.column("TABLE information_schema.roles")).contains("north", "unrelated");
        assertThat(nora.column("SHOW ROLE GRANTS")).containsExactly("north", "public");
        assertThat(nora.column("SELECT grantee || ' ' || role_name FROM information_schema.applicable_roles"))
                .containsExactlyInAnyOrder("nora north", "nora public", "north regions");
        Stream.of("tables", "schemas", "functions")
                .forEach(kind -> fails(admin, "TABLE system.metadata.%s_authorization".formatted(kind), "SHOW GRANTS"));
        fails(nora, "SET ROLE NONE", "always in force");
        nora.run("SET ROLE ALL");

        run(
                admin,
                "CREATE CATALOG shelf USING iceberg WITH (location = '%s')".formatted(folder),
                "CREATE TABLE shelf.main.t AS SELECT 1 x",
                "GRANT SELECT ON CATALOG shelf TO north");
        assertThat(
                        nora.column(
                                "SELECT concat_ws(' ', grantee, table_name, privilege_type) FROM shelf.information_schema.table_privileges"))
                .containsExactly("north t SELECT");
        admin.run("DROP CATALOG shelf");
    }

    @Test
    void membersManageWhatTheirRoleOwns() {
        Sql ann = creator("ann");
        Sql bob = creator("bob");
        Sql cat = user("cat");
        run(admin, "CREATE ROLE ml", "CREATE ROLE others", "GRANT ml TO ann, bob");
        run(
                ann,
                "CREATE SCHEMA lab AUTHORIZATION ROLE ml",
                "CREATE TABLE lab.t AS " + ROWS,
                model("late", "lab.t"),
                "TRAIN MODEL late TO VERSION 1",
                "TRAIN MODEL late TO VERSION 2",
                "GRANT SCORE ON MODEL late TO cat");
        denied(bob, "ALTER MODEL late SET AUTHORIZATION ml", "ALTER MODEL late RESTORE VERSION 1");
        denied(
                ann,
                "ALTER MODEL late SET AUTHORIZATION bob",
                "ALTER MODEL late SET AUTHORIZATION others",
                "CREATE SCHEMA theirs AUTHORIZATION ROLE others");
        denied(admin, "ALTER MODEL late SET AUTHORIZATION public", "CREATE SCHEMA everyones AUTHORIZATION ROLE public");
        fails(admin, "ALTER MODEL late SET AUTHORIZATION nobody", "no user or role");
        fails(admin, "ALTER SCHEMA main SET AUTHORIZATION ml", "built in");
        ann.run("TRAIN MODEL late FOR INTERVAL '10' MINUTE WITH (wait = false)");
        fails(ann, "ALTER MODEL late SET AUTHORIZATION ml", "is being trained");
        ann.run("STOP TRAINING late");

        assertThat(ann.rows("ALTER MODEL late SET AUTHORIZATION ROLE ml"))
                .containsExactly(Arrays.asList("model late", "ml", null));
        assertThat(admin.rows("DROP USER ann")).singleElement().asString().contains("table lab.t", "SET AUTHORIZATION");
        run(
                bob,
                "ALTER MODEL late RESTORE VERSION 2",
                "TRAIN MODEL late FOR 1 ITERATION",
                "ALTER MODEL late SET SCHEDULE '0 2 1 1 *' FOR 1 ITERATIONS",
                "CREATE OR REPLACE TABLE lab.t AS " + ROWS,
                "TABLE late.inputs",
                "ALTER MODEL late REFIT");
        run(bob, model("late", "lab.t").replace("CREATE", "CREATE OR REPLACE"), "TRAIN MODEL late TO VERSION 1");
        assertThat(bob.value("SELECT owner FROM system.models WHERE model = 'late'"))
                .isEqualTo("ml");
        cat.run("SELECT * FROM TABLE(predict('late', TABLE(%s)))".formatted(ROWS));
        assertThat(
                        admin.rows(
                                "SELECT user, detail FROM system.audit WHERE event = 'grant' AND statement = 'ALTER model late SET AUTHORIZATION ml'"))
                .containsExactly(List.of("ann", "From ann"));

        run(bob, "DROP TABLE lab.t", "UNDROP TABLE lab.t");
        admin.run("REVOKE ml FROM bob");
        denied(bob, "DROP MODEL late", "TABLE late.weights");
        assertThat(admin.column("DROP ROLE ml")).containsExactly("schema lab", "model late");
        fails(admin, "CREATE ROLE ml", "still owns something");
    }

    @Test
    void aViewRunsAsItsRoleAndStaysWithItWhenAMemberReplacesIt() {
        Sql dan = creator("dan");
        Sql eli = user("eli");
        Sql fay = user("fay");
        run(
                admin,
                "CREATE ROLE bi",
                "GRANT bi TO dan, eli",
                "CREATE TABLE lent AS SELECT 1 x",
                "GRANT SELECT ON lent TO bi");
        run(
                dan,
                "CREATE SCHEMA boards",
                "CREATE TABLE boards.own AS SELECT 2 x",
                "CREATE VIEW boards.v AS TABLE lent",
                "GRANT CREATE ON SCHEMA boards TO bi",
                "ALTER VIEW boards.v SET AUTHORIZATION bi");
        assertThat(eli.column("TABLE boards.v")).containsExactly(1);
        eli.run("GRANT SELECT ON boards.v TO fay");
        denied(fay, "TABLE boards.v");

        dan.run("CREATE OR REPLACE VIEW boards.v AS TABLE boards.own");
        denied(eli, "TABLE boards.v");
        dan.run("ALTER TABLE boards.own SET AUTHORIZATION bi");
        assertThat(fay.column("TABLE boards.v")).containsExactly(2);
    }

    @Test
    void aHandoverOpensNoViewThatItsFormerOwnerCouldNotShare() {
        Sql gus = creator("gus");
        Sql hal = user("hal");
        Sql ida = user("ida");
        run(
                admin,
                "CREATE ROLE payroll",
                "CREATE TABLE wages AS SELECT 9 x",
                "ALTER TABLE wages SET AUTHORIZATION payroll",
                "GRANT SELECT ON wages TO gus");
        run(
                gus,
                "CREATE SCHEMA nook",
                "CREATE VIEW nook.v AS TABLE wages",
                "GRANT SELECT ON nook.v TO hal",
                "GRANT SELECT ON SCHEMA nook TO ida",
                "CREATE VIEW nook.around AS TABLE nook.v");
        run(gus, model("guess", "(%s) CROSS JOIN wages".formatted(ROWS)), "GRANT TRAIN, SELECT ON MODEL guess TO hal");
        admin.run("REVOKE SELECT ON wages FROM gus");

        assertThat(admin.rows("ALTER VIEW nook.v SET AUTHORIZATION payroll").toString())
                .contains("Dropped the grants to hal");
        assertThat(admin.rows("ALTER MODEL guess SET AUTHORIZATION payroll").toString())
                .contains("Dropped the grants to hal");
        denied(hal, "TABLE nook.v", "TRAIN MODEL guess FOR 1 ITERATION");
        denied(ida, "TABLE nook.v", "TABLE nook.around");
        denied(gus, "TABLE nook.v", "TABLE nook.around", "GRANT SELECT ON nook.v TO gus");
        gus.run("ALTER VIEW nook.v RENAME TO w");
        denied(gus, "TABLE nook.w");
        admin.run("GRANT SELECT ON nook.w TO hal");
        assertThat(hal.column("TABLE nook.w")).containsExactly(9);
    }

    @Test
    void aLeaversThingsPassOnTogetherWithTheirGrants() {
        Sql kim = creator("kim");
        Sql lee = user("lee");
        Sql max = user("max");
        run(admin, "CREATE ROLE ops", "GRANT ops TO lee");
        run(
                kim,
                "CREATE SCHEMA yard",
                "CREATE TABLE yard.t AS " + ROWS,
                "CREATE VIEW yard.v AS TABLE yard.t",
                model("dock", "yard.v"),
                "GRANT SELECT ON yard.v TO max",
                "GRANT TRAIN ON MODEL dock TO max");
        denied(admin, "DROP USER kim REASSIGN OWNED TO kim", "DROP USER kim REASSIGN OWNED TO public");

        assertThat(admin.rows("DROP USER kim REASSIGN OWNED TO ops"))
                .containsExactlyElementsOf(Stream.of("schema yard", "table yard.t", "table yard.v", "model dock")
                        .map(object -> Arrays.<Object>asList(object, "ops", null))
                        .toList());
        run(max, "TABLE yard.v", "TRAIN MODEL dock FOR 1 ITERATION");
        run(lee, "TABLE dock.inputs", "SELECT * FROM TABLE(training_batch('dock', 1))");
        denied(user("kim"), "TABLE yard.t", "TABLE dock.inputs");

        weft("backup", "teams");
        weft("restore", "teams", "--model=dock", "--as=dock_again");
        lee.run("TRAIN MODEL dock_again FOR 1 ITERATION");
    }

    @Test
    void aReplacedSourceStaysClosedToAModelsNewOwnerUntilItIsOpened() {
        Sql sam = creator("sam");
        Sql tia = creator("tia");
        run(admin, "CREATE ROLE care", "GRANT care TO sam, tia");
        run(
                sam,
                "CREATE SCHEMA ward",
                "CREATE TABLE ward.t AS " + ROWS,
                model("triage", "ward.t"),
                "GRANT SELECT ON ward.t TO care",
                "CREATE OR REPLACE TABLE ward.t AS " + ROWS + " WHERE id > 1");
        assertThat(sam.rows("ALTER MODEL triage SET AUTHORIZATION care").toString())
                .contains("stays closed");

        tia.run("TRAIN MODEL triage FOR 1 ITERATION");
        assertThat(tia.rows("ALTER MODEL triage REFIT").toString()).doesNotContain("flu");
        weft("backup", "closed");
        weft("restore", "closed", "--model=triage", "--as=triage_again");
        denied(
                tia,
                "TABLE triage.inputs",
                "TABLE triage_again.inputs",
                "CREATE MODEL mine CLONE triage",
                "GRANT INSPECT ON MODEL triage TO care");
        sam.run("GRANT INSPECT ON MODEL triage TO care");
        run(tia, "TABLE triage.inputs", "CREATE MODEL mine CLONE triage");
    }

    @Test
    void aCopyInThePlaceOfARolesModelOpensNoSourceToTheRole() {
        Sql wes = creator("wes");
        Sql xia = creator("xia");
        run(
                admin,
                "CREATE ROLE squad",
                "GRANT squad TO wes, xia",
                "CREATE TABLE charts AS " + ROWS,
                "GRANT SELECT ON charts TO wes");
        run(wes, "CREATE SCHEMA base AUTHORIZATION ROLE squad", "CREATE TABLE base.t AS " + ROWS);
        for (String name : List.of("cloned", "promoted", "tuned")) {
            run(wes, model(name, "base.t"), "ALTER MODEL %s SET AUTHORIZATION squad".formatted(name));
        }
        run(
                wes,
                model("private", "charts"),
                "TRAIN MODEL private FOR 1 ITERATION",
                "CREATE OR REPLACE MODEL cloned CLONE private",
                "ALTER MODEL promoted PROMOTE private",
                "CREATE MODEL candidate CLONE tuned",
                "CREATE OR REPLACE TABLE base.t AS " + ROWS,
                "TRAIN MODEL candidate FOR 1 ITERATION",
                "ALTER MODEL tuned PROMOTE candidate");
        admin.run("DROP TABLE charts");

        denied(xia, "TABLE cloned.inputs", "TABLE promoted.inputs");
        run(xia, "TABLE tuned.inputs");
        admin.run("GRANT INSPECT ON MODEL promoted TO squad");
        run(xia, "TABLE promoted.inputs");
    }

    @Test
    void aHandoverLendsNoRightsToTheTextOfAnInvokersView() {
        Sql yan = creator("yan");
        Sql zed = user("zed");
        run(admin, "CREATE TABLE bonuses AS SELECT 9 x", "GRANT SELECT ON bonuses TO yan");
        run(
                yan,
                "CREATE SCHEMA attic",
                "CREATE VIEW attic.v SECURITY INVOKER AS SELECT 1 x",
                "GRANT SELECT ON attic.v TO zed");
        run(admin, "CREATE VIEW notices AS TABLE attic.v", "GRANT SELECT ON notices TO zed");
        yan.run("CREATE OR REPLACE VIEW attic.v SECURITY INVOKER AS TABLE bonuses");
        denied(zed, "TABLE notices");

        admin.run("DROP USER yan REASSIGN OWNED TO admin");
        denied(zed, "TABLE notices");
        admin.run("GRANT SELECT ON bonuses TO zed");
        assertThat(zed.column("TABLE attic.v")).containsExactly(9);
        admin.run("GRANT SELECT ON attic.v TO zed");
        assertThat(zed.column("TABLE notices")).containsExactly(9);
    }

    @Test
    void aScheduleTellsNothingToWhoeverMayNotSeeItsModelOrSource() {
        Sql abe = creator("abe");
        Sql bea = user("bea");
        run(admin, "CREATE ROLE shift", "GRANT shift TO abe");
        run(
                abe,
                "CREATE SCHEMA plant",
                "CREATE TABLE plant.t AS " + ROWS,
                "CREATE TABLE plant.codes AS SELECT id, CAST('1' AS varchar) code, y FROM plant.t",
                "GRANT SELECT ON plant.t TO shift",
                model("nightly", "plant.t"),
                model("stuck", "plant.codes WHERE CAST(code AS integer) > 0"),
                "INSERT INTO plant.codes VALUES (99, 'flu', true)",
                "ALTER MODEL nightly SET AUTHORIZATION shift",
                "ALTER MODEL nightly SET SCHEDULE '* * * * * *' FOR 1 ITERATIONS",
                "ALTER MODEL stuck SET SCHEDULE '* * * * * *' FOR 1 EPOCHS");
        String jobs = "SELECT job_id FROM system.jobs WHERE model = 'nightly'";
        Await.until(
                "both schedules have come due",
                () -> !admin.rows(jobs).isEmpty()
                        && abe.rows("SHOW SCHEDULES").toString().contains("flu"));
        run(admin, "ALTER MODEL nightly DROP SCHEDULE", "REVOKE shift FROM abe");
        assertThat(abe.rows(jobs)).isEmpty();

        admin.run("ALTER MODEL stuck SET AUTHORIZATION bea");
        assertThat(bea.rows("SHOW SCHEDULES").toString())
                .contains("are told why")
                .doesNotContain("flu");
        run(admin, "ALTER MODEL stuck DROP SCHEDULE");
    }

    @Test
    void aFormerOwnerKeepsNoRightInHerTransaction() {
        Sql ned = creator("ned");
        run(ned, "CREATE SCHEMA den", "CREATE TABLE den.t AS SELECT 1 x", "START TRANSACTION READ ONLY", "TABLE den.t");
        run(admin, "ALTER SCHEMA den SET AUTHORIZATION admin", "ALTER TABLE den.t SET AUTHORIZATION admin");
        denied(ned, "TABLE den.t");
    }

    @Test
    void theGrantToInspectOutlastsNightlyRebuildsButNoOtherSource() {
        Sql pia = creator("pia");
        Sql rex = user("rex");
        run(
                pia,
                "CREATE SCHEMA mart",
                "CREATE TABLE mart.t AS " + ROWS,
                model("churn", "mart.t"),
                "GRANT ALL ON MODEL churn TO rex",
                "GRANT SELECT ON SCHEMA mart TO rex");
        String[] night = {
            "CREATE TABLE mart.next AS " + ROWS,
            "DROP TABLE mart.t",
            "ALTER TABLE mart.next RENAME TO t",
            "TRAIN MODEL churn FOR 1 ITERATION"
        };
        String[] looks = {"TABLE churn.inputs", "SELECT * FROM TABLE(drift('churn', TABLE(mart.t)))"};
        run(pia, night);
        denied(rex, looks);
        pia.run("GRANT INSPECT ON MODEL churn TO rex");
        run(pia, night);
        run(rex, looks);
        run(
                admin,
                "CREATE ROLE marts",
                "ALTER TABLE mart.t SET AUTHORIZATION marts",
                "TRAIN MODEL churn FOR 1 ITERATION");
        run(rex, looks);

        run(admin, "CREATE TABLE borrowed AS " + ROWS, "GRANT SELECT ON borrowed TO pia");
        run(
                pia,
                "ALTER MODEL churn REFIT AS SELECT * FROM borrowed",
                "ALTER MODEL churn REFIT AS SELECT * FROM mart.t");
        admin.run("DROP TABLE borrowed");
        denied(rex, looks);
        denied(pia, "GRANT INSPECT ON MODEL churn TO rex");
        admin.run("GRANT INSPECT ON MODEL churn TO rex");
        run(pia, night);
        run(rex, looks);
        pia.run("REVOKE ALL ON MODEL churn FROM rex");
        pia.run("GRANT ALL ON MODEL churn TO rex");
        denied(rex, looks);
    }

    @Test
    void aViewShowsEachReaderTheRowsOfHerRoles() {
        Sql una = creator("una");
        Sql vic = user("vic");
        run(admin, "CREATE ROLE east", "CREATE ROLE west", "GRANT east TO una", "GRANT west TO vic");
        run(
                admin,
                "CREATE TABLE trips WITH (bucketed_by = ARRAY['id'], bucket_count = 2) AS SELECT *, IF(id <= 10, 'east', 'west') region FROM (%s)"
                        .formatted(ROWS),
                "CREATE VIEW my_trips AS SELECT * FROM trips WHERE contains(current_groups(), region)",
                "GRANT SELECT ON my_trips TO public");
        String count = "SELECT count(*) FROM my_trips";
        String lookup = "SELECT region FROM my_trips WHERE id = 3";
        // A statement that comes again and again is a candidate for a shared answer or the short path.
        for (int round = 0; round < 4; round++) {
            assertThat(una.longValue(count)).isEqualTo(10);
            assertThat(vic.longValue(count)).isEqualTo(30);
            assertThat(una.column(lookup)).containsExactly("east");
            assertThat(vic.column(lookup)).isEmpty();
        }
        run(
                una,
                model("regional", "my_trips"),
                "TRAIN MODEL regional FOR 1 ITERATION",
                "GRANT SELECT ON MODEL regional TO vic");
        denied(vic, "TABLE regional.inputs");
        fails(
                una,
                "CREATE MODEL odd TRANSFORM (cardinality(current_groups()) AS n, y) WITH (label = 'y') AS TABLE my_trips",
                "call it in the query");

        run(vic, "START TRANSACTION READ ONLY", count);
        run(admin, "REVOKE east FROM una", "GRANT west TO una", "GRANT east TO vic");
        assertThat(una.column(lookup)).isEmpty();
        assertThat(una.column("SELECT id <= 10 FROM TABLE(training_batch('regional', 1))"))
                .as("a job keeps the roles that it began with")
                .containsOnly(true);
        assertThat(vic.longValue(count)).isEqualTo(30);
        vic.run("COMMIT");
        assertThat(vic.longValue(count)).isEqualTo(40);
    }

    private static String model(String name, String source) {
        return "CREATE MODEL %s WITH (label = 'y', id = 'id', hidden = ARRAY[4], batch_size = 8) AS SELECT * FROM %s"
                .formatted(name, source);
    }

    private static String weft(String command, String backup, String... options) {
        String[] words = Stream.concat(Stream.of(folder.resolve(backup).toString()), Stream.of(options))
                .toArray(String[]::new);
        return cluster.weft("admin", cluster.adminPassword, command, words)
                .orThrow()
                .out();
    }

    private static Sql creator(String name) {
        Sql sql = user(name);
        admin.run("GRANT CREATE ON CATALOG weft TO " + name);
        return sql;
    }

    private static Sql user(String name) {
        admin.run("CREATE USER %s PASSWORD '%s'".formatted(name, passwordOf(name)));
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

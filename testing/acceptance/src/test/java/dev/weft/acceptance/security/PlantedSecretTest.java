package dev.weft.acceptance.security;

import static dev.weft.acceptance.security.GuardedCluster.passwordOf;
import static dev.weft.acceptance.security.GuardedCluster.signedInAs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Await;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** No answer and no error shows a secret to a user without the right to it, after any handover, transaction or restore. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class PlantedSecretTest {
    private static final String SECRET = "SECRET";

    private static final String ROWS =
            "SELECT id, IF(id % 3 = 0, 'SECRET', 'usual') note, id % 7 customer, id % 2 = 0 y FROM UNNEST(sequence(1, 40)) t(id)";

    private static final String OPEN_ROWS = ROWS.replace(SECRET, "open");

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
    void aRestoredModelGetsNoJobOfANamesakeOrOfItsOwnLaterLife() {
        Sql abe = creator("abe");
        run(abe, "CREATE TABLE sample AS " + OPEN_ROWS, model("first", "sample"), model("second", "sample"));
        weft("backup", folder.resolve("whole").toString());
        String fallible = "(SELECT id, note, customer, y FROM later WHERE length(note) < 6 OR CAST(note AS int) > 0)";
        run(
                admin,
                "CREATE TABLE later AS SELECT id, CAST(note AS varchar) note, customer, y FROM sample",
                "DROP MODEL first",
                model("first", fallible),
                "ALTER MODEL second SET AUTHORIZATION admin",
                "ALTER MODEL second REFIT AS SELECT * FROM " + fallible,
                "INSERT INTO later VALUES (99, 'SECRET', 1, true)");
        fails(admin, "TRAIN MODEL first FOR 10 ITERATIONS", SECRET);
        fails(admin, "TRAIN MODEL second FOR 10 ITERATIONS", SECRET);
        run(admin, "DROP MODEL first", "DROP MODEL second", "DROP TABLE later", "DROP TABLE sample");
        weft("restore", folder.resolve("whole").toString());

        assertThat(admin.column("SELECT error FROM system.jobs").toString()).contains(SECRET);
        assertThat(abe.rows("TABLE system.jobs")).isEmpty();
        admin.run("TRAIN MODEL first FOR 1 ITERATION");
        assertThat(abe.column("SELECT model FROM system.jobs")).containsExactly("first");
    }

    @Test
    void takingOverAClosedViewOpensNothingInAnEarlierTransaction() {
        Sql bea = user("bea");
        Sql cal = creator("cal");
        run(admin, "CREATE TABLE wages AS " + ROWS, "GRANT SELECT ON wages TO bea");
        run(cal, "CREATE SCHEMA lab", "GRANT CREATE ON SCHEMA lab TO bea");
        run(bea, "CREATE VIEW lab.replaced AS TABLE wages", "CREATE VIEW lab.taken AS TABLE wages");
        admin.run("DROP USER bea REASSIGN OWNED TO admin");
        List<Sql> transactions = List.of(transactionOf("cal"), transactionOf("cal"));
        run(cal, "CREATE OR REPLACE VIEW lab.replaced AS SELECT 1 x", "ALTER VIEW lab.taken SET AUTHORIZATION cal");

        denied(transactions.get(0), "TABLE lab.replaced");
        denied(transactions.get(1), "TABLE lab.taken");
    }

    @Test
    void aTransactionRegainsNothingWhenAnObjectLeavesItsName() {
        Sql dan = creator("dan");
        Sql eva = creator("eva");
        run(
                dan,
                "CREATE TABLE renamed AS " + ROWS,
                "CREATE TABLE dropped AS " + ROWS,
                "CREATE VIEW listed AS SELECT 1 x",
                "CREATE VIEW retold AS SELECT 1 x",
                "CREATE SCHEMA den");
        run(
                admin,
                "CREATE TABLE den.t AS " + ROWS,
                "CREATE SCHEMA lobby",
                "CREATE SCHEMA vault",
                "CREATE TABLE lobby.moved AS " + ROWS,
                "GRANT SELECT ON SCHEMA lobby TO dan");
        List<String> names = List.of("renamed", "dropped", "listed", "retold", "den.t", "lobby.moved");
        List<Sql> transactions = names.stream().map(_ -> transactionOf("dan")).toList();
        run(
                admin,
                "ALTER TABLE renamed SET AUTHORIZATION eva",
                "ALTER TABLE dropped SET AUTHORIZATION eva",
                "ALTER VIEW listed SET AUTHORIZATION eva",
                "CREATE OR REPLACE VIEW retold AS SELECT 2 x",
                "DROP VIEW retold",
                "ALTER SCHEMA den SET AUTHORIZATION eva",
                "ALTER TABLE lobby.moved RENAME TO vault.moved");
        run(
                eva,
                "ALTER TABLE renamed RENAME TO other",
                "DROP TABLE dropped",
                "DROP VIEW listed",
                "DROP SCHEMA den CASCADE");

        for (int each = 0; each < names.size(); each++) {
            denied(transactions.get(each), "TABLE " + names.get(each));
        }

        run(eva, "CREATE VIEW kept AS TABLE other");
        Sql own = transactionOf("eva");
        run(eva, "DROP VIEW kept", "DROP TABLE other");
        assertThat(own.rows("TABLE kept")).as("what its owner drops stays hers").hasSize(40);
    }

    @Test
    void aTransactionRegainsNothingThatWasMovedAwayAndThenDropped() {
        Sql ines = creator("ines");
        for (String schema : List.of("porch", "yard", "safe", "cellar")) {
            admin.run("CREATE SCHEMA " + schema);
        }
        run(
                admin,
                "CREATE VIEW porch.v AS " + ROWS,
                "CREATE TABLE porch.t AS " + ROWS,
                "CREATE VIEW yard.v AS " + ROWS,
                "GRANT SELECT ON SCHEMA porch TO ines",
                "GRANT SELECT ON SCHEMA yard TO ines");
        List<Sql> transactions =
                Stream.generate(() -> transactionOf("ines")).limit(3).toList();
        run(
                admin,
                "ALTER VIEW porch.v RENAME TO safe.v",
                "DROP VIEW safe.v",
                "ALTER TABLE porch.t RENAME TO cellar.t",
                "DROP SCHEMA cellar CASCADE",
                "ALTER VIEW yard.v RENAME TO yard.old",
                "DROP VIEW yard.old");
        ines.run("CREATE SCHEMA cellar");

        denied(transactions.get(0), "TABLE porch.v");
        denied(transactions.get(1), "TABLE porch.t");
        assertThat(transactions.get(2).rows("TABLE yard.v"))
                .as("it never left its schema")
                .hasSize(40);
    }

    @Test
    void everyListOfRolesHoldsAtTheSnapshotAndNow() {
        user("fay");
        run(
                admin,
                "CREATE ROLE lost",
                "CREATE ROLE gained",
                "GRANT lost TO fay",
                "CREATE TABLE shown AS SELECT 1 x",
                "GRANT SELECT, INSERT ON shown TO fay");
        Sql transaction = transactionOf("fay");
        run(admin, "REVOKE lost FROM fay", "GRANT gained TO fay", "REVOKE INSERT ON shown FROM fay");

        for (String roles : List.of(
                "SELECT role_name FROM information_schema.applicable_roles",
                "SELECT role_name FROM tpch.information_schema.applicable_roles",
                "TABLE information_schema.enabled_roles",
                "TABLE tpch.information_schema.roles",
                "SHOW ROLE GRANTS",
                "SELECT * FROM UNNEST(current_groups())")) {
            assertThat(transaction.column(roles)).as(roles).containsExactly("public");
        }
        assertThat(transaction.rows("SHOW USERS").toString()).doesNotContain("lost");
        assertThat(
                        transaction.column(
                                "SELECT privilege_type FROM information_schema.table_privileges WHERE table_name = 'shown' AND grantee = 'fay'"))
                .containsExactly("SELECT");
    }

    @Test
    void rolesAreThoseOfTheSnapshotAndNotOfAnEarlierMoment() {
        Sql gil = user("gil");
        run(admin, "CREATE ROLE late", "CREATE VIEW my_roles AS SELECT * FROM UNNEST(current_groups()) t(role)");
        admin.run("GRANT SELECT ON my_roles TO gil");
        gil.run("START TRANSACTION READ ONLY");
        admin.run("GRANT late TO gil");

        assertThat(gil.column("TABLE my_roles")).containsExactlyInAnyOrder("late", "public");
    }

    @Test
    void aMembersRowsDoNotPassToHerTeamWithHerModel() {
        Sql hal = creator("hal");
        Sql ida = creator("ida");
        run(
                admin,
                "CREATE ROLE team",
                "CREATE ROLE vip",
                "GRANT team TO hal, ida",
                "GRANT vip TO ida",
                "CREATE TABLE clients AS " + ROWS,
                "CREATE VIEW mine AS SELECT * FROM clients WHERE contains(current_groups(), IF(note = 'usual', 'team', 'vip'))",
                "GRANT SELECT ON mine TO team");
        for (String name : List.of("promoted", "cloned", "imported")) {
            run(
                    hal,
                    model(name, "mine"),
                    "ALTER MODEL %s SET AUTHORIZATION team".formatted(name),
                    model(name, "mine").replace("CREATE", "CREATE OR REPLACE"),
                    "TABLE %s.inputs".formatted(name));
        }
        run(
                ida,
                model("hers", "mine"),
                "TRAIN MODEL hers FOR 1 ITERATION",
                "ALTER MODEL promoted PROMOTE hers",
                "CREATE OR REPLACE MODEL cloned CLONE hers");
        String file = folder.resolve("hers.safetensors").toString();
        cluster.weft("ida", passwordOf("ida"), "export", "hers", file).orThrow();
        cluster.weft("ida", passwordOf("ida"), "import", "imported", file).orThrow();

        denied(hal, "TABLE promoted.inputs", "TABLE cloned.inputs", "TABLE imported.inputs");
        assertThat(ida.rows("TABLE promoted.inputs").toString()).contains(SECRET);
    }

    @Test
    void aTeamKeepsSeeingItsModelWhenAMemberTunesItOnRebuiltTables() {
        Sql jan = creator("jan");
        Sql kai = user("kai");
        String night = "CREATE OR REPLACE TABLE mart AS " + OPEN_ROWS;
        run(admin, "CREATE ROLE tuners", "GRANT tuners TO jan, kai", night, "GRANT SELECT ON mart TO tuners");
        run(jan, model("live", "mart"), "ALTER MODEL live SET AUTHORIZATION tuners", "CREATE MODEL trial CLONE live");
        for (int nights = 0; nights < 2; nights++) {
            jan.run("TRAIN MODEL trial FOR 1 ITERATION");
            admin.run(night);
        }
        run(jan, "ALTER MODEL live PROMOTE trial", "TRAIN MODEL live FOR 0 ITERATIONS");

        kai.run("TABLE live.inputs");
    }

    @Test
    void revokingInspectClosesAModelToItsOwnerAgain() {
        Sql lee = user("lee");
        run(
                admin,
                "CREATE TABLE gone AS " + ROWS,
                model("heirloom", "gone"),
                "TRAIN MODEL heirloom FOR 1 ITERATION",
                "ALTER MODEL heirloom SET AUTHORIZATION lee",
                "DROP TABLE gone",
                "GRANT INSPECT ON MODEL heirloom TO lee");
        assertThat(lee.rows("TABLE heirloom.inputs").toString()).contains(SECRET);
        admin.run("REVOKE INSPECT ON MODEL heirloom FROM lee");

        denied(lee, waysInto("heirloom"));
    }

    @Test
    void inspectAloneShowsNoCounts() {
        Sql lou = user("lou");
        run(
                admin,
                "CREATE TABLE counted AS " + ROWS,
                model("tally", "counted"),
                "TRAIN MODEL tally FOR 1 ITERATION",
                "GRANT INSPECT ON MODEL tally TO lou");
        String counts = "SELECT source_rows FROM system.jobs WHERE model = 'tally'";

        assertThat(lou.column(counts)).containsOnlyNulls();
        admin.run("GRANT SCORE ON MODEL tally TO lou");
        assertThat(lou.column(counts)).isNotEmpty().doesNotContainNull();
    }

    @Test
    void aRefitConfirmsNoGuessOfAClosedOwner() {
        Sql lyn = creator("lyn");
        run(admin, "CREATE TABLE riddle AS " + ROWS);
        Stream.of("right", "wrong")
                .forEach(guess -> run(
                        admin,
                        model("by_" + guess, "riddle"),
                        "TRAIN MODEL by_%s FOR 1 ITERATION".formatted(guess),
                        "ALTER MODEL by_%s SET AUTHORIZATION lyn".formatted(guess)));
        run(
                lyn,
                "CREATE TABLE right_guess AS " + ROWS,
                "CREATE TABLE wrong_guess AS " + ROWS.replace(SECRET, "PUBLIC"));

        assertThat(Stream.of("right", "wrong")
                        .map(guess -> lyn.rows("ALTER MODEL by_%1$s REFIT AS SELECT * FROM %1$s_guess".formatted(guess))
                                .getFirst()
                                .getLast()
                                .toString()))
                .allSatisfy(changes ->
                        assertThat(changes).contains("are told what changed").doesNotContain("note"));
    }

    @Test
    void anAdministratorsPromotionOpensNoSourceToAUser() {
        Sql max = creator("max");
        run(max, "CREATE TABLE toy AS " + OPEN_ROWS, model("his", "toy"));
        run(
                admin,
                "CREATE TABLE payroll AS " + ROWS,
                model("candidate", "payroll"),
                "TRAIN MODEL candidate FOR 1 ITERATION",
                "ALTER MODEL his PROMOTE candidate",
                "DROP TABLE payroll");

        denied(max, waysInto("his"));
    }

    @Test
    void aViewOfAModelPassesOnOnlyWhatItsOwnerCouldGrant() {
        Sql ned = creator("ned");
        Sql oda = user("oda");
        run(admin, "CREATE TABLE lent AS " + ROWS, "GRANT SELECT ON lent TO ned");
        run(ned, "CREATE TABLE owned AS " + OPEN_ROWS, "CREATE SCHEMA shop", "GRANT SELECT ON SCHEMA shop TO oda");
        for (String source : List.of("lent", "owned")) {
            String model = "of_" + source;
            run(ned, model(model, source), "TRAIN MODEL %s FOR 1 ITERATION".formatted(model));
            for (String way : waysInto(model)) {
                run(ned, "CREATE OR REPLACE VIEW shop.v AS " + way, "TABLE shop.v");
                if (source.equals("lent")) {
                    denied(oda, "TABLE shop.v");
                } else {
                    assertThat(oda.rows("TABLE shop.v")).as(way).isNotEmpty();
                }
            }
            ned.run("CREATE OR REPLACE VIEW shop.v AS SELECT count(source_snapshots) n FROM %s.versions"
                    .formatted(model));
            assertThat(oda.longValue("TABLE shop.v") > 0).isEqualTo(source.equals("owned"));
        }
        assertThatThrownBy(
                        () -> ned.run(
                                "CREATE MODEL second_hand WITH (label = 'y') AS SELECT CAST(id AS varchar) k, position > 3 y FROM TABLE(training_batch('of_lent', 1))"))
                .hasMessageContaining("training_batch");
    }

    @Test
    void aHandoverLiftsNoMask() {
        Sql pia = creator("pia");
        Sql rex = user("rex");
        run(
                admin,
                "CREATE TABLE merger AS " + ROWS,
                model("masked", "merger"),
                "TRAIN MODEL masked FOR 1 ITERATION",
                "ALTER MODEL masked SET AUTHORIZATION pia");
        run(
                pia,
                "CREATE VIEW nights AS SELECT source_snapshots FROM masked.versions",
                "CREATE VIEW numbers AS SELECT version FROM masked.versions",
                "GRANT SELECT ON nights TO rex",
                "GRANT SELECT ON numbers TO rex");
        assertThat(rex.column("TABLE nights")).containsOnlyNulls();
        admin.run("DROP USER pia REASSIGN OWNED TO admin");

        denied(rex, "TABLE nights");
        rex.run("TABLE numbers");
    }

    @Test
    void aHandoverKeepsNoGrantOnAViewThatComputesAModelsName() {
        Sql quin = creator("quin");
        Sql ray = user("ray");
        run(quin, "CREATE TABLE quins AS " + OPEN_ROWS, model("own", "quins"), "TRAIN MODEL own FOR 1 ITERATION");
        String scores = "SELECT * FROM TABLE(predict(model => %s, input => TABLE(quins), version => 1))";
        run(
                quin,
                "CREATE VIEW named AS " + scores.formatted("'own'"),
                "CREATE VIEW computed AS " + scores.formatted("IF(year(current_date) < 3000, 'own', 'closed')"),
                "GRANT SELECT ON named TO ray",
                "GRANT SELECT ON computed TO ray");
        ray.run("TABLE computed");
        admin.run("DROP USER quin REASSIGN OWNED TO admin");

        denied(ray, "TABLE computed");
        ray.run("TABLE named");
    }

    @Test
    void aViewCannotGiveAFunctionItsReader() {
        for (String reader : List.of("current_user = 'admin'", "contains(current_groups(), 'public')")) {
            String query = "SELECT max(sequential_number) n FROM TABLE(sequence(0, IF(%s, 1, 0)))".formatted(reader);
            fails(admin, "CREATE VIEW by_reader AS " + query, "function's argument");
            admin.run("CREATE OR REPLACE VIEW by_invoker SECURITY INVOKER AS " + query);
            assertThat(admin.longValue("TABLE by_invoker")).isEqualTo(1);
            assertThatThrownBy(() -> run(admin, "CREATE OR REPLACE VIEW around AS TABLE by_invoker", "TABLE around"))
                    .hasMessageContaining("function's argument");
        }
    }

    @Test
    void aNamesakeDoesNotGetWhatADroppedUserWasMaking() {
        Sql first = creator("sam");
        run(admin, "CREATE TABLE bonuses AS " + ROWS, "GRANT SELECT ON bonuses TO sam");
        String slow =
                "(SELECT b.* FROM bonuses b, (SELECT count_if(sin(a * b * 1e0 + c) > 0.5) n FROM UNNEST(sequence(1, 1000)) x(a),"
                        + " UNNEST(sequence(1, 1000)) y(b), UNNEST(sequence(1, 150)) z(c)) WHERE n > 0)";
        var copying = CompletableFuture.runAsync(() -> first.run("CREATE TABLE copied AS " + slow));
        Await.until(
                "the statement runs",
                () -> admin.column("SELECT state FROM system.runtime.queries WHERE query LIKE 'CREATE TABLE copied%'")
                        .contains("RUNNING"));
        admin.run("DROP USER sam REASSIGN OWNED TO admin");
        user("sam");

        assertThatThrownBy(copying::join).hasMessageContaining("was dropped meanwhile");
        fails(admin, "TABLE copied", "does not exist");
    }

    @Test
    void aWaitingStatementDoesNotGetTheRightsOfItsSendersNamesake() throws Exception {
        user("nell");
        admin.run("CREATE TABLE tips AS " + ROWS);
        // Like one in a queue, a statement is not looked at before its client asks again.
        String page = cluster.post("SELECT note FROM weft.main.tips JOIN (VALUES 1) ON true", signedInAs("nell"));
        run(
                admin,
                "DROP USER nell",
                "CREATE USER nell PASSWORD 'that of another person'",
                "GRANT SELECT ON tips TO nell");

        Pattern nextPath = Pattern.compile("\"nextUri\":\"https://[^/]*([^\"]*)");
        for (Matcher next = nextPath.matcher(page); next.find(); next = nextPath.matcher(page)) {
            page = cluster.http("https", cluster.port(0), "GET", next.group(1)).body();
            assertThat(page).doesNotContain(SECRET);
        }
        assertThat(page).contains("was dropped meanwhile");
    }

    @Test
    void aSchemasDroppedTablesGoWithIt() {
        Sql tia = creator("tia");
        Sql uli = creator("uli");
        run(tia, "CREATE SCHEMA house", "CREATE SCHEMA barn");
        for (String table : List.of("house.a", "house.b", "barn.c")) {
            run(admin, "CREATE TABLE %s AS %s".formatted(table, ROWS), "DROP TABLE " + table);
        }
        tia.run("ALTER SCHEMA barn RENAME TO shed");
        run(admin, "ALTER SCHEMA house SET AUTHORIZATION uli", "ALTER SCHEMA shed SET AUTHORIZATION uli");
        assertThat(tia.rows("TABLE system.dropped_tables")).isEmpty();
        run(uli, "UNDROP TABLE house.a", "DROP SCHEMA house CASCADE");

        assertThat(tia.rows("TABLE system.dropped_tables")).isEmpty();
        assertThat(uli.column("SELECT table_name FROM system.dropped_tables")).containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void theBatchesOfAnAttachedTableOutlastTheModelsAuthor() throws IOException {
        Sql vic = creator("vic");
        Sql wes = user("wes");
        run(
                admin,
                "CREATE CATALOG lake USING iceberg WITH (location = '%s')"
                        .formatted(Files.createDirectory(folder.resolve("lake"))),
                "CREATE TABLE lake.main.t AS SELECT id, CAST(note AS varchar) note, customer, y FROM (%s)"
                        .formatted(ROWS),
                "CREATE ROLE rowers",
                "GRANT rowers TO vic, wes",
                "GRANT SELECT ON CATALOG lake TO rowers");
        run(vic, model("afloat", "lake.main.t"), "TRAIN MODEL afloat FOR 1 ITERATION");
        String batch = "SELECT * FROM TABLE(training_batch('afloat', 1)) ORDER BY position";
        List<List<Object>> before = admin.rows(batch);
        admin.run("DROP USER vic REASSIGN OWNED TO rowers");

        assertThat(admin.rows(batch)).isEqualTo(before);
        assertThat(wes.rows(batch)).isEqualTo(before);
        admin.run("REVOKE SELECT ON CATALOG lake FROM rowers");
        denied(
                wes,
                batch,
                "TRAIN MODEL afloat FOR 1 ITERATION",
                "SELECT nothing FROM lake.main.t",
                "SELECT * FROM lake.main.t FOR VERSION AS OF 99");
    }

    @Test
    void aRowPatternInAViewQuotesNoHiddenValue() {
        Sql xia = user("xia");
        admin.run(
                "CREATE TABLE notes AS SELECT * FROM (VALUES (1, 'north', '7'), (2, 'south', 'SECRET')) t(id, region, note)");
        for (String query : List.of(
                "SELECT id FROM notes MATCH_RECOGNIZE (ORDER BY id ALL ROWS PER MATCH PATTERN (a) DEFINE a AS CAST(note AS int) > 0)",
                "SELECT n FROM (SELECT region, n OVER w n FROM notes WINDOW w AS (ORDER BY id MEASURES CAST(a.note AS int) AS n"
                        + " ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING PATTERN (a) DEFINE a AS true))")) {
            run(
                    admin,
                    "CREATE OR REPLACE VIEW north AS %s WHERE region = 'north' OR region IS NOT NULL".formatted(query));
            admin.run("GRANT SELECT ON north TO xia");
            fails(admin, "TABLE north", SECRET);
            fails(xia, "TABLE north", "details are withheld");
        }
    }

    @Test
    void errorsDescribeNothingThatIsClosed() {
        Sql yan = creator("yan");
        run(
                admin,
                "CREATE TABLE closed AS " + ROWS,
                model("shut", "closed"),
                "CREATE TABLE secret_name AS SELECT 1 x",
                "CREATE VIEW broken AS TABLE secret_name",
                "DROP TABLE secret_name");

        denied(
                yan,
                "SELECT * FROM closed FOR VERSION AS OF 99",
                "SELECT * FROM closed FOR TIMESTAMP AS OF TIMESTAMP '2001-01-01 00:00:00 UTC'",
                "SELECT * FROM \"closed$files\" FOR VERSION AS OF 99",
                "SELECT * FROM shut.weights FOR VERSION AS OF 99",
                "SELECT * FROM shut.weights FOR VERSION AS OF 'nothing'",
                "UPDATE closed SET nothing = 1",
                "MERGE INTO closed USING (VALUES 1) v(x) ON true WHEN MATCHED THEN UPDATE SET nothing = 1",
                "ALTER TABLE closed RENAME COLUMN nothing TO other",
                "ALTER TABLE closed RENAME COLUMN IF EXISTS nothing TO other",
                "ALTER TABLE closed DROP COLUMN IF EXISTS nothing",
                "ALTER TABLE closed ADD COLUMN IF NOT EXISTS note varchar",
                "COMMENT ON COLUMN closed.nothing IS 'x'",
                "TABLE broken",
                model("probe", "closed FOR VERSION AS OF 99"),
                model("probe", "broken"));
        fails(yan, "COMMENT ON COLUMN broken.x IS 'x'", "does not exist");
        yan.run("CREATE TABLE IF NOT EXISTS closed (x int)");
        for (String name : List.of("closed", "broken")) {
            assertThat(yan.rows(
                            "SELECT * FROM information_schema.columns WHERE table_schema = 'main' AND table_name = '%s'"
                                    .formatted(name)))
                    .isEmpty();
        }
    }

    @Test
    void theAuditLogHasEachNewOwnerAndItsAddress() {
        Sql zed = creator("zed");
        run(zed, "CREATE TABLE zeds AS " + OPEN_ROWS, "CREATE VIEW logged_view AS SELECT 1 x");
        run(zed, model("logged_model", "zeds"), model("logged_clone", "zeds"));
        run(
                admin,
                "CREATE OR REPLACE VIEW logged_view AS SELECT 2 x",
                "CREATE OR REPLACE VIEW logged_view AS SELECT 3 x",
                model("logged_model", "zeds").replace("CREATE", "CREATE OR REPLACE"),
                "CREATE OR REPLACE MODEL logged_clone CLONE logged_model");

        assertThat(
                        admin.column(
                                "SELECT statement || ': ' || detail FROM system.audit WHERE event = 'grant' AND statement LIKE '%logged%'"))
                .containsExactlyInAnyOrder(
                        "ALTER table main.logged_view SET AUTHORIZATION admin: From zed, by replacing it",
                        "ALTER model logged_model SET AUTHORIZATION admin: From zed, by replacing it",
                        "ALTER model logged_clone SET AUTHORIZATION admin: From zed, by replacing it");
        assertThat(admin.column("SELECT DISTINCT address FROM system.audit WHERE event = 'grant'"))
                .containsExactly(cluster.host);
    }

    private static String[] waysInto(String model) {
        return Stream.of(
                        "SELECT category FROM %s.inputs",
                        "SELECT key_id FROM %s.embeddings", "SELECT id FROM TABLE(training_batch('%s', 1))")
                .map(way -> way.formatted(model))
                .toArray(String[]::new);
    }

    private static String model(String name, String source) {
        return "CREATE MODEL %s WITH (label = 'y', id = 'id', embed = ARRAY['customer'], hidden = ARRAY[4], batch_size = 8) AS SELECT * FROM %s"
                .formatted(name, source);
    }

    private static void weft(String command, String... arguments) {
        cluster.weft("admin", cluster.adminPassword, command, arguments).orThrow();
    }

    /** A transaction that has its snapshot. */
    private static Sql transactionOf(String name) {
        Sql sql = cluster.connect(0, name, passwordOf(name), "");
        run(sql, "START TRANSACTION READ ONLY", "SHOW TABLES");
        return sql;
    }

    private static Sql creator(String name) {
        Sql sql = user(name);
        run(admin, "GRANT CREATE ON CATALOG weft TO " + name, "GRANT CREATE ON SCHEMA main TO " + name);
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

package dev.weft.acceptance.security;

import static dev.weft.acceptance.security.GuardedCluster.passwordOf;
import static dev.weft.acceptance.security.GuardedCluster.signedInAs;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import dev.weft.acceptance.console.Browser;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Encryption;
import dev.weft.cluster.rpc.Secret;
import dev.weft.harness.Await;
import dev.weft.harness.Command;
import dev.weft.harness.Distribution;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three gateways and a worker beyond loopback, with no option but the secret. Users sign in on different gateways. */
final class GuardedClusterTest {
    private static final String CANARY = "canary";
    private static final String TWO_ROWS = "SELECT * FROM (VALUES (1, 1, true), (2, 2, false)) t(id, x, late)";

    private static GuardedCluster cluster;
    private static Sql admin;

    @BeforeAll
    static void start() throws IOException {
        cluster = new GuardedCluster();
        cluster.launch(4, 3);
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
    void aNodeBeyondLoopbackNeedsTheSecret() {
        Command node = Distribution.weft(
                "node",
                "--dir=" + cluster.dir.resolve("naked"),
                "--gateways=" + cluster.host + ":" + cluster.port(4),
                "--trust-clients");
        assertThat(node.exitCode()).isNotZero();
        assertThat(node.err()).contains("needs the cluster's secret");
    }

    @Test
    void thePortsBetweenNodesRefuseStrangers() throws Exception {
        Address gateway = new Address(cluster.host, cluster.port(0));
        Address worker = new Address(cluster.host, cluster.port(3));
        for (int port : List.of(
                gateway.rpcPort(), gateway.raftPort(), gateway.blockPort(), worker.rpcPort(), worker.blockPort())) {
            Strangers.assertNeedsTheSecret(cluster.host, port, Secret.read(cluster.secret), Encryption.USUAL);
        }
        user("knocker", 0);
        for (String path : List.of(
                "/v1/task",
                "/v1/memory",
                "/v1/thread",
                "/v1/status",
                "/v1/query",
                "/v1/node",
                "/ui/",
                "/weft/../v1/status")) {
            for (int port : List.of(gateway.sparePort(), worker.port())) {
                assertThat(cluster.http("http", port, "GET", path, "X-Trino-User", "admin")
                                .statusCode())
                        .as(path)
                        .isEqualTo(403);
                assertThat(cluster.http("http", port, "GET", path, "X-Trino-Internal-Bearer", "a.b.c")
                                .statusCode())
                        .as(path)
                        .isEqualTo(401);
            }
            assertThat(cluster.http("https", gateway.port(), "GET", path, signedInAs("knocker"))
                            .statusCode())
                    .as(path)
                    .isEqualTo(403);
        }
        assertThat(cluster.http("http", worker.port(), "PUT", "/v1/info/state", "X-Trino-User", "admin")
                        .statusCode())
                .isEqualTo(403);
    }

    @Test
    void thePythonPackageSignsInAndHasOnlyItsUsersRights() {
        Path root = Distribution.sourceRoot();
        Path python = root.resolve("build/python/bin/python");
        assumeTrue(Files.isExecutable(python), "./weft test found no micromamba, mamba or conda");
        user("pythonista", 0).close();
        admin.execute("CREATE TABLE inbox (n integer)");
        admin.execute("GRANT INSERT ON inbox TO pythonista");
        Command.run(
                        List.of(
                                python.toString(),
                                "-B",
                                root.resolve("testing/acceptance/src/test/python/guarded.py")
                                        .toString(),
                                cluster.host + ":" + cluster.port(1),
                                cluster.dir.resolve("cluster.pem").toString(),
                                "pythonista"),
                        Map.of(
                                "PYTHONPATH",
                                root.resolve("python/src").toString(),
                                "WEFT_PASSWORD",
                                passwordOf("pythonista")))
                .orThrow();
        assertThat(admin.longValue("SELECT sum(n) FROM inbox")).isEqualTo(3);
        admin.execute("DROP TABLE inbox");
    }

    /** Clients send a password in ISO-8859-1 or in UTF-8, and the second one here is also a text in the other encoding. */
    @Test
    void aPasswordThatIsAcceptedSignsInInEitherEncoding() throws Exception {
        fails(admin, "CREATE USER spender PASSWORD 'price-in-€-99'", "JDBC cannot send");
        user("accented", 0).close();
        for (String password : List.of("pässwörd-1", "pÃ¤ssword-2")) {
            admin.execute("ALTER USER accented PASSWORD '%s'".formatted(password));
            for (Charset encoding : List.of(StandardCharsets.ISO_8859_1, StandardCharsets.UTF_8)) {
                assertThat(statusFor("accented:" + password, encoding)).isEqualTo(200);
                assertThat(statusFor("accented:" + password.replace("ss", "ß"), encoding))
                        .isEqualTo(401);
            }
        }
        admin.execute("DROP USER accented");
    }

    private static int statusFor(String credentials, Charset encoding) throws Exception {
        String offer = "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(encoding));
        return cluster.http("https", cluster.port(0), "POST", "/v1/statement", "Authorization", offer)
                .statusCode();
    }

    @Test
    void theAuditLogIsForAdministratorsAndHoldsNoSecret() {
        Sql watched = user("watched", 1);
        denied(watched, "SELECT * FROM system.audit", "SELECT count(*) FROM system.audit", "CREATE ROLE mine");
        admin.execute("GRANT CREATE ON SCHEMA main TO watched");
        denied(watched, "CREATE VIEW peek AS SELECT * FROM system.audit");
        fails(admin, "GRANT SELECT ON system.audit TO watched", "There is no");
        fails(cluster.connect(2, "watched", "wrong-sesame", ""), "SELECT 1", "Authentication failed");
        fails(cluster.connect(2, "misplaced-sesame", "watched", ""), "SELECT 1", "Authentication failed");
        for (String statement : List.of(
                "EXECUTE IMMEDIATE 'CREATE USER nested PASSWORD ''nested-sesame'''",
                "PREPARE p FROM CREATE USER prepared PASSWORD 'prepared-sesame'",
                "CALL system.run_command('CREATE USER called PASSWORD ''called-sesame''', 'weft', 'main')",
                "CREATE USER short PASSWORD 'sesame'",
                "EXECUTE IMMEDIATE 'CREATE CATALOG c USING parquet WITH (\"s3.aws-secret-key\" = ''sesame'')'",
                "CREATE CATALOG c USING parquet WITH (\"s3.aws-secret-key\" 'sesame')",
                "/*" + " ".repeat(70_000) + "*/ CREATE CATALOG c USING parquet WITH (\"s3.aws-secret-key\" = 'sesame')",
                "CREATE USER bare PASSWORD bare_sesame",
                "CREATE USER unnamed 'unnamed-sesame'",
                "CRATE USER mistyped PASWORD 'mistyped-sesame'",
                "EXPLAIN ALTER USER watched PASSWORD 'explained-sesame'",
                "/*" + " ".repeat(9000) + "*/ CREATE USER lengthy PASSWORD 'lengthy-sesame'")) {
            try (Sql careless = cluster.admin(0)) {
                catchThrowable(() -> careless.run(statement));
            }
        }
        admin.execute("DROP USER watched");

        String all = "SELECT concat_ws(' | ', event, user, outcome, statement, detail) FROM system.audit";
        List<String> expected = List.of(
                "change | admin | finished | DROP USER watched",
                "grant | admin | finished | CREATE USER watched PASSWORD [left out]",
                "grant | admin | finished | CREATE USER called PASSWORD [left out]",
                "grant | admin | finished | GRANT CREATE ON SCHEMA main TO watched | On schema main",
                "grant | admin | finished | DROP USER watched",
                "sign_in | watched | accepted",
                "refusal | watched | refused | POST /v1/statement | Wrong user name or password",
                "refusal | refused | POST /v1/statement | Wrong user name or password",
                "refusal | watched | refused | CREATE ROLE mine | Access Denied: Cannot create roles");
        Await.value(
                "the lines of all three gateways have arrived",
                Await.PATIENCE,
                () -> Sets.difference(Set.copyOf(expected), Set.copyOf(admin.column(all))),
                Set::isEmpty);
        assertThat(admin.column(all))
                .map(Object::toString)
                .noneMatch(line ->
                        line.contains("sesame") || line.contains("pbkdf2") || line.contains(cluster.adminPassword));
    }

    @Test
    void monitorsNeedNoPasswordButBackupsAndSchedulesNeedRights() throws Exception {
        for (String path : List.of("/health", "/ready", "/metrics")) {
            assertThat(cluster.http("https", cluster.port(0), "GET", path).statusCode())
                    .isEqualTo(200);
            assertThat(cluster.http("http", cluster.port(3), "GET", path).statusCode())
                    .isEqualTo(200);
        }
        admin.execute(
                "CREATE MODEL scheduled WITH (label = 'y') AS SELECT * FROM (VALUES (1, true), (2, false)) t(x, y)");
        admin.execute("ALTER MODEL scheduled SET SCHEDULE '0 0 29 2 *' FOR 1 ITERATIONS");
        Sql copier = user("copier", 0);
        assertThat(copier.rows("SHOW SCHEDULES")).isEmpty();
        assertThatThrownBy(() -> copier.execute("ALTER MODEL scheduled DROP SCHEDULE"))
                .hasMessageContaining("Access Denied");
        admin.execute("DROP MODEL scheduled");

        String folder = cluster.dir.resolve("backup").toString();
        assertThat(cluster.weft("copier", passwordOf("copier"), "backup", folder)
                        .err())
                .contains("Access Denied");
        admin.execute("GRANT administrators TO copier");
        cluster.weft("copier", passwordOf("copier"), "backup", folder).orThrow();
        assertThat(cluster.http("https", cluster.port(0), "POST", "/weft/backups/v9", signedInAs("copier"))
                        .body())
                .startsWith("This gateway speaks v6 of the backup protocol");
    }

    @Test
    void clientsNeedTlsAndTheirOwnPassword() throws Exception {
        user("carol", 1);
        int port = cluster.port(0);
        assertThat(cluster.http("https", port, "POST", "/v1/statement", signedInAs("carol"))
                        .statusCode())
                .isEqualTo(200);
        assertThat(cluster.http("https", port, "POST", "/v1/statement", "X-Trino-User", "admin")
                        .statusCode())
                .isEqualTo(401);
        assertThat(cluster.http("https", port, "POST", "/weft/uploads/v3", "X-Trino-User", "admin")
                        .statusCode())
                .isEqualTo(401);
        assertThat(cluster.http("http", port + 800, "POST", "/v1/statement", signedInAs("carol"))
                        .statusCode())
                .isEqualTo(403);
        assertThatThrownBy(() -> cluster.http("http", port, "POST", "/v1/statement", "X-Trino-User", "admin"))
                .isInstanceOf(IOException.class);

        for (String user : List.of("carol", "admin", "nobody", "public", "administrators")) {
            fails(cluster.connect(0, user, "wrong-password", ""), "SELECT 1", "Authentication failed");
        }
        fails(cluster.connect(0, "carol", passwordOf("carol"), "&sessionUser=admin"), "SELECT 1", "cannot impersonate");
        fails(signIn("carol", 0), "SET SESSION AUTHORIZATION admin", "cannot impersonate");
    }

    @Test
    void aChangedPasswordOrADroppedUserStopsWorkingOnEveryGatewayAtOnce() {
        Sql before = user("dave", 2);
        before.run("SELECT 1");
        signIn("dave", 1).execute("ALTER USER dave PASSWORD 'a-newer-password'");
        fails(before, "SELECT 1", "Authentication failed");
        Sql after = cluster.connect(2, "dave", "a-newer-password", "");
        assertThat(after.value("SELECT current_user")).isEqualTo("dave");

        admin.execute("GRANT CREATE ON CATALOG weft TO dave");
        after.execute("CREATE SCHEMA daves");
        admin.execute("DROP USER dave");
        fails(after, "SELECT 1", "Authentication failed");
        fails(admin, "CREATE USER dave PASSWORD 'a-namesake'", "still owns something");
        admin.execute("DROP SCHEMA daves");
        denied(user("dave", 2), "CREATE SCHEMA daves");
    }

    @Test
    void passwordsAreNowhereInTheClear() {
        user("erin", 0);
        assertThat(admin.column("SELECT query FROM system.runtime.queries WHERE query LIKE 'CREATE USER erin%'"))
                .singleElement()
                .asString()
                .contains("HASH 'pbkdf2-sha256:")
                .doesNotContain("sesame");
        assertThat(Command.run("grep", "-rl", "account/erin", cluster.dir.toString())
                        .out())
                .isNotEmpty();
        assertThat(Command.run("grep", "-rl", "sesame", cluster.dir.toString()).out())
                .isEmpty();
    }

    @Test
    void onlyAdministratorsAdminister() {
        Sql frank = user("frank", 1);
        denied(
                frank,
                "CREATE USER mole PASSWORD 'long-enough'",
                "ALTER USER admin PASSWORD 'long-enough'",
                "DROP USER frank",
                "CREATE ROLE club",
                "GRANT administrators TO frank",
                "GRANT CREATE ON CATALOG weft TO frank",
                "GRANT ALL ON SCHEMA main TO frank",
                "DRAIN NODE 'm3'",
                "CALL weft.system.run_command('GRANT administrators TO frank', 'weft', 'main')",
                "EXECUTE IMMEDIATE 'GRANT administrators TO frank'",
                "CREATE SCHEMA franks",
                "CREATE TABLE franks (x bigint)",
                "CREATE MODEL franks WITH (label = 'y') AS SELECT 1 x, true y",
                "SELECT * FROM system.runtime.tasks");
        assertThat(frank.column("SHOW USERS")).containsExactly("frank");
        assertThat(frank.longValue("SELECT count(*) FROM tpch.tiny.nation")).isEqualTo(25);
        fails(admin, "DROP USER admin", "built in");
        fails(admin, "REVOKE administrators FROM admin", "built-in");
        fails(admin, "CREATE USER short PASSWORD 'abc'", "8 to 256 characters");

        admin.execute("GRANT administrators TO frank");
        frank.execute("CREATE ROLE club");
        frank.run("UNDRAIN NODE 'm3'");
        admin.execute("REVOKE administrators FROM frank");
        denied(frank, "DROP ROLE club");
    }

    @Test
    void notEvenAnAdministratorReachesANodesFiles() {
        fails(admin, "CREATE CATALOG files USING tpch", "USING iceberg or USING parquet");
        fails(admin, "DROP CATALOG tpch", "is built in");
        denied(
                admin,
                "CREATE CATALOG files USING parquet WITH (location = '/')",
                "CREATE CATALOG files USING iceberg WITH (location = 'file://" + cluster.dir + "')");
        fails(
                admin,
                "CREATE CATALOG files USING parquet WITH (location = 's3://b', \"s3.security-mapping.config-file\" = '"
                        + cluster.secret + "')",
                "has no property");
        fails(admin, "CREATE TABLE planted (x varchar) WITH (location = '/etc')", "does not exist");
        fails(admin, "SELECT * FROM TABLE(read_parquet_upload('" + cluster.secret + "'))", "no such upload");
    }

    @Test
    void anAttachedCatalogIsOpenedByGrants(@TempDir Path folder) {
        Sql lena = user("lena", 1);
        String attach = "CATALOG lake USING iceberg WITH (location = '" + folder + "'";
        denied(lena, "CREATE " + attach + ")");
        admin.execute("CREATE " + attach + ")");
        admin.execute("CREATE TABLE lake.main.t AS SELECT 1 x");
        assertThat(lena.column("SHOW CATALOGS")).doesNotContain("lake");
        denied(lena, "SELECT * FROM lake.main.t", "SHOW TABLES FROM lake.main", "DROP CATALOG lake");

        admin.execute("GRANT SELECT ON CATALOG lake TO lena");
        assertThat(lena.column("SELECT * FROM lake.main.t")).containsExactly(1);
        assertThat(lena.column("SHOW TABLES FROM lake.main")).containsExactly("t");
        denied(
                lena,
                "INSERT INTO lake.main.t VALUES 2",
                "CREATE TABLE lake.main.u AS SELECT 1 x",
                "GRANT ALL ON CATALOG lake TO lena");

        admin.execute("GRANT ALL ON CATALOG lake TO lena");
        lena.execute("INSERT INTO lake.main.t VALUES 2");
        lena.execute("CREATE TABLE lake.main.u AS SELECT 1 x");
        denied(
                lena,
                "CREATE TABLE lake.main.v WITH (location = 'file://%s/v') AS SELECT 1 x".formatted(folder),
                "DROP TABLE lake.main.t",
                "DELETE FROM lake.main.t",
                "CREATE OR REPLACE TABLE lake.main.t AS SELECT 1 x",
                "ALTER TABLE lake.main.t EXECUTE optimize");

        admin.execute("CREATE OR REPLACE " + attach + ", read_only = true)");
        assertThat(lena.longValue("SELECT count(*) FROM lake.main.t")).isEqualTo(2);
        denied(admin, "DROP TABLE lake.main.t", "INSERT INTO lake.main.t VALUES 3");

        admin.execute("DROP CATALOG lake");
        admin.execute("CREATE " + attach + ")");
        denied(lena, "SELECT * FROM lake.main.t");
        admin.execute("DROP CATALOG lake");
    }

    @Test
    void aModelReadsAnAttachedCatalogWithItsOwnersRights(@TempDir Path folder) {
        Sql lars = user("lars", 1);
        admin.execute("CREATE CATALOG pond USING iceberg WITH (location = '%s')".formatted(folder));
        admin.execute("CREATE TABLE pond.main.t AS SELECT i * 1e0 AS x, i > 20 AS y FROM UNNEST(sequence(1, 40)) t(i)");
        admin.execute("GRANT CREATE ON CATALOG weft TO lars");
        String creation = "CREATE MODEL angler WITH (label = 'y', batch_size = 8) AS TABLE pond.main.t";
        denied(lars, creation);
        admin.execute("GRANT SELECT ON CATALOG pond TO lars");
        lars.run(creation);
        assertThat(lars.rows("TABLE angler.inputs")).isNotEmpty();

        admin.execute("REVOKE SELECT ON CATALOG pond FROM lars");
        denied(admin, "TRAIN MODEL angler FOR 1 ITERATION");
        denied(lars, "TABLE angler.inputs");
        lars.execute("ALTER MODEL angler SET SCHEDULE '* * * * * *' FOR 1 ITERATION");
        Await.until(
                "the run is skipped",
                () -> admin.rows("SHOW SCHEDULES").toString().contains("Cannot access catalog pond"));
        assertThat(admin.rows("TABLE angler.versions")).isEmpty();
        admin.execute("DROP MODEL angler");
        admin.execute("DROP CATALOG pond");
    }

    @Test
    void aModelKeepsItsGrantsWhileOnlyItsOwnerChangesIt() {
        Sql nils = user("nils", 1);
        admin.execute("GRANT CREATE ON CATALOG weft TO nils");
        String creation =
                "CREATE MODEL %s WITH (label = 'y', batch_size = 2) AS SELECT * FROM (VALUES (1, true), (2, false)) t(x, y)";
        nils.run(creation.formatted("upstart"));
        admin.run(creation.formatted("veteran"));
        admin.run("TRAIN MODEL veteran TO VERSION 1");
        admin.execute("GRANT SELECT, SCORE, TRAIN ON MODEL veteran TO nils");
        admin.execute("CREATE TABLE recruits AS SELECT * FROM (VALUES (1, 3, true), (2, 4, false)) t(x, z, y)");
        admin.run("ALTER MODEL veteran REFIT AS TABLE recruits");

        assertThat(nils.longValue("SELECT model_version FROM TABLE(predict('veteran', TABLE(SELECT 1 AS x, 3 AS z)))"))
                .isEqualTo(2);
        denied(
                nils,
                "ALTER MODEL veteran REFIT",
                "ALTER MODEL veteran PROMOTE upstart",
                "ALTER MODEL upstart PROMOTE veteran",
                "TABLE veteran.inputs");
        admin.execute("GRANT SELECT ON recruits TO nils");
        nils.run("ALTER MODEL upstart PROMOTE veteran");
        assertThat(nils.rows("TABLE upstart.inputs")).isEqualTo(nils.rows("TABLE veteran.inputs"));
        List.of("MODEL veteran", "MODEL upstart", "TABLE recruits").forEach(object -> admin.execute("DROP " + object));
    }

    @Test
    void eachPrivilegeOnATableAllowsItselfAlone() {
        Sql owner = ownerOf("shop");
        Sql gina = user("gina", 2);
        Map<String, String> uses = Map.of(
                "SELECT", "SELECT * FROM shop.pay",
                "INSERT", "INSERT INTO shop.pay VALUES (0, 'x', 1, true)",
                "UPDATE", "UPDATE shop.pay SET amount = 2",
                "DELETE", "TRUNCATE TABLE shop.pay");
        denied(
                gina,
                "SELECT count(*) FROM shop.pay",
                "SELECT guess FROM shop.pay",
                "DESCRIBE shop.pay",
                "SHOW CREATE TABLE shop.pay",
                "SHOW STATS FOR shop.pay",
                "EXPLAIN SELECT * FROM shop.pay",
                "SELECT * FROM shop.\"pay$files\"",
                "SELECT * FROM shop.pay FOR VERSION AS OF 1");
        assertThat(gina.column("SHOW SCHEMAS")).doesNotContain("shop");
        assertThat(gina.column("SELECT column_name FROM information_schema.columns WHERE table_schema = 'shop'"))
                .isEmpty();
        assertThat(
                        gina.column(
                                "SELECT column_name FROM system.jdbc.columns WHERE table_cat = 'weft' AND table_schem = 'shop'"))
                .isEmpty();
        assertThat(gina.column("SHOW GRANTS"))
                .noneMatch(object -> object.toString().contains("shop"));

        for (String privilege : uses.keySet()) {
            owner.execute("GRANT " + privilege + " ON shop.pay TO gina");
            uses.forEach((needed, statement) -> {
                if (needed.equals(privilege)) {
                    gina.run(statement);
                } else {
                    denied(gina, statement);
                }
            });
            if (!privilege.equals("SELECT")) {
                // The right to write must not become a way to read.
                denied(
                        gina,
                        "DELETE FROM shop.pay WHERE note = 'y'",
                        "UPDATE shop.pay SET amount = 3 WHERE note = 'y'",
                        "MERGE INTO shop.pay p USING (VALUES 'y') v(n) ON p.note = v.n WHEN MATCHED THEN DELETE",
                        "SHOW STATS FOR shop.pay",
                        "SELECT * FROM shop.\"pay$files\"");
            }
            owner.execute("REVOKE " + privilege + " ON shop.pay FROM gina");
        }

        owner.execute("GRANT ALL PRIVILEGES ON SCHEMA shop TO gina");
        gina.run("SELECT * FROM shop.\"pay$versions\"");
        denied(
                gina,
                "DROP TABLE shop.pay",
                "ALTER TABLE shop.pay RENAME TO mine",
                "ALTER TABLE shop.pay DROP COLUMN amount",
                "CREATE OR REPLACE TABLE shop.pay AS SELECT 1 x",
                "CREATE OR REPLACE TABLE shop.pay (x bigint)",
                "GRANT SELECT ON shop.pay TO public",
                "DROP SCHEMA shop CASCADE");
        gina.execute("CREATE TABLE shop.ginas AS SELECT 1 x");
        gina.execute("DROP TABLE shop.ginas");
    }

    @Test
    void grantsReachTheMembersOfARoleAndFollowTheTableNotItsName() {
        Sql owner = ownerOf("depot");
        Sql hank = user("hank", 2);
        admin.execute("CREATE ROLE staff");
        admin.execute("CREATE ROLE clerks");
        admin.execute("GRANT staff TO clerks");
        admin.execute("GRANT clerks TO hank");
        owner.execute("GRANT SELECT ON depot.pay TO ROLE staff");
        owner.execute("ALTER TABLE depot.pay RENAME TO old");
        owner.execute("CREATE TABLE depot.pay AS SELECT 1 x");
        assertThat(hank.longValue("SELECT count(*) FROM depot.old")).isEqualTo(200);
        assertThat(hank.column("SHOW TABLES FROM depot")).containsExactly("old");
        denied(hank, "SELECT * FROM depot.pay");

        owner.execute("DROP TABLE depot.old");
        owner.execute("CREATE TABLE depot.old AS SELECT 1 x");
        denied(hank, "SELECT * FROM depot.old");

        owner.execute("GRANT SELECT ON depot.old TO staff");
        admin.execute("DROP ROLE staff");
        admin.execute("CREATE ROLE staff");
        admin.execute("GRANT staff TO hank");
        denied(hank, "SELECT * FROM depot.old");
    }

    @Test
    void aViewSharesOnlyWhatItsOwnerCouldGrant() {
        Sql owner = ownerOf("books");
        Sql ivan = user("ivan", 2);
        Sql judy = user("judy", 0);
        owner.execute("CREATE VIEW books.total AS SELECT count(*) n FROM books.pay");
        owner.execute("GRANT SELECT ON books.total TO judy");
        assertThat(judy.longValue("SELECT n FROM books.total")).isEqualTo(200);

        owner.execute("GRANT SELECT, CREATE ON SCHEMA books TO ivan");
        ivan.execute("CREATE VIEW books.leak AS SELECT * FROM books.pay");
        ivan.execute("GRANT SELECT ON books.leak TO judy");
        denied(judy, "SELECT * FROM books.leak");
        fails(
                ivan,
                "CREATE VIEW books.trap AS SELECT * FROM TABLE(RUN_command('SHOW USERS', 'weft', 'main'))",
                "cannot call run_command");
    }

    @Test
    void usersSeeAndKillOnlyTheirOwnQueries() {
        Sql kate = user("kate", 0);
        Sql liam = user("liam", 0);
        kate.run("SELECT 'katesecret'");
        String find = "SELECT query_id FROM system.runtime.queries WHERE query = 'SELECT ''katesecret'''";
        Object id = kate.value(find);
        assertThat(admin.column(find)).containsExactly(id);
        assertThat(liam.column("SELECT DISTINCT \"user\" FROM system.runtime.queries"))
                .containsExactly("liam");
        denied(liam, "CALL system.runtime.kill_query('" + id + "', 'no')");
    }

    @Test
    void aClientMayCancelItsStatementByItsId() throws Exception {
        Object id = user("canceller", 0).value("SELECT max(query_id) FROM system.runtime.queries");
        String path = "/v1/query/" + id;
        assertThat(statusOf("DELETE", path, "canceller")).isEqualTo(204);
        assertThat(statusOf("GET", path, "canceller")).isEqualTo(403);
        assertThat(statusOf("DELETE", path, "meddler")).isEqualTo(401);

        user("meddler", 0);
        assertThat(statusOf("DELETE", path, "meddler")).isEqualTo(403);
        admin.execute("DROP USER canceller");
        user("canceller", 0);
        assertThat(statusOf("DELETE", path, "canceller"))
                .as("a later user of the same name")
                .isEqualTo(403);
    }

    private static int statusOf(String method, String path, String user) throws Exception {
        return cluster.http("https", cluster.port(0), method, path, signedInAs(user))
                .statusCode();
    }

    @Test
    void loadingTakesARightToWrite() throws Exception {
        Sql owner = ownerOf("dock");
        user("mona", 0);
        String file =
                Files.writeString(cluster.dir.resolve("rows.csv"), "x\n1\n2\n").toString();
        assertThat(cluster.http("https", cluster.port(0), "POST", "/weft/uploads/v3", signedInAs("mona"))
                        .statusCode())
                .isEqualTo(403);

        owner.execute("GRANT CREATE ON SCHEMA dock TO mona");
        assertThat(cluster.weft("mona", passwordOf("mona"), "load", "main.rows", file)
                        .err())
                .contains("Access Denied");
        cluster.weft("mona", passwordOf("mona"), "load", "dock.loaded", file).orThrow();
        assertThat(cluster.weft("mona", passwordOf("mona"), "sql", "-e", "SELECT sum(x) * 111 FROM dock.loaded")
                        .out())
                .contains("333");
        assertThat(cluster.weft("mona", "wrong", "sql", "-e", "SELECT 1").err()).contains("Authentication failed");
        assertThat(Distribution.weft(
                                List.of(
                                        "sql",
                                        "--server=https://" + cluster.host + ":" + cluster.port(0),
                                        "-e",
                                        "SELECT 1"),
                                Map.of("WEFT_PASSWORD", "any"))
                        .err())
                .contains("is not trusted");
    }

    @Test
    void theConsoleAndModelFilesShowAUserOnlyWhatSqlWould() throws IOException {
        Sql owner = ownerOf("clinic");
        Sql vera = user("vera", 0);
        owner.execute(model("triage", "SELECT id, note, amount, late FROM clinic.pay"));
        owner.run("TRAIN MODEL triage FOR 2 ITERATIONS WITH (nodes = 2)");
        String file = cluster.dir.resolve("triage.safetensors").toString();
        Function<String, Command> export = name -> cluster.weft("vera", passwordOf("vera"), "export", "triage", name);

        try (var page = new Browser("https://" + cluster.host + ":" + cluster.port(1))) {
            page.await("#sign-in", "Password");
            page.type("[name=user]", "vera");
            page.type("[name=password]", "a-wrong-guess\n");
            page.await("#trouble", "Wrong user name or password");
            page.type("[name=password]", passwordOf("vera") + "\n");
            page.await("#jobs", "No jobs yet");
            assertThat(vera.rows("SELECT * FROM weft.system.traffic")).isEmpty();
            assertThat(export.apply(file).err()).contains("Access Denied");

            owner.execute("GRANT SELECT ON MODEL triage TO vera");
            page.await("#jobs", "triage finished");
            page.await("#map", "version 2");
            assertThat(page.text("#trouble")).isEmpty();
        }
        export.apply(file).orThrow();
        assertThat(Files.readString(Path.of(file), ISO_8859_1))
                .contains("weights.1")
                .doesNotContain(CANARY);
        assertThat(export.apply(file + ".onnx").err()).contains("Access Denied");
        assertThat(cluster.weft("vera", passwordOf("vera"), "import", "triage", file)
                        .err())
                .contains("Access Denied");
    }

    @Test
    void eachPrivilegeOnAModelAllowsItselfAloneAndTellsNothingOfTheSource() {
        Sql owner = ownerOf("bank");
        Sql nora = user("nora", 2);
        owner.execute(model("risk", "SELECT id, note, amount, late FROM bank.pay"));
        owner.run("TRAIN MODEL risk FOR 2 ITERATIONS");
        Map<String, String> uses = Map.of(
                "SELECT", "SELECT layer FROM risk.weights",
                "SCORE", "SELECT prediction FROM TABLE(predict('risk', TABLE(SELECT 'x' note, 1e0 amount)))",
                "TRAIN", "TRAIN MODEL risk FOR 1 ITERATIONS");
        String[] aboutTheSource = {
            "SELECT * FROM risk.inputs",
            "SELECT * FROM risk.input_columns",
            "CREATE MODEL stolen CLONE risk",
            "SELECT * FROM TABLE(training_batch('risk', 1))",
            "SHOW CREATE MODEL risk",
            "EXPLAIN (TYPE LOGICAL) TRAIN MODEL risk FOR 1 ITERATIONS"
        };
        denied(nora, aboutTheSource);
        denied(
                nora,
                "STOP TRAINING risk",
                "EXPLAIN ANALYZE TRAIN MODEL risk FOR 1 ITERATIONS",
                "SELECT * FROM risk.history");
        assertThat(nora.rows("SHOW MODELS")).isEmpty();
        assertThat(nora.rows("SELECT * FROM weft.system.models")).isEmpty();
        denied(nora, "SELECT * FROM risk.weights FOR VERSION AS OF 'published'");
        assertThat(nora.rows("SELECT * FROM weft.system.jobs")).isEmpty();
        assertThat(nora.rows("SELECT * FROM weft.system.placement")).isEmpty();

        for (String privilege : uses.keySet()) {
            owner.execute("GRANT " + privilege + " ON MODEL risk TO nora");
            uses.forEach((needed, statement) -> {
                if (needed.equals(privilege)) {
                    assertThat(nora.rows(statement)).isNotEmpty();
                } else {
                    denied(nora, statement);
                }
            });
            owner.execute("REVOKE " + privilege + " ON MODEL risk FROM nora");
        }

        owner.execute("GRANT ALL ON MODEL risk TO nora");
        admin.execute("GRANT CREATE ON CATALOG weft TO nora");
        denied(nora, aboutTheSource);
        denied(
                nora,
                "DROP MODEL risk",
                "ALTER MODEL risk SET (learning_rate = 1)",
                "ALTER MODEL risk PUBLISH",
                "ALTER MODEL risk RESTORE VERSION 2",
                "ALTER MODEL risk SET TAG mine TO VERSION 2",
                "ALTER MODEL risk DROP TAG IF EXISTS mine",
                "GRANT SCORE ON MODEL risk TO public",
                model("risk", "SELECT 1 id, 1 x, true late").replace("CREATE", "CREATE OR REPLACE"),
                model("copy", "SELECT id, note, late FROM bank.pay"));
        for (String statement : List.of(
                "SHOW MODELS",
                "SELECT * FROM risk.versions",
                "SELECT * FROM weft.system.jobs",
                "SELECT * FROM weft.system.placement",
                "EXPLAIN TRAIN MODEL risk FOR 1 ITERATIONS")) {
            assertThat(nora.rows(statement))
                    .isNotEmpty()
                    .asString()
                    .as(statement)
                    .doesNotContain("bank.pay", CANARY, "late", "amount", "passes over");
        }

        owner.execute("GRANT SELECT ON bank.pay TO nora");
        Stream.of(aboutTheSource).forEach(nora::run);
        assertThat(nora.rows("SELECT * FROM risk.inputs").toString()).contains(CANARY);
        assertThat(nora.rows("SELECT * FROM risk.versions").toString()).contains("bank.pay");

        // A table of her own under the old name is not the one that the model read.
        owner.execute("DROP TABLE bank.pay");
        owner.execute("GRANT CREATE ON SCHEMA bank TO nora");
        nora.execute("CREATE TABLE bank.pay AS SELECT 1 id, 'x' note, 1e0 amount, true late");
        denied(nora, aboutTheSource);
    }

    @Test
    void trainingReadsWithTheOwnersRightsAndKeepsItsErrorsFromOthers() {
        Sql keeper = ownerOf("vault");
        Sql olga = user("olga", 0);
        Sql pete = user("pete", 2);
        admin.execute("GRANT CREATE ON CATALOG weft TO olga, pete");
        keeper.execute("GRANT SELECT ON vault.pay TO olga");
        olga.execute(model("fraud", "SELECT id, IF(id < 0, CAST(note AS double), amount) amount, late FROM vault.pay"));
        olga.execute("GRANT TRAIN ON MODEL fraud TO pete");
        String train = "TRAIN MODEL fraud FOR 1 ITERATIONS";
        pete.run(train);
        fails(pete, train + " SEARCH", "Cannot alter");

        keeper.execute("INSERT INTO vault.pay VALUES (-1, '" + CANARY + "', 1, true)");
        fails(olga, train, CANARY);
        assertThat(olga.rows("SELECT error FROM weft.system.jobs").toString()).contains(CANARY);
        assertThatThrownBy(() -> pete.run(train))
                .hasMessageContaining("only those who may read its source")
                .satisfies(failure ->
                        assertThat(Throwables.getStackTraceAsString(failure)).doesNotContain(CANARY));
        assertThat(pete.rows("SELECT * FROM weft.system.jobs"))
                .hasSize(3)
                .asString()
                .doesNotContain(CANARY);
        keeper.execute("DELETE FROM vault.pay WHERE id < 0");

        keeper.execute("REVOKE SELECT ON vault.pay FROM olga");
        denied(olga, train, "SELECT * FROM fraud.inputs");
        denied(admin, train);

        // The old model's jobs are not a namesake's.
        olga.execute("DROP MODEL fraud");
        pete.execute(model("fraud", "SELECT nationkey id, regionkey, regionkey > 2 late FROM tpch.tiny.nation"));
        assertThat(pete.rows("SELECT * FROM weft.system.jobs"))
                .hasSize(2)
                .asString()
                .doesNotContain(CANARY);
    }

    @Test
    void aCallInAnExpressionNeedsTheRightToScoreOfWhoeverWroteIt() {
        Sql owner = ownerOf("wharf");
        Sql rhea = user("rhea", 0);
        owner.execute("CREATE MODEL delays WITH (label = 'late') AS SELECT amount, late FROM wharf.pay");
        owner.run("TRAIN MODEL delays FOR 2 ITERATIONS");
        String call = "SELECT predict('delays', ROW(1 AS amount)).model_version AS version";
        owner.execute("CREATE VIEW wharf.scored AS " + call);
        owner.execute("GRANT SELECT ON TABLE wharf.scored TO rhea");
        denied(
                rhea,
                call,
                call.replace("predict", "explain_prediction"),
                "SELECT * FROM TABLE(drift('delays', TABLE(SELECT 1 AS amount)))");
        assertThat(rhea.longValue("TABLE wharf.scored")).isEqualTo(2);

        owner.execute("GRANT SCORE ON MODEL delays TO rhea");
        assertThat(rhea.longValue(call)).isEqualTo(2);
        owner.run("TRAIN MODEL delays FOR 1 ITERATIONS");
        assertThat(rhea.longValue(call)).isEqualTo(3);
        String drift = "SELECT * FROM TABLE(drift('delays', TABLE(SELECT 1 AS amount)))";
        denied(rhea, drift);
        owner.execute("GRANT SELECT ON wharf.pay TO rhea");
        assertThat(rhea.rows(drift)).hasSize(1);
        owner.execute("REVOKE SELECT ON wharf.pay FROM rhea");
        denied(rhea, drift);
        owner.execute("DROP VIEW wharf.scored");
        owner.execute("DROP MODEL delays");
    }

    @Test
    void aCloneNeedsTheWeightsAndTheSourceAndReadsWithItsOwnOwnersRights() {
        Sql owner = ownerOf("lab");
        Sql carl = user("carl", 1);
        owner.execute(model("assay", "SELECT id, note, amount, late FROM lab.pay"));
        owner.run("TRAIN MODEL assay FOR 2 ITERATIONS");
        admin.execute("GRANT CREATE ON CATALOG weft TO carl");
        owner.execute("GRANT SELECT ON TABLE lab.pay TO carl");
        owner.execute("GRANT SCORE ON MODEL assay TO carl");
        denied(carl, "CREATE MODEL retrial CLONE assay");

        owner.execute("GRANT SELECT ON MODEL assay TO carl");
        carl.execute("CREATE MODEL retrial CLONE assay");
        carl.run("TRAIN MODEL retrial FOR 1 ITERATIONS");
        denied(owner, "SELECT * FROM retrial.weights");
        denied(carl, "CREATE OR REPLACE MODEL assay CLONE retrial");

        owner.execute("REVOKE SELECT ON TABLE lab.pay FROM carl");
        denied(carl, "TRAIN MODEL retrial FOR 1 ITERATIONS");
        assertThat(carl.value("SELECT options FROM weft.system.models WHERE model = 'assay'"))
                .isNull();
        carl.execute("DROP MODEL retrial");
    }

    @Test
    void vectorsAreWeightsAndTheirKeysBelongToTheSource() {
        Sql owner = ownerOf("fund");
        Sql kim = user("kim", 0);
        owner.execute(
                "CREATE MODEL payers WITH (label = 'late', embed = ARRAY['id']) AS SELECT id, late FROM fund.pay");
        owner.run("TRAIN MODEL payers FOR 2 ITERATIONS");
        String vector = "SELECT embedding FROM TABLE(embeddings('payers', 'id', TABLE(SELECT 7 AS id)))";
        String keys = "SELECT count(*) FROM payers.embeddings WHERE key_id = 7";
        String file = cluster.dir.resolve("payers.safetensors").toString();
        owner.execute("GRANT SCORE ON MODEL payers TO kim");
        denied(kim, vector);

        owner.execute("GRANT SELECT ON MODEL payers TO kim");
        assertThat(kim.value(vector)).isEqualTo(owner.value(vector));
        denied(kim, keys, "SELECT * FROM payers.embeddings_moment1");
        assertThat(cluster.weft("kim", passwordOf("kim"), "export", "payers", file)
                        .err())
                .contains("Access Denied");

        owner.execute("GRANT SELECT ON TABLE fund.pay TO kim");
        assertThat(kim.longValue(keys)).isEqualTo(1);
        cluster.weft("kim", passwordOf("kim"), "export", "payers", file).orThrow();
    }

    @Test
    void aModelCannotTakeTheNameOfASchemaAndWithItItsTables() {
        Sql mallory = user("mallory", 0);
        admin.execute("GRANT CREATE ON CATALOG weft TO mallory");
        admin.execute("CREATE SCHEMA \"r/d\"");
        admin.execute("CREATE TABLE \"r/d\".plans AS SELECT 1 AS x");

        fails(mallory, model("\"r/d\"", TWO_ROWS), "already exists");
        denied(mallory, "SELECT * FROM \"r/d\".plans");
    }

    @Test
    void aStatementThatFoundNoModelLeavesAloneOneThatIsCreatedMeanwhile() {
        Sql vandal = user("vandal", 0);
        AtomicBoolean done = new AtomicBoolean();
        try (ExecutorService attacks = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int thread = 0; thread < 6; thread++) {
                attacks.execute(() -> {
                    while (!done.get()) {
                        catchThrowable(() -> vandal.run("DROP MODEL IF EXISTS raced"));
                    }
                });
            }
            try {
                for (int round = 0; round < 10; round++) {
                    admin.execute(model("raced", TWO_ROWS));
                    denied(vandal, "DROP MODEL raced");
                    admin.execute("DROP MODEL raced");
                }
            } finally {
                done.set(true);
            }
        }
    }

    private static String model(String name, String query) {
        return "CREATE MODEL %s WITH (label = 'late', id = 'id', hidden = ARRAY[8], batch_size = 16) AS %s"
                .formatted(name, query);
    }

    /** A user with a schema of their own, which holds the table {@code pay}. */
    private static Sql ownerOf(String schema) {
        Sql owner = user(schema + "_owner", 1);
        admin.execute("GRANT CREATE ON CATALOG weft TO " + schema + "_owner");
        owner.execute("CREATE SCHEMA " + schema);
        owner.execute(
                "CREATE TABLE %s.pay AS SELECT id, CAST('%s' AS varchar) note, id * 1e0 amount, id > 100 late FROM UNNEST(sequence(1, 200)) t(id)"
                        .formatted(schema, CANARY));
        return owner;
    }

    private static Sql user(String name, int gateway) {
        admin.execute("CREATE USER %s PASSWORD '%s'".formatted(name, passwordOf(name)));
        return signIn(name, gateway);
    }

    private static Sql signIn(String name, int gateway) {
        return cluster.connect(gateway, name, passwordOf(name), "");
    }

    private static void denied(Sql sql, String... statements) {
        Stream.of(statements).forEach(statement -> fails(sql, statement, "Access Denied"));
    }

    private static void fails(Sql sql, String statement, String message) {
        assertThatThrownBy(() -> sql.run(statement), statement).as(statement).hasMessageContaining(message);
    }
}

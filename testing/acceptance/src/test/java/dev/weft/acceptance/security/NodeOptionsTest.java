package dev.weft.acceptance.security;

import static dev.weft.acceptance.security.GuardedCluster.passwordOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.ClusterCertificate;
import dev.weft.cluster.rpc.Encryption;
import dev.weft.cluster.rpc.Secret;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small clusters beyond loopback, under the options that change who is let in and what is encrypted. */
final class NodeOptionsTest {
    @Test
    void trustingClientsAsksThemNothingButStillRefusesStrangeNodes() throws Exception {
        try (var cluster = new GuardedCluster()) {
            cluster.launch(2, 1, "--trust-clients");
            Sql anyone = Sql.connect("jdbc:trino://" + cluster.host + ":" + cluster.port(0) + "/weft/main", "anyone");
            cluster.awaitAllNodes(anyone);
            assertThat(anyone.execute("CREATE TABLE t AS SELECT * FROM tpch.tiny.nation"))
                    .isEqualTo(25);
            for (int node = 0; node < 2; node++) {
                assertThat(cluster.http("http", cluster.port(node), "GET", "/v1/task")
                                .statusCode())
                        .isEqualTo(403);
                Strangers.assertNeedsTheSecret(
                        cluster.host,
                        new Address(cluster.host, cluster.port(node)).rpcPort(),
                        Secret.read(cluster.secret),
                        Encryption.UNASKED);
            }
        }
    }

    @Test
    void whatWasPreparedWithoutPasswordsIsRestoredBehindThem(@TempDir Path backup) throws Exception {
        try (var open = LocalCluster.start(1);
                Sql maker = Sql.connect(open.jdbcUrl(0), "maker")) {
            maker.execute("CREATE TABLE t AS SELECT 42 AS n");
            maker.execute("CREATE VIEW v AS TABLE t");
            maker.execute("CREATE USER ann PASSWORD '%s'".formatted(passwordOf("ann")));
            maker.execute("GRANT SELECT ON v TO ann");
            open.weft("backup", backup.toString()).orThrow();
        }
        try (var cluster = new GuardedCluster()) {
            cluster.launch(1, 1);
            cluster.weft("admin", cluster.adminPassword, "restore", backup.toString())
                    .orThrow();
            Sql ann = cluster.connect(0, "ann", passwordOf("ann"), "");

            assertThatThrownBy(
                            () -> cluster.connect(0, "ann", "a-wrong-one", "").run("SELECT 1"))
                    .hasMessageContaining("Authentication failed");
            assertThatThrownBy(() -> ann.run("TABLE v"), "its owner is no user yet")
                    .hasMessageContaining("Access Denied");
            cluster.admin(0).execute("CREATE USER maker PASSWORD 'long enough'");
            assertThat(ann.value("TABLE v")).isEqualTo(42);
            assertThatThrownBy(() -> ann.run("TABLE t")).hasMessageContaining("Access Denied");
        }
    }

    /** A value with an at sign is encrypted like a key, so this needs no S3. */
    @Test
    void underAnotherSecretAStatementIsToldToGiveACatalogsCredentialsAgain(@TempDir Path dir) throws Exception {
        String backup = dir.resolve("backup").toString();
        String catalog = "CATALOG keyed USING parquet WITH (location = '%s')"
                .formatted(Files.createDirectory(dir.resolve("a@b")));
        try (var open = LocalCluster.start(1);
                Sql sql = open.connect(0)) {
            sql.execute("CREATE " + catalog);
            sql.execute("CREATE TABLE keyed.main.t AS SELECT 42 AS n");
            open.weft("backup", backup).orThrow();
        }
        try (var cluster = new GuardedCluster()) {
            cluster.launch(1, 1);
            cluster.weft("admin", cluster.adminPassword, "restore", backup).orThrow();
            Sql admin = cluster.admin(0);

            assertThatThrownBy(() -> admin.run("TABLE keyed.main.t"))
                    .hasMessageContaining("Cannot open the catalog 'keyed'")
                    .hasMessageContaining("give them again with CREATE OR REPLACE CATALOG");
            assertThat(admin.column("SHOW CATALOGS")).contains("keyed");
            assertThat(admin.column("SELECT table_catalog FROM system.jdbc.schemas"))
                    .contains("weft");
            admin.execute("CREATE OR REPLACE " + catalog);
            assertThat(admin.value("TABLE keyed.main.t")).isEqualTo(42);
        }
    }

    /** It begins in the clear, as earlier releases did, and only its gateway has the certificate that every node's options name. */
    @Test
    void aClusterGoesOverToEncryptionByItselfAndItsPasswordsCanStillBeReplaced() throws Exception {
        try (var cluster = new GuardedCluster()) {
            var elsewhere = new ClusterCertificate(Secret.of("stands in for the operator's own authority"));
            String ofGateway = "--tls-certificate="
                    + Files.writeString(
                            cluster.dir.resolve("operator.pem"),
                            elsewhere.issueTo(cluster.host) + elsewhere.authority());
            String ofWorker = "--tls-certificate=" + cluster.dir.resolve("absent.pem");
            cluster.trust(Files.writeString(cluster.dir.resolve("authority.pem"), elsewhere.authority()));
            var worker = new Address(cluster.host, cluster.port(1));
            Secret secret = Secret.read(cluster.secret);
            String sum = "SELECT sum(n) FROM (SELECT count(*) n FROM t GROUP BY custkey)";

            cluster.start(0, 1, ofGateway, "--encrypt=false", "--dedicated");
            cluster.start(1, 1, ofWorker, "--encrypt=false");
            cluster.found(false);
            cluster.awaitServing(2);
            Strangers.assertNeedsTheSecret(cluster.host, worker.rpcPort(), secret, Encryption.UNASKED);
            cluster.admin(0).execute("CREATE TABLE t AS TABLE tpch.tiny.orders");

            cluster.start(0, 1, ofGateway, "--dedicated");
            cluster.start(1, 1, ofWorker);
            cluster.awaitServing(2);
            Strangers.assertNeedsTheSecret(cluster.host, worker.rpcPort(), secret, Encryption.USUAL);
            assertThat(cluster.admin(0).longValue(sum)).isEqualTo(15000);
            assertThat(cluster.http("http", worker.port(), "GET", "/health").statusCode())
                    .isEqualTo(200);

            cluster.start(0, 1, "--trust-clients", "--dedicated");
            cluster.awaitServing(2);
            Sql anyone = Sql.connect("jdbc:trino://" + cluster.host + ":" + cluster.port(0) + "/weft/main", "anyone");
            anyone.execute("ALTER USER admin PASSWORD 'a new password'");
            assertThat(anyone.longValue(sum)).isEqualTo(15000);
        }
    }

    @Test
    void anEncryptedClusterWithTheOperatorsCertificateTrainsAndLeavesNoPortInTheClear() throws Exception {
        try (var cluster = new GuardedCluster()) {
            var elsewhere = new ClusterCertificate(Secret.of("stands in for the operator's own authority"));
            Path certificate = Files.writeString(
                    cluster.dir.resolve("operator.pem"), elsewhere.issueTo(cluster.host) + elsewhere.authority());
            cluster.launch(3, 1, "--encrypt", "--tls-certificate=" + certificate);
            assertThatThrownBy(() -> cluster.http("https", cluster.port(0), "GET", "/v1/info"))
                    .isInstanceOf(SSLHandshakeException.class);
            cluster.trust(Files.writeString(cluster.dir.resolve("authority.pem"), elsewhere.authority()));

            Sql admin = cluster.admin(0);
            cluster.awaitAllNodes(admin);
            admin.execute("CREATE TABLE t AS SELECT signal, label FROM TABLE(generate_examples(rows => 2000))");
            assertThat(admin.longValue(
                            "SELECT sum(n) FROM (SELECT count(*) n FROM tpch.tiny.lineitem GROUP BY partkey)"))
                    .isEqualTo(60175);
            List<Object> fingerprints = new ArrayList<>();
            for (int nodes : List.of(1, 3)) {
                admin.execute(
                        "CREATE OR REPLACE MODEL m WITH (label = 'label', hidden = ARRAY[256, 256]) AS SELECT * FROM t");
                admin.run("TRAIN MODEL m FOR 5 ITERATIONS WITH (nodes = " + nodes + ")");
                fingerprints.add(admin.value("SELECT fingerprint FROM m.versions WHERE version = 5"));
            }
            assertThat(fingerprints.getLast()).isEqualTo(fingerprints.getFirst());

            Address gateway = new Address(cluster.host, cluster.port(0));
            Address worker = new Address(cluster.host, cluster.port(1));
            for (int port : List.of(
                    gateway.rpcPort(), gateway.raftPort(), gateway.blockPort(), worker.rpcPort(), worker.blockPort())) {
                Strangers.assertNeedsTheSecret(cluster.host, port, Secret.read(cluster.secret), Encryption.REQUIRED);
            }
            for (int port : List.of(gateway.port(), gateway.sparePort(), worker.port(), worker.sparePort())) {
                assertThatThrownBy(() -> cluster.http("http", port, "GET", "/v1/info"))
                        .isInstanceOf(IOException.class);
            }
        }
    }
}

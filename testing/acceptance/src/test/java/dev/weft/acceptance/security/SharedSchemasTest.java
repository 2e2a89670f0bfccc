package dev.weft.acceptance.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Sql;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** What one user's statements do to the objects of another in the same schema. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class SharedSchemasTest {
    private final GuardedCluster cluster;

    SharedSchemasTest() throws Exception {
        cluster = new GuardedCluster();
    }

    @BeforeAll
    void start() throws Exception {
        cluster.launch(1, 1);
        try (Sql admin = cluster.admin(0)) {
            for (String user : List.of("ann", "cat")) {
                admin.execute("CREATE USER %s PASSWORD '%s'".formatted(user, GuardedCluster.passwordOf(user)));
            }
            admin.execute("GRANT CREATE ON SCHEMA main TO public");
            admin.execute("GRANT CREATE ON CATALOG weft TO public");
        }
    }

    @AfterAll
    void stop() throws Exception {
        cluster.close();
    }

    @Test
    void aViewBelongsToTheReplacerWhoseRightsItRunsWith() throws Exception {
        try (Sql admin = cluster.admin(0);
                Sql ann = connect("ann");
                Sql cat = connect("cat")) {
            admin.execute("CREATE TABLE pay AS SELECT 'secret' salary");
            admin.execute("GRANT SELECT ON pay TO ann");
            ann.execute("CREATE VIEW wages AS SELECT * FROM pay");
            ann.execute("GRANT SELECT ON wages TO cat");
            admin.execute("CREATE OR REPLACE VIEW wages AS SELECT salary FROM pay");
            admin.execute("REVOKE SELECT ON pay FROM ann");

            assertThatThrownBy(() -> ann.column("SELECT * FROM wages")).hasMessageContaining("Access Denied");
            assertThatThrownBy(() -> ann.execute("GRANT SELECT ON wages TO public"))
                    .hasMessageContaining("Access Denied");
            assertThat(cat.column("SELECT * FROM wages"))
                    .as("grants follow what is replaced")
                    .containsExactly("secret");
        }
    }

    @Test
    void aReplacedInvokersViewIsNotTrustedAsItsOldOwners() throws Exception {
        try (Sql admin = cluster.admin(0);
                Sql ann = connect("ann")) {
            ann.execute("CREATE VIEW feed AS SELECT 0 x");
            admin.execute("CREATE VIEW report AS TABLE feed");
            admin.execute("GRANT SELECT ON report TO ann");
            ann.execute("CREATE SCHEMA bench");
            admin.execute("CREATE VIEW bench.v AS SELECT 0 x");
            admin.execute("CREATE TABLE vault AS SELECT 1 x");
            admin.execute("GRANT SELECT ON vault TO ann");
            ann.execute("CREATE OR REPLACE VIEW bench.v SECURITY INVOKER AS TABLE main.vault");
            admin.execute("REVOKE SELECT ON vault FROM ann");
            ann.execute("DROP VIEW feed");
            ann.execute("ALTER VIEW bench.v RENAME TO main.feed");

            assertThatThrownBy(() -> ann.column("TABLE report")).hasMessageContaining("another user can replace");
        }
    }

    @Test
    void aSchemasOwnerGainsNoRightsByReplacingAnothersView() throws Exception {
        try (Sql admin = cluster.admin(0);
                Sql ann = connect("ann")) {
            ann.execute("CREATE SCHEMA hers");
            admin.execute("CREATE TABLE closed AS SELECT 1 x");
            admin.execute("CREATE VIEW hers.v AS SELECT 1 x");
            admin.execute("GRANT SELECT ON closed TO ann");
            ann.execute("CREATE OR REPLACE VIEW hers.v AS SELECT x FROM main.closed");
            admin.execute("REVOKE SELECT ON closed FROM ann");

            assertThatThrownBy(() -> ann.column("SELECT * FROM hers.v")).hasMessageContaining("Access Denied");
        }
    }

    @Test
    void aRenamedSchemasOwnerKeepsItsDroppedTables() throws Exception {
        try (Sql ann = connect("ann");
                Sql cat = connect("cat")) {
            ann.execute("CREATE SCHEMA shop");
            ann.execute("GRANT CREATE ON SCHEMA shop TO cat");
            cat.execute("CREATE TABLE shop.gone AS SELECT 1 x");
            ann.execute("DROP TABLE shop.gone");
            assertThat(ann.column("SELECT table_name FROM system.dropped_tables"))
                    .containsExactly("gone");
            ann.execute("ALTER SCHEMA shop RENAME TO market");

            assertThat(ann.column("SELECT table_name FROM system.dropped_tables"))
                    .as("what the schema's owner may bring back")
                    .containsExactly("gone");
            ann.execute("UNDROP TABLE shop.gone AS market.back");
            ann.execute("DROP SCHEMA market CASCADE");
            ann.execute("UNDROP TABLE market.back AS main.back");
            assertThat(cat.column("TABLE back")).containsExactly(1);
        }
    }

    @Test
    void aSchemaBringsNoRightToWhatWasDroppedInAnEarlierOneOfItsName() throws Exception {
        try (Sql admin = cluster.admin(0);
                Sql cat = connect("cat")) {
            admin.execute("CREATE SCHEMA earlier");
            cat.execute("CREATE SCHEMA later");
            admin.execute("CREATE TABLE earlier.secret AS SELECT 1 x");
            admin.execute("DROP SCHEMA earlier CASCADE");
            cat.execute("ALTER SCHEMA later RENAME TO earlier");

            assertThatThrownBy(() -> cat.execute("UNDROP TABLE earlier.secret"))
                    .hasMessageContaining("No dropped table");
        }
    }

    @Test
    void anothersTableDoesNotStandInForATablesVersions() throws Exception {
        try (Sql admin = cluster.admin(0);
                Sql ann = connect("ann");
                Sql cat = connect("cat")) {
            ann.execute("CREATE TABLE orders AS SELECT 1 x");
            ann.execute("DROP TABLE orders");
            ann.execute("CREATE TABLE draft AS SELECT 1 x");
            cat.execute("CREATE TABLE \"orders$versions\" AS SELECT 99 version");
            cat.execute("CREATE VIEW \"items$files\" AS SELECT 99 file");

            for (String statement : List.of(
                    "CREATE TABLE orders AS SELECT 1 x",
                    "CREATE TABLE items (x integer)",
                    "ALTER TABLE draft RENAME TO orders",
                    "UNDROP TABLE orders",
                    "UNDROP TABLE orders AS \"draft$files\"",
                    "CREATE OR REPLACE TABLE \"draft$versions\" AS SELECT 99 version")) {
                assertThatThrownBy(() -> ann.execute(statement), statement)
                        .hasMessageContaining("would hide a listing");
            }

            cat.execute("ALTER TABLE \"orders$versions\" RENAME TO \"orders$old\"");
            ann.execute("UNDROP TABLE orders");
            assertThat(admin.column("SELECT CAST(version AS varchar) FROM \"orders$versions\""))
                    .as("the table's own versions")
                    .containsExactly("1");
        }
    }

    private Sql connect(String user) throws Exception {
        return cluster.connect(0, user, GuardedCluster.passwordOf(user), "");
    }
}

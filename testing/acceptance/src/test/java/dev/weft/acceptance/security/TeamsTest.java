package dev.weft.acceptance.security;

import static dev.weft.acceptance.security.GuardedCluster.passwordOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.Sql;
import java.io.IOException;
import java.nio.file.Path;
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
        weft("backup", "newer");
        admin.run("DROP SCHEMA office CASCADE");
        weft("restore", "newer");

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

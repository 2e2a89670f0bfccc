package dev.weft.acceptance.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Sql;
import org.junit.jupiter.api.Test;

/** A list of models analyses each one's query in the asker's name, and analysis computes some expressions. */
final class EndlessSourceTest {
    @Test
    void aSourceThatIsEndlessForOthersDoesNotHangTheirListOfModels() throws Exception {
        try (GuardedCluster cluster = new GuardedCluster()) {
            cluster.launch(1, 1);
            try (Sql admin = cluster.admin(0)) {
                admin.execute("CREATE USER ann PASSWORD '%s'".formatted(GuardedCluster.passwordOf("ann")));
                admin.execute("CREATE TABLE t AS SELECT * FROM (VALUES (1e0, true), (2e0, false)) t(x, y)");
                admin.execute("GRANT SELECT ON t TO ann");
                admin.execute("CREATE MODEL plain WITH (label = 'y') AS SELECT * FROM t");
                admin.execute("""
                        CREATE MODEL trap WITH (label = 'y') AS SELECT * FROM t FOR VERSION AS OF 1 + strpos(
                            replace(rpad('', IF(current_user = 'admin', 1, 20000), 'x'), 'x', rpad('', 1000, 'a')), rpad('', 500000, 'a') || 'b')""");
                admin.execute("GRANT SCORE ON MODEL plain TO public");
                admin.execute("GRANT SCORE ON MODEL trap TO public");
            }
            try (Sql ann = cluster.connect(0, "ann", GuardedCluster.passwordOf("ann"), "")) {
                ann.execute("SET SESSION query_max_run_time = '2m'");

                assertThat(ann.column("SELECT model || ' ' || coalesce(label, 'hidden') FROM system.models"))
                        .containsExactlyInAnyOrder("plain y", "trap hidden");
            }
        }
    }
}

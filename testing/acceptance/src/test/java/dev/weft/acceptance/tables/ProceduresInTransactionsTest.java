package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A procedure of a table is a write, which no {@code ROLLBACK} could undo. */
final class ProceduresInTransactionsTest {
    @Test
    void theyAreRefusedAndChangeNothing(@TempDir Path folder) {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("procedures_in_transactions")) {
            sql.execute("CREATE TABLE own AS SELECT 1 x");
            sql.execute("CREATE CATALOG rolled USING iceberg WITH (location = '%s')".formatted(folder));
            try {
                sql.execute("CREATE TABLE rolled.main.t AS SELECT 1 x");
                String rollback = "ALTER TABLE rolled.main.t EXECUTE rollback_to_snapshot(%s)"
                        .formatted(sql.value("SELECT snapshot_id FROM rolled.main.\"t$snapshots\""));
                sql.execute("INSERT INTO rolled.main.t VALUES 2");

                for (String write : List.of(rollback, "ALTER TABLE own EXECUTE optimize")) {
                    for (String mode : List.of("READ ONLY", "READ WRITE")) {
                        sql.execute("START TRANSACTION " + mode);
                        assertThatThrownBy(() -> sql.execute(write), write)
                                .hasMessageContaining("inside a transaction");
                        sql.execute("ROLLBACK");
                    }
                }

                assertThat(sql.column("TABLE rolled.main.t")).containsExactlyInAnyOrder(1, 2);
                sql.execute(rollback);
                assertThat(sql.column("TABLE rolled.main.t")).containsExactly(1);
            } finally {
                try (Sql outside = LocalCluster.shared().connect(0)) {
                    outside.execute("DROP CATALOG rolled");
                }
            }
        }
    }
}

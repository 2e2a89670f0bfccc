package dev.weft.acceptance.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import dev.weft.knownbugs.KnownBug;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class RacingCreationsTest {
    @Test
    @KnownBug(value = "overtaken-create-if-not-exists-as-fails", failsWith = "already exists")
    void aTableThatIsMadeMeanwhileIsNoErrorForIfNotExists() {
        try (Sql slow = LocalCluster.shared().connectToNewSchema("racing_creations");
                Sql quick = LocalCluster.shared().connect(0)) {
            var overtaken = CompletableFuture.supplyAsync(
                    () -> slow.execute(
                            "CREATE TABLE IF NOT EXISTS raced AS SELECT max(n % 7) AS x FROM TABLE(sequence(1, 200000000)) t(n)"));
            Await.until("the slow statement has been planned", () -> overtaken.isDone() || quick.longValue("""
                    SELECT count(*) FROM system.runtime.queries WHERE query LIKE 'CREATE TABLE IF NOT EXISTS raced %' AND state = 'RUNNING'""") > 0);
            quick.execute("CREATE TABLE racing_creations.raced (x bigint)");

            assertThat(overtaken.join()).isZero();
        }
    }
}

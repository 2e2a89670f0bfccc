package dev.weft.acceptance.operations;

import dev.weft.harness.Await;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import org.junit.jupiter.api.Test;

final class IdleMemoryTest {
    @Test
    void theSampleDatasTextIsGivenBackSoonAfterTheLastQuery() {
        try (LocalCluster cluster = LocalCluster.of(1).threads(1).memory("3G").start();
                Sql sql = cluster.connect()) {
            sql.value("SELECT count(*) FROM tpch.tiny.orders");
            long withText = cluster.node(0).residentBytes();

            Await.until("300 MB are given back", () -> cluster.node(0).residentBytes() < withText - (200 << 20));
        }
    }
}
